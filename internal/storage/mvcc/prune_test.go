package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func (f *fixture) listVersionIDs() (ids []string) {
	for cursor := []byte(nil); ; {
		page, err := f.ListVersions(testShard, keyspace.FullSpan().Start, cursor)
		require.NoError(f.t, err)
		if len(page.Versions) == 0 {
			return ids
		}
		for _, id := range page.Versions {
			ids = append(ids, string(id))
		}
		cursor = page.End
	}
}

func TestPruningKeepsExactlyTheVersionsThatBothReplicasHave(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		// Without free space, each plan has few ranges. Long keys fill several pages.
		source, stale := newFixture(t, Options{ManualFlush: true}), newFixture(t, Options{ManualFlush: true, Space: newLimitedSpace(1, false)})
		common, padding := newFixture(t, Options{ManualFlush: true}), strings.Repeat("k", rapid.SampledFrom([]int{0, 16_000}).Draw(t, "padding"))
		for _, f := range []*fixture{source, stale, common} {
			f.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
		}
		owners := rapid.SampledFrom([][]*fixture{{source}, {stale}, {source, stale, common}})
		for index := range rapid.IntRange(0, 50).Draw(t, "count") {
			for _, f := range owners.Draw(t, "owners") {
				f.put(fmt.Sprint(index%7, padding), hlc.Timestamp(index+1), []byte("value"))
			}
		}
		for plan := new(Pruning); ; {
			page, err := source.ListVersions(testShard, keyspace.FullSpan().Start, plan.Cursor)
			require.NoError(t, err)
			plan, err = stale.PlanPruning(keyspace.FullSpan(), page)
			require.NoError(t, err)
			if stale.write(func(batch *Batch) { batch.Prune(plan) }); plan.Cursor == nil {
				break
			}
		}
		require.Equal(t, common.listVersionIDs(), stale.listVersionIDs())

		imported, err := stale.NewFittingImport(StoredShard{State: makeState(testShard, keyspace.FullSpan(), 1)}, true)
		require.NoError(t, err)
		_, chunks := source.exportShard(testShard)
		for _, chunk := range chunks {
			require.NoError(t, imported.Write(chunk))
		}
		require.NoError(t, imported.Finish())
		require.NoError(t, imported.Install(keyspace.FullSpan()))
		require.Equal(t, source.computeChecksum(hlc.Max), stale.computeChecksum(hlc.Max))
	})
}

func TestPruningRefusesAnInvalidPage(t *testing.T) {
	f := newFixture(t, Options{ManualFlush: true})
	valid := appendSeekSuffix(appendPrefix(nil, tagVersion, testTenant, nil), 1)
	for _, versions := range [][][]byte{{nil}, {[]byte("v")}, {valid, valid}} {
		_, err := f.PlanPruning(keyspace.FullSpan(), &wire.VersionPage{Versions: versions})
		require.ErrorContains(t, err, "is not a version")
	}
}

func TestPruningYieldsToADifferentialImport(t *testing.T) {
	f := newFixture(t, Options{ManualFlush: true})
	state, keys := makeState(testShard, keyspace.FullSpan(), 1), makeTagRange(tagVersion)
	f.put("key", 1, []byte("value"))
	imported, err := f.NewFittingImport(StoredShard{State: state}, true)
	require.NoError(t, err)
	prune := func() error {
		plan, err := f.PlanPruning(keyspace.FullSpan(), &wire.VersionPage{Start: keys.start, End: keys.end})
		require.NoError(t, err)
		batch := f.NewBatch()
		batch.Prune(plan)
		batch.YieldToImports(keyspace.FullSpan())
		return batch.Commit()
	}
	require.ErrorIs(t, prune(), ErrBaseInUse)
	require.NoError(t, imported.CheckBase())
	imported.Abort()
	require.NoError(t, prune())
	require.Nil(t, f.get("key", 1))
}
