package raftlog

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// observeOperations returns a file system in memory that calls observe before each operation.
func observeOperations(observe func(errorfs.OpKind)) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		observe(operation.Kind)
		return nil
	}))
}

func TestSyncIsOneWriteForAllGroups(t *testing.T) {
	var operations []errorfs.OpKind
	log := openLog(t, observeOperations(func(kind errorfs.OpKind) { operations = append(operations, kind) }))
	syncEntries(t, log.OpenGroup(firstGroup), 1, 100)
	operations = nil
	for shard := range keyspace.ShardID(100) {
		appendEntry(log.OpenGroup(GroupID{shard, 1}), 100)
	}
	require.Equal(t, Sequence(2), syncLog(t, log))
	require.Equal(t, Sequence(2), syncLog(t, log))
	require.Equal(t, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, operations)
}

func TestCommitAloneNeedsNoSync(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	group := log.OpenGroup(firstGroup)
	require.Equal(t, Sequence(1), group.Append(&HardState{Term: 1}, []*raftpb.Entry{makeEntry(1, 1, 10)}))
	require.Equal(t, Sequence(1), group.Append(nil, nil))
	syncLog(t, log)
	committed := HardState{Term: 1, Commit: 1}
	require.Equal(t, Sequence(1), group.Append(&committed, nil))
	require.Equal(t, Sequence(1), syncLog(t, log))
	require.Equal(t, Sequence(2), log.SetMetadata(nil))
	require.Equal(t, Sequence(2), syncLog(t, log))
	require.Equal(t, committed, openLog(t, simulatePowerLoss(fs)).OpenGroup(firstGroup).HardState())
}

func TestReleaseWaitsForSync(t *testing.T) {
	log := openLog(t, vfs.NewMem())
	group := log.OpenGroup(firstGroup)
	entries := []*raftpb.Entry{appendEntry(group, 10), appendEntry(group, 10)}
	group.Release(1)
	cached, err := group.Entries(1, 2, 0)
	require.NoError(t, err)
	require.Same(t, entries[0], cached[0])
	syncLog(t, log)
	require.Equal(t, entries[1:], group.cache)
	requireContents(t, entries, group)
}

func TestIndexesOutsideTheLog(t *testing.T) {
	group := openLog(t, vfs.NewMem()).OpenGroup(firstGroup)
	group.Reset(10, 3, HardState{Term: 3, Commit: 10})
	entries := []*raftpb.Entry{makeEntry(10, 3, 1), makeEntry(11, 3, 1)}
	group.Append(nil, entries)
	requireContents(t, entries[1:], group)
	_, err := group.Term(9)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = group.Term(12)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	_, err = group.Entries(11, 13, 0)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	require.PanicsWithValue(t, "raft log group {1 1}: appended entry has index 13, expected 12", func() {
		group.Append(nil, []*raftpb.Entry{makeEntry(13, 3, 1)})
	})
}

func TestRemovedGroupStaysRemoved(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	removed := log.OpenGroup(secondGroup)
	syncEntries(t, removed, 1, 10)
	syncEntries(t, log.OpenGroup(firstGroup), 1, 10)
	require.Equal(t, []GroupID{firstGroup, secondGroup}, log.ListGroups())
	log.RemoveGroup(secondGroup)
	_, err := removed.Entries(1, 2, 0)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.Panics(t, func() { appendEntry(removed, 10) })
	require.NoError(t, log.Close())
	require.Equal(t, []GroupID{firstGroup}, openLog(t, fs).ListGroups())
}

func TestDefaultOptionsOnDisk(t *testing.T) {
	directory := t.TempDir()
	log, err := Open(directory, Options{})
	require.NoError(t, err)
	require.Zero(t, log.Size())
	_, err = Open(directory, Options{})
	require.ErrorContains(t, err, "another process")
	group := log.OpenGroup(firstGroup)
	entries := append(syncEntries(t, group, 2, 8<<20), syncEntries(t, group, 3, 100)...)
	require.NoError(t, log.Close())
	_, err = log.Sync()
	require.ErrorIs(t, err, ErrClosed)

	log, err = Open(directory, Options{})
	require.NoError(t, err)
	require.EqualValues(t, 2*DefaultSegmentBytes, log.Size())
	requireContents(t, entries, log.OpenGroup(firstGroup))
	require.NoError(t, log.Close())
}

// exerciseGroup appends, overwrites, releases and reads entries, and returns the group's whole log.
func exerciseGroup(group *Group, requestSync func()) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for term := uint64(1); term <= 300; term++ {
		if term%7 == 0 {
			entries = entries[:len(entries)-2]
		}
		index := uint64(len(entries) + 1)
		entries = append(entries, makeEntry(index, term, int(term%5*20)))
		group.Append(&HardState{Term: term, Commit: max(group.HardState().Commit+4, index) - 4}, entries[index-1:])
		group.Release(index)
		requestSync()
		firstIndex, _ := group.FirstIndex()
		actual, err := group.Entries(firstIndex, index+1, math.MaxUint64)
		if err != nil && !errors.Is(err, raft.ErrCompacted) {
			return nil, err
		}
		for offset, entry := range actual {
			if !proto.Equal(entries[int(firstIndex)-1+offset], entry) {
				return nil, errors.New("read an entry that differs from the appended one")
			}
		}
	}
	return entries, nil
}

func TestConcurrentMutationsReadsAndTruncation(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	syncRequests := make(chan struct{}, 1)
	var workers errgroup.Group
	expected := make([][]*raftpb.Entry, 4)
	for worker := range expected {
		workers.Go(func() (err error) {
			group := log.OpenGroup(GroupID{keyspace.ShardID(worker), 1})
			expected[worker], err = exerciseGroup(group, func() { syncRequests <- struct{}{} })
			return err
		})
	}
	go func() {
		_ = workers.Wait()
		close(syncRequests)
	}()
	for range syncRequests {
		log.SetMetadata(nil)
		syncLog(t, log)
		truncateLog(t, log, func(id GroupID) uint64 { return log.OpenGroup(id).HardState().Commit }, 0)
	}
	require.NoError(t, workers.Wait())
	require.NoError(t, log.Close())

	log = openLog(t, fs)
	for worker, entries := range expected {
		group := log.OpenGroup(GroupID{keyspace.ShardID(worker), 1})
		firstIndex, _ := group.FirstIndex()
		require.Greater(t, firstIndex, uint64(1))
		requireContents(t, entries[firstIndex-1:], group)
	}
}
