package objectstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMountThatDoesNotAnswerBlocksNoOther(t *testing.T) {
	root := t.TempDir()
	hung := openMount(Directory{Root: root, Prefix: "hung"})
	for range maxMountCallCount {
		hung.calls <- struct{}{}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, openMount(Directory{Root: root, Prefix: "other"}).Delete(ctx, "name"))
	require.Len(t, openMount(hung.inner).calls, maxMountCallCount, "opening the mount again escapes its limit")
}
