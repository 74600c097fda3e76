package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// The deletes that would free the follower's disk come after the puts in its backlog.
func TestFullFollowerRequestsASnapshot(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Fenced, clusterversion.Extended} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			fileSystem, hasRequested := vfs.NewMem(), false
			runWithEngineFS(t, fileSystem, func(f *storeFixture) {
				f.runUnlocked(f.store.Close)
				f.config.VersionGate = func() clusterversion.State { return clusterversion.State{Required: version, Active: version} }
				f.openStore()
				f.advanceTime()
				f.setAvailableBytes(fileSystem, testReserveBytes/2)
				for deadline := f.Read().Monotonic + 8*snapshotRequestDelay; !hasRequested && f.Read().Monotonic < deadline; f.advanceTime() {
					hasRequested = slices.ContainsFunc(f.deliverCommittedEntry(wire.MutationKind_MUTATION_KIND_PUT, nil), func(control *wire.ReplicaMessage) bool {
						return control.SnapshotRequest != nil
					})
				}
			})
			require.True(t, hasRequested, "the follower only drops its backlog")
		})
	}
}

// The store keeps no account of what it has taken, so a restart does not lower these floors.
func TestFollowerStopsEachKindOfBacklogAtItsFloor(t *testing.T) {
	const put, deletion = wire.MutationKind_MUTATION_KIND_PUT, wire.MutationKind_MUTATION_KIND_DELETE
	for name, test := range map[string]struct {
		kind          wire.MutationKind
		neededContext []byte
		floorBytes    uint64
	}{
		"puts":                         {put, nil, testReserveBytes * 3 / 4},
		"deletes":                      {deletion, nil, testReserveBytes / 4},
		"puts that the majority needs": {put, binary.LittleEndian.AppendUint64(nil, 100), testReserveBytes / 8},
		"a large backlog that the majority needs": {put, binary.LittleEndian.AppendUint64(nil, testReserveBytes/2), testReserveBytes * 5 / 8},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			runWithEngineFS(t, fileSystem, func(f *storeFixture) {
				isAppended := func(availableBytes uint64) bool {
					f.setAvailableBytes(fileSystem, availableBytes)
					initialIndex := f.getLastIndex()
					f.deliverCommittedEntry(test.kind, test.neededContext)
					return f.getLastIndex() > initialIndex
				}
				require.False(f, isAppended(test.floorBytes-1), "below the floor")
				require.True(f, isAppended(test.floorBytes+1<<20), "above the floor")
			})
		})
	}
}

func TestNodeStopsEachKindOfSnapshotAtItsFloor(t *testing.T) {
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		for name, test := range map[string]struct {
			role       wire.Role
			isNeeded   bool
			floorBytes uint64
		}{
			"a learner":                       {wire.Role_ROLE_LEARNER, false, testReserveBytes * 9 / 8},
			"a voter":                         {wire.Role_ROLE_VOTER, false, testReserveBytes * 3 / 4},
			"a voter that the majority needs": {wire.Role_ROLE_VOTER, true, testReserveBytes / 8},
		} {
			descriptor := &wire.Descriptor{ShardId: testShard, Replicas: []*wire.Replica{{NodeId: 1, ReplicaId: 1, Role: test.role}}}
			header := &wire.SnapshotHeader{State: &wire.ShardState{Shard: descriptor}, FromReplicaId: 2, ToReplicaId: 1, IsNeededForQuorum: test.isNeeded}
			isAdmitted := func(availableBytes uint64) (isAdmitted bool) {
				f.setAvailableBytes(fileSystem, availableBytes)
				f.runUnlocked(func() { isAdmitted = f.store.spaceGuard.admitSnapshot(2, header, 0, false) })
				return isAdmitted
			}
			require.False(f, isAdmitted(test.floorBytes), "%s at the floor", name)
			require.True(f, isAdmitted(test.floorBytes+1<<20), "%s above the floor", name)
		}
	})
}

func (f *storeFixture) putRandomValue(key string, byteCount int) {
	value, batch := make([]byte, byteCount), f.config.Engine.NewBatch()
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	batch.PutVersion(testShard, 1, []byte(key), mvcc.Version{Timestamp: 1, Value: value}, keyspace.RequestID{})
	require.NoError(f, batch.Commit())
}

func (f *storeFixture) receiveParts(parts []*wire.SnapshotPart) (err error) {
	for index := 0; index < len(parts) && err == nil; index++ {
		f.runUnlocked(func() { err = f.store.receiver.receivePart(2, 0, parts[index]) })
	}
	return err
}

// The fixture has cluster version 4, at which a replica cannot prune.
func TestFullVoterTakesAShrinkingSnapshotBeforeTheUpgrade(t *testing.T) {
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		smaller := f.exportParts()
		f.putRandomValue("flushed", 32<<10)
		require.NoError(f, f.config.Engine.Flush())
		f.putRandomValue("missed", 64<<10) // The estimate of the replica's size omits the memtable.
		larger := f.exportParts()

		f.setAvailableBytes(fileSystem, testReserveBytes/2)
		require.NoError(f, f.receiveParts(smaller))
		require.ErrorIs(f, f.receiveParts(larger), diskspace.ErrNoSpace)
	})
}

// versionRequestRecorder records whether the store has begun to prune.
type versionRequestRecorder struct {
	Network
	hasRequest atomic.Bool
}

func (r *versionRequestRecorder) Call(ctx context.Context, node keyspace.NodeID, payload []byte) ([]byte, error) {
	reader := frameReader{remaining: payload}
	if kind, _ := reader.readHeader(); kind == frameVersions {
		r.hasRequest.Store(true)
	}
	return r.Network.Call(ctx, node, payload)
}

func isPruningAttempted(t *testing.T, version clusterversion.Version) bool {
	fileSystem, recorder := vfs.NewMem(), &versionRequestRecorder{}
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		f.runUnlocked(f.store.Close)
		recorder.Network, f.config.Network = f, recorder
		f.config.VersionGate = func() clusterversion.State { return clusterversion.State{Required: version, Active: version} }
		f.openStore()
		f.setAvailableBytes(fileSystem, testReserveBytes/2)
		for deadline := f.Read().Monotonic + 8*snapshotRequestDelay; !recorder.hasRequest.Load() && f.Read().Monotonic < deadline; f.advanceTime() {
			f.deliverCommittedEntry(wire.MutationKind_MUTATION_KIND_PUT, nil)
		}
	})
	return recorder.hasRequest.Load()
}

// Only pruning frees the deleted data of a replica whose missed writes do not fit.
func TestPausedReplicaPrunesBeforeTheUpgrade(t *testing.T) {
	require.True(t, isPruningAttempted(t, clusterversion.Guarded))
	require.True(knownissue.ExpectFailure(t), isPruningAttempted(t, clusterversion.Extended))
}

const testReserveBytes = 128 << 20

func (f *storeFixture) setAvailableBytes(fileSystem *vfs.MemFS, availableBytes uint64) {
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 4 * testReserveBytes, AvailBytes: availableBytes})
	require.NoError(f, f.config.Space.Sample())
}

func (f *storeFixture) getLastIndex() uint64 {
	index, err := f.store.workers[0].slots[testShard].log.LastIndex()
	require.NoError(f, err)
	return index
}

// deliverCommittedEntry sends the next entry of testShard from node 2, and returns the control messages that the store then sends.
// neededContext is nil, or what markNeededAppend sets.
func (f *storeFixture) deliverCommittedEntry(kind wire.MutationKind, neededContext []byte) []*wire.ReplicaMessage {
	command := &wire.Command{Mutations: []*wire.Mutation{{Kind: kind, Key: []byte("key"), Value: []byte("value")}}}
	return f.deliverCommand(command, f.getLastIndex()+1, neededContext)
}

func (f *storeFixture) deliverCommand(command *wire.Command, commitIndex uint64, neededContext []byte) []*wire.ReplicaMessage {
	index := f.getLastIndex()
	term, err := f.store.workers[0].slots[testShard].log.Term(index)
	require.NoError(f, err)
	return f.deliverMessage(testShard, f.livePeers[2].GetBoot(), consensus.Message{Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(term + 1), Index: &index, LogTerm: &term, Commit: &commitIndex,
		Entries: []*raftpb.Entry{{Index: new(index + 1), Term: new(term + 1), Data: wire.Marshal(command)}}, Context: neededContext,
	}})
}

// Many transfers write at once, so a check after each write lets them take the last free space together.
func TestSnapshotReservesSpaceBeforeItWrites(t *testing.T) {
	const valueBytes = 2 << 20
	fileSystem := vfs.NewMem()
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		f.putRandomValue("key", valueBytes)
		require.NoError(f, f.config.Engine.Flush())
		parts := f.exportParts()
		require.NoError(f, f.config.Engine.DestroyShard(testShard+1, keyspace.TenantSpan(1), 1)) // The import would skip a stored version.
		parts[0].Header.IsNeededForQuorum = true
		f.setAvailableBytes(fileSystem, testReserveBytes/8+valueBytes/2)
		initialBytes := f.config.Space.ReadFreeBytes(diskspace.Quorum)
		require.ErrorIs(f, f.receiveParts(parts), diskspace.ErrNoSpace)
		require.Equal(f, []keyspace.ShardID{testShard}, f.store.spaceGuard.listShortages())
		require.Equal(f, initialBytes, f.config.Space.ReadFreeBytes(diskspace.Quorum))

		f.setAvailableBytes(fileSystem, 2*testReserveBytes)
		initialBytes = f.config.Space.ReadFreeBytes(diskspace.Quorum)
		f.runUnlocked(func() { time.Sleep(time.Minute) })
		require.NoError(f, f.receiveParts(parts[:2]))
		require.Less(f, f.config.Space.ReadFreeBytes(diskspace.Quorum), initialBytes-valueBytes, "the table has not written its last entry")
		require.NoError(f, f.receiveParts(parts[2:]))
		require.InDelta(f, initialBytes, f.config.Space.ReadFreeBytes(diskspace.Quorum), valueBytes/8)
	})
}
