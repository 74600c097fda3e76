package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallSnapshotsDoNotExhaustTheReserve(t *testing.T) {
	var space snapshotSpace
	require.True(t, space.admitSmall(900<<10, true))
	require.False(t, space.admitSmall(900<<10, false))
	require.False(t, space.admitSmall(2<<20, true))
	admittedBytes := 0
	for range 4000 {
		if space.admitSmall(32<<10, false) {
			admittedBytes += 32 << 10
		}
	}
	require.Equal(t, maxUncheckedBytes, admittedBytes)
}
