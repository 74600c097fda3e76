package store

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// cellCount is the number of equal cells that these tests divide the key space into.
const cellCount = 8

func makeCellSpan(start, end int) keyspace.Span {
	span := keyspace.Span{Start: keyspace.MakeKey(1, []byte{byte(start)})}
	if end < cellCount {
		span.End = keyspace.MakeKey(1, []byte{byte(end)})
	}
	return span
}

func makeCellState(id keyspace.ShardID, generation uint64, start, end int) *wire.ShardState {
	span := makeCellSpan(start, end)
	return &wire.ShardState{Shard: &wire.Descriptor{ShardId: uint64(id), Generation: generation, StartKey: span.Start, EndKey: span.End}}
}

// cellModel is the reference for claims: the end cell of each claim, by start cell. A shard's start key never changes.
type cellModel map[int]int

func getShardID(start int) keyspace.ShardID { return keyspace.ShardID(start + 2) }

func (m cellModel) listOverlapping(start, end int) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(other int) bool { return other >= end || m[other] <= start })
}

func (m cellModel) put(start, end int) {
	for _, other := range m.listOverlapping(start, end) {
		delete(m, other)
	}
	m[start] = end
}

func TestClaimsMatchCellModel(t *testing.T) {
	drawCells := func(t *rapid.T) (start, end int) {
		start = rapid.IntRange(0, cellCount-1).Draw(t, "start")
		return start, rapid.IntRange(start+1, cellCount).Draw(t, "end")
	}
	rapid.Check(t, func(t *rapid.T) {
		var actual claims
		model := cellModel{}
		t.Repeat(map[string]func(*rapid.T){
			"create": func(t *rapid.T) {
				start, end := drawCells(t)
				actual.update(nil, makeCellState(getShardID(start), 1, start, end))
				model.put(start, end)
			},
			"change": func(t *rapid.T) {
				start, end := drawCells(t)
				actual.update([]*wire.ShardState{makeCellState(getShardID(start), 1, start, end)})
				if model[start] != 0 {
					model.put(start, end)
				}
			},
			"release": func(t *rapid.T) {
				start, _ := drawCells(t)
				actual.release(getShardID(start))
				delete(model, start)
			},
			"reserve": func(t *rapid.T) {
				start, end := drawCells(t)
				shouldClaim := rapid.Bool().Draw(t, "shouldClaim")
				result, err := actual.reserve(makeCellState(getShardID(start), 2, start, end), shouldClaim)
				if slices.ContainsFunc(model.listOverlapping(start, end), func(other int) bool { return other != start }) {
					require.ErrorContains(t, err, "overlaps this node's replica")
					return
				}
				require.NoError(t, err)
				require.Equal(t, reservation{span: makeCellSpan(start, max(end, model[start]))}, result)
				if shouldClaim {
					model.put(start, max(end, model[start]))
				}
			},
			"": func(t *rapid.T) {
				require.Len(t, actual.ordered, len(model))
				require.Len(t, actual.byShard, len(model))
				start, end := drawCells(t)
				expected, overlapping := model.listOverlapping(start, end), actual.listOverlapping(makeCellSpan(start, end))
				require.Len(t, overlapping, len(expected))
				for index, other := range expected {
					require.Same(t, actual.get(getShardID(other)), overlapping[index])
					require.Equal(t, makeCellSpan(other, model[other]), overlapping[index].span)
				}
			},
		})
	})
}

// makeMergingClaims returns shard 2 over cells [0, 2), locked at generation 5, and shard 3 over [2, 4), frozen for it.
func makeMergingClaims() (merging *claims, right *wire.ShardState) {
	left, right := makeCellState(2, 5, 0, 2), makeCellState(3, 4, 2, 4)
	left.Merge = &wire.Merge{Partner: right.Shard}
	right.Merge = &wire.Merge{Phase: wire.MergePhase_MERGE_PHASE_FROZEN, Partner: left.Shard}
	merging = &claims{}
	merging.update(nil, left, right)
	return merging, right
}

func TestFrozenClaimIsAwaitedUntilItsPartnerChanges(t *testing.T) {
	for name, change := range map[string]func(*claims){
		"unlocked":  func(c *claims) { c.update([]*wire.ShardState{makeCellState(2, 6, 0, 2)}) },
		"destroyed": func(c *claims) { c.release(2) },
	} {
		merging, _ := makeMergingClaims()
		require.False(t, merging.isAwaited(2))
		require.True(t, merging.isAwaited(3))
		change(merging)
		require.False(t, merging.isAwaited(3), name)
	}
}

func TestFrozenReplicaIsKeptWhileASnapshotOfItsPartnerIsInstalled(t *testing.T) {
	for name, end := range map[string]int{"split again": 2, "merged": 4} {
		merging, _ := makeMergingClaims()
		_, err := merging.reserve(makeCellState(2, 7, 0, end), true)
		require.NoError(t, err)
		require.True(t, merging.isAwaited(3), name)
	}
}

func TestSnapshotThatSkipsAMergeTakesTheFrozenClaim(t *testing.T) {
	merging, right := makeMergingClaims()
	_, err := merging.reserve(makeCellState(9, 7, 2, 4), true)
	require.Error(t, err, "only the partner may replace the data that it has yet to absorb")
	_, err = merging.reserve(makeCellState(2, 4, 0, 4), true)
	require.Error(t, err, "generation 4 does not supersede the frozen shard")

	// After the merge, shard 2 was split at cell 3.
	result, err := merging.reserve(makeCellState(2, 7, 0, 3), true)
	require.NoError(t, err)
	require.Equal(t, reservation{span: makeCellSpan(0, 4), absorbed: 3}, result)

	merging.update([]*wire.ShardState{right})
	require.Nil(t, merging.get(3))
	merging.release(3)
	require.Equal(t, result.span, merging.get(2).span)
}
