package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestEntryHasTheFloorOfItsLargestWrite(t *testing.T) {
	deletion := []*wire.Mutation{{Kind: wire.MutationKind_MUTATION_KIND_DELETE}}
	makeLock := func(isDelete bool) []*wire.TransactionRecord {
		return []*wire.TransactionRecord{{Writes: []*wire.LockedWrite{{IsDelete: true}, {IsDelete: isDelete}}}}
	}
	for name, test := range map[string]struct {
		data     []byte
		expected diskspace.Class
	}{
		"a leader's first entry":    {nil, diskspace.Quorum},
		"a fence":                   {wire.Marshal(&wire.Command{Sequence: 1, Fence: &wire.Fence{}}), diskspace.Quorum},
		"a rollback's fence":        {wire.Marshal(&wire.Command{RollbackFences: []*wire.RollbackFence{{}}}), diskspace.Quorum},
		"a repeat's fence":          {wire.Marshal(&wire.Command{RepeatFences: []*wire.RepeatFence{{}}}), diskspace.Quorum},
		"a resolution":              {wire.Marshal(&wire.Command{Resolutions: []*wire.Resolution{{}}}), diskspace.Quorum},
		"a delete":                  {wire.Marshal(&wire.Command{Mutations: deletion}), diskspace.Deletion},
		"a locked delete":           {wire.Marshal(&wire.Command{Records: makeLock(true)}), diskspace.Deletion},
		"a locked put":              {wire.Marshal(&wire.Command{Records: makeLock(false)}), diskspace.Replication},
		"a locked put and a delete": {wire.Marshal(&wire.Command{Records: makeLock(false), Mutations: deletion}), diskspace.Replication},
		"an unknown kind":           {wire.Marshal(&wire.Command{Mutations: []*wire.Mutation{{Kind: 99}}}), diskspace.Replication},
		"an unknown field":          {[]byte{0xf8, 0x7f, 1}, diskspace.Replication},
		"a malformed command":       {[]byte{0xff}, diskspace.Replication},
	} {
		require.Equal(t, test.expected, classifyEntries([]*raftpb.Entry{{Data: test.data}, {}}), name)
	}
}

func TestNeededPutInFlightHasAFloor(t *testing.T) {
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		for _, availableBytes := range []uint64{testReserveBytes / 16, testReserveBytes/16 + 1<<20} {
			f.setAvailableBytes(fileSystem, availableBytes)
			initialIndex := f.getLastIndex()
			f.deliverCommand(&wire.Command{Mutations: []*wire.Mutation{{Key: []byte("key")}}}, 0, binary.LittleEndian.AppendUint64(nil, 100))
			require.Equal(f, availableBytes > testReserveBytes/16, f.getLastIndex() > initialIndex)
		}
	})
}

func TestLocksReserveTheSpaceOfTheirResolution(t *testing.T) {
	const valueBytes = 1 << 20
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		f.setAvailableBytes(fileSystem, 2*testReserveBytes)
		initialBytes := f.config.Space.ReadFreeBytes(diskspace.Cleanup)
		record := &wire.TransactionRecord{Timestamp: 1, TenantId: 1, Writes: []*wire.LockedWrite{{Value: make([]byte, valueBytes)}}}
		f.deliverCommand(&wire.Command{Ceiling: 2, MinAppliedTimestamp: 1, Records: []*wire.TransactionRecord{record}}, f.getLastIndex()+1, nil)
		require.Equal(f, initialBytes-valueBytes, f.config.Space.ReadFreeBytes(diskspace.Cleanup))
		f.runUnlocked(f.store.Close)
		f.openStore()
		require.Equal(f, initialBytes-valueBytes, f.config.Space.ReadFreeBytes(diskspace.Cleanup), "after a restart")
		f.advanceTime()
		f.deliverCommand(&wire.Command{MinAppliedTimestamp: 2, Resolutions: []*wire.Resolution{{RecordTimestamp: 1}}}, f.getLastIndex()+1, nil)
		require.Equal(f, initialBytes, f.config.Space.ReadFreeBytes(diskspace.Cleanup))
	})
}

// The catalog's entries have the same class as these.
func TestEntryWithoutDataKeepsAFullFollowerCurrent(t *testing.T) {
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		isAppended := func(availableBytes uint64, neededContext []byte) bool {
			f.setAvailableBytes(fileSystem, availableBytes)
			initialIndex := f.getLastIndex()
			f.deliverCommand(&wire.Command{Sequence: 1}, 0, neededContext)
			return f.getLastIndex() > initialIndex
		}
		require.True(f, isAppended(testReserveBytes/16+1<<20, nil))
		require.True(f, isAppended(testReserveBytes/16, nil))
		require.True(f, isAppended(testReserveBytes/16, binary.LittleEndian.AppendUint64(nil, 100)))
	})
}

// A restart makes a backlog of the few entries that the follower has missed.
func TestNeededBacklogWithoutDataMayUseTheLastSpace(t *testing.T) {
	const availableBytes = testReserveBytes / 16
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		isAppended := func(neededContext []byte) bool {
			f.setAvailableBytes(fileSystem, availableBytes)
			initialIndex := f.getLastIndex()
			f.deliverCommand(&wire.Command{Sequence: 1}, initialIndex+1, neededContext)
			return f.getLastIndex() > initialIndex
		}
		require.False(f, isAppended(nil))
		require.False(f, isAppended(binary.LittleEndian.AppendUint64(nil, availableBytes/2)))
		require.True(f, isAppended(binary.LittleEndian.AppendUint64(nil, 100)))
	})
}
