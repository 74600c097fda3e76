package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebuildPlanStatesNoTimeForASurvivorWithoutWrites(t *testing.T) {
	plan := rebuildDocument{IsPlan: true, Shards: []rebuiltShardDocument{{FormerID: 2, NodeID: 1}}}
	text := fmt.Sprint(formatRebuild(plan, []uint64{2, 3}))
	require.Contains(t, text, "all keys")
	require.NotContains(t, text, "1970")
}
