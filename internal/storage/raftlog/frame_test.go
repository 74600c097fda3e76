package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargePayloadIsBufferedWithoutRegrowing(t *testing.T) {
	payload := make([]byte, 4<<20)
	allocationCount := testing.AllocsPerRun(5, func() {
		var buffered frame
		buffered.appendBytes(payload)
		buffered.pad()
	})
	// The race detector adds one allocation to slices.Grow.
	require.LessOrEqual(t, allocationCount, 2.0)
}
