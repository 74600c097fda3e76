package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func allowOnlyFirstGroup(id GroupID) uint64 {
	if id == firstGroup {
		return allowAll(id)
	}
	return 0
}

func TestTruncateObeysKeepBytesAndLimit(t *testing.T) {
	log := openLog(t, vfs.NewMem())
	group := log.OpenGroup(firstGroup)
	entries := syncEntries(t, group, 33, 3000) // Eight in each segment.
	require.False(t, truncateLog(t, log, allowAll, 4*testSegmentBytes))
	requireContents(t, entries, group)
	require.False(t, truncateLog(t, log, allowAll, 3*testSegmentBytes))
	requireContents(t, entries[8:], group)
	require.True(t, truncateLog(t, log, func(GroupID) uint64 { return 20 }, 0))
	requireContents(t, entries[16:], group)
}

func TestTruncateCarriesStateForward(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	idle, state := log.OpenGroup(secondGroup), HardState{Term: 5, Vote: 2, Commit: 40}
	idle.Reset(40, 4, state)
	log.SetMetadata([]byte("metadata"))
	needed := syncEntries(t, idle, 2, 100)
	for range 3 {
		syncEntries(t, log.OpenGroup(firstGroup), 16, 3000)
		require.False(t, truncateLog(t, log, allowOnlyFirstGroup, 0))
	}
	for _, log := range []*Log{log, openLog(t, simulatePowerLoss(fs))} {
		idle := log.OpenGroup(secondGroup)
		idle.Release(42)
		requireContents(t, needed, idle)
		require.Equal(t, state, idle.HardState())
		term, err := idle.Term(40)
		require.NoError(t, err)
		require.EqualValues(t, 4, term)
		require.Equal(t, "metadata", string(log.Metadata()))
	}
}

// The first copy is not adjacent to any retained entry until the conflicting append that follows it.
func TestCopiedEntriesSurviveAGapInReplay(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	group, busy := log.OpenGroup(secondGroup), log.OpenGroup(firstGroup)
	var entries []*raftpb.Entry
	for range 3 {
		entries = append(entries, syncEntries(t, group, 1, 10)...)
		syncEntries(t, busy, 7, 10)
	}
	truncateLog(t, log, allowOnlyFirstGroup, testSegmentBytes)
	entries = []*raftpb.Entry{entries[0], makeEntry(2, 2, 10)}
	group.Append(nil, entries[1:])
	syncLog(t, log)
	truncateLog(t, log, allowOnlyFirstGroup, testSegmentBytes)
	require.EqualValues(t, 3, log.segments[0].number)
	requireContents(t, entries, openLog(t, simulatePowerLoss(fs)).OpenGroup(secondGroup))
}

func TestUncommittedEntryDoesNotGrowTheLogWithoutBound(t *testing.T) {
	const entryBytes = testSegmentBytes / 2
	log := openLog(t, vfs.NewMem())
	needed := syncEntries(t, log.OpenGroup(secondGroup), 1, entryBytes)
	for range 50 {
		syncEntries(t, log.OpenGroup(firstGroup), 8, 10)
		truncateLog(t, log, allowOnlyFirstGroup, 0)
		require.LessOrEqual(t, log.Size(), int64(relocationRatio*entryBytes+4*testSegmentBytes))
	}
	requireContents(t, needed, log.OpenGroup(secondGroup))
}

func TestSmallerLogKeepsABoundedNumberOfEachGroupsNewestEntries(t *testing.T) {
	const entryBytes = 100
	log := openLog(t, vfs.NewMem())
	idle, busy := log.OpenGroup(secondGroup), log.OpenGroup(firstGroup)
	missed := syncEntries(t, idle, 2, entryBytes)
	syncEntries(t, busy, 400, entryBytes)
	log.SetSegmentDivisor(2)
	for range 3 {
		syncEntries(t, busy, 10, entryBytes)
		require.False(t, truncateLog(t, log, allowAll, 0))
		requireContents(t, missed, idle)
		firstIndex, _ := busy.FirstIndex()
		lastIndex, _ := busy.LastIndex()
		require.InEpsilon(t, testSegmentBytes/2/retainedShareDivisor, (lastIndex-firstIndex+3)*entryBytes, 0.2)
	}
}

// countRetainedEntries returns how many of ten new entries of shard a smaller log keeps, beside many groups with older ones.
func countRetainedEntries(t *testing.T, shard keyspace.ShardID) int {
	log := openLog(t, vfs.NewMem())
	for offset := range keyspace.ShardID(20) {
		syncEntries(t, log.OpenGroup(GroupID{Shard: 100 + offset, Replica: 1}), 5, 100)
	}
	group := log.OpenGroup(GroupID{Shard: shard, Replica: 1})
	syncEntries(t, group, 10, 100)
	log.SetSegmentDivisor(2)
	for range 20 {
		log.SetMetadata([]byte("metadata"))
		syncLog(t, log)
	}
	require.False(t, truncateLog(t, log, allowAll, 0))
	firstIndex, _ := group.FirstIndex()
	return 11 - int(firstIndex)
}

func TestSmallerLogKeepsTheCatalogsEntriesBesideManyGroups(t *testing.T) {
	require.Equal(t, 10, countRetainedEntries(t, keyspace.CatalogShard))
}

func TestSmallerLogKeepsTheNewEntriesOfAShardBesideManyIdleOnes(t *testing.T) {
	retainedCount := countRetainedEntries(t, 99)
	require.Equal(knownissue.ExpectFailure(t), 10, retainedCount)
}

func TestSparesAreReusedAndThenDeleted(t *testing.T) {
	directorySyncCount := 0
	log := openLog(t, observeOperations(func(kind errorfs.OpKind) {
		if kind == errorfs.OpOpenDir {
			directorySyncCount++
		}
	}))
	group := log.OpenGroup(firstGroup)
	syncEntries(t, group, 8*20+1, 10)
	truncateLog(t, log, allowAll, 0)
	require.EqualValues(t, (1+maxSpareCount)*testSegmentBytes, log.Size())

	require.NoError(t, log.SyncSpares())
	directorySyncCount = 0
	syncEntries(t, group, 8*4, 10)
	require.Zero(t, directorySyncCount)
	require.EqualValues(t, (1+maxSpareCount)*testSegmentBytes, log.Size())

	for range idleTruncateCount + maxSpareCount {
		truncateLog(t, log, allowAll, 0)
	}
	require.EqualValues(t, 2*testSegmentBytes, log.Size())
}

func TestFileIsNotRecycledUnderARead(t *testing.T) {
	var beforeRead func()
	log := openLog(t, observeOperations(func(kind errorfs.OpKind) {
		if action := beforeRead; kind == errorfs.OpFileReadAt && action != nil {
			beforeRead = nil
			action()
		}
	}))
	group := log.OpenGroup(firstGroup)
	entries := syncEntries(t, group, 9, 10)
	group.Release(9)
	beforeRead = func() {
		truncateLog(t, log, allowAll, 0)
		syncEntries(t, group, 16, 10)
	}
	requireContents(t, entries, group)
	firstIndex, _ := group.FirstIndex()
	require.EqualValues(t, 9, firstIndex)
}

func TestTruncateDoesNotRestoreAGroupRemovedMeanwhile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	syncEntries(t, log.OpenGroup(firstGroup), 9, 10)
	truncateLog(t, log, func(id GroupID) uint64 {
		log.RemoveGroup(id)
		return 0
	}, 0)
	require.Empty(t, openLog(t, simulatePowerLoss(fs)).ListGroups())
}

// The kill leaves the new manifest only in the page cache, and the next Open deletes segment 1.
func TestPowerLossAfterAnInterruptedTruncate(t *testing.T) {
	fs := vfs.NewCrashableMem()
	failure := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && fs.PathBase(operation.Path) == manifestName {
			return errorfs.ErrInjected
		}
		return nil
	})}
	log := openLog(t, errorfs.Wrap(fs, failure))
	entries := syncEntries(t, log.OpenGroup(firstGroup), 9, 10)
	failure.On()
	_, err := log.Truncate(allowAll, 0)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.Error(t, log.Close())
	requireContents(t, entries[8:], openLog(t, fs).OpenGroup(firstGroup))
	requireContents(t, entries[8:], openLog(t, simulatePowerLoss(fs)).OpenGroup(firstGroup))
}
