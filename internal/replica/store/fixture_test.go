package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/clustertime"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const testShard = 2

var errCatalogDown = errors.New("the catalog is down")

// storeFixture is the store of node 1, in virtual time. It simulates the catalog, and the nodes 2 and 3 of testShard.
type storeFixture struct {
	*testing.T
	Network
	store     *Store
	config    Config
	startedAt time.Time
	// livePeers send heartbeats during advanceTime.
	livePeers       map[keyspace.NodeID]lease.RunHistory
	bootMemoryFault errorfs.Toggle
	// hasGuardedVersion raises the cluster version from 4 to 5.
	hasGuardedVersion atomic.Bool

	// mutex is held by the test except in runUnlocked, and guards the remaining fields.
	mutex            sync.Mutex
	failure          error
	sentControls     []*wire.ReplicaMessage
	checkpoint       *wire.Checkpoint
	arePeersDegraded bool
	// interceptCheckpoint, if not nil, precedes each request to the catalog. next is nil for a read.
	interceptCheckpoint func(next *wire.Checkpoint) error
}

func runWithStore(t *testing.T, test func(*storeFixture)) { runWithEngineFS(t, vfs.NewMem(), test) }

func runWithEngineFS(t *testing.T, engineFS vfs.FS, test func(*storeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &storeFixture{T: t, startedAt: time.Now(), checkpoint: &wire.Checkpoint{}, livePeers: map[keyspace.NodeID]lease.RunHistory{}}
		f.bootMemoryFault.Injector = errorfs.ErrInjected
		logger := slog.New(slog.DiscardHandler)
		engine, err := mvcc.Open("engine", mvcc.Options{FS: engineFS, MemoryBytes: 4 << 20, Logger: logger})
		require.NoError(t, err)
		log, err := raftlog.Open("log", raftlog.Options{FS: vfs.NewMem(), SegmentBytes: 64 << 10, Logger: logger})
		require.NoError(t, err)
		descriptor := &wire.Descriptor{ShardId: testShard, StartKey: keyspace.FullSpan().Start, NextReplicaId: 4}
		for id := uint64(1); id <= 3; id++ {
			descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: id, ReplicaId: id, Role: wire.Role_ROLE_VOTER})
		}
		require.NoError(t, Bootstrap(engine, 1, []*wire.Descriptor{descriptor}))
		f.config = Config{
			Node: 1, Engine: engine, Log: log, Runtime: task.System{}, Network: f, Membership: f, Controller: f, Logger: logger,
			WorkerCount: 1, MaxClockSkew: time.Second, GCInterval: time.Second, IsIdentityNew: true, Space: diskspace.New(engineFS, ""),
			VersionGate: func() clusterversion.State {
				if f.hasGuardedVersion.Load() {
					return clusterversion.State{Required: clusterversion.Guarded, Active: clusterversion.Guarded}
				}
				return clusterversion.State{Required: clusterversion.Extended, Active: clusterversion.Extended}
			},
			BootMemory: bootmemory.NewFile(errorfs.Wrap(vfs.NewMem(), &f.bootMemoryFault), "", "token"), OnFatal: f.recordFailure,
			Clock: clustertime.New(clustertime.Config{
				Self: 1, Source: f, MaxClockSkew: time.Second, MaxCeilingLead: time.Minute, DrawSeed: task.System{}.Uint64,
				ListNodes: func() []*wire.Node { return []*wire.Node{{Id: 1}} },
			}),
		}
		f.mutex.Lock()
		f.openStore()
		defer func() {
			f.runUnlocked(f.store.Close)
			require.NoError(t, errors.Join(engine.Close(), log.Close()))
		}()
		f.startPeer(2)
		f.startPeer(3)
		f.advanceTime()
		test(f)
	})
}

func (f *storeFixture) openStore() {
	var err error
	f.runUnlocked(func() { f.store, err = Open(f.config) })
	require.NoError(f, err)
	f.config.IsIdentityNew = false
}

func (f *storeFixture) reboot() {
	f.runUnlocked(f.store.Close)
	require.NoError(f, f.config.BootMemory.Remove())
	f.openStore()
}

// startPeer starts a new run of node.
func (f *storeFixture) startPeer(node keyspace.NodeID) {
	sequence := uint64(f.Read().Monotonic)
	f.livePeers[node] = f.livePeers[node].Append(lease.BootID(sequence), sequence)
}

// runUnlocked releases the mutex until function has returned and the store is idle.
func (f *storeFixture) runUnlocked(function func()) {
	f.mutex.Unlock()
	defer f.mutex.Lock()
	function()
	synctest.Wait()
}

// advanceTime lets enough time pass for the store to exclude a silent peer.
func (f *storeFixture) advanceTime() {
	for range 2 * exclusionDelay / lease.HeartbeatInterval {
		for node, runs := range f.livePeers {
			body, err := (&wire.Heartbeat{Runs: runs, IsDegraded: f.arePeersDegraded}).MarshalVT()
			require.NoError(f, err)
			require.NoError(f, f.store.heartbeats.receiveHeartbeat(node, lease.Origin{Boot: runs.GetBoot()}, body, f.Read()))
		}
		f.runUnlocked(func() { time.Sleep(lease.HeartbeatInterval) })
	}
}

// deliverMessage passes a message from run boot of node 2 to the worker, and returns the control messages that the store then sends.
func (f *storeFixture) deliverMessage(shard keyspace.ShardID, boot lease.BootID, message consensus.Message) []*wire.ReplicaMessage {
	f.sentControls = nil
	f.runUnlocked(func() {
		f.store.workers[0].post(input{envelopes: []envelope{{node: 2, shard: shard, message: message, boot: boot}}})
	})
	return f.sentControls
}

func (f *storeFixture) recordFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = err
}

func (f *storeFixture) Send(_ keyspace.NodeID, frame []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reader := frameReader{remaining: frame}
	reader.readHeader()
	reader.readBytes() // The heartbeat.
	for len(reader.remaining) > 0 {
		if _, message := reader.readMessage(); message.Control != nil {
			f.sentControls = append(f.sentControls, message.Control)
		}
	}
}

func (f *storeFixture) Control(_ context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := request.GetCheckpoint().Checkpoint
	if f.interceptCheckpoint != nil {
		if err := f.interceptCheckpoint(next); err != nil {
			return nil, err
		}
	}
	if next != nil {
		f.checkpoint = next.CloneVT()
	}
	return &wire.ControlResponse{Checkpoint: f.checkpoint.CloneVT()}, nil
}

func (f *storeFixture) Read() hlc.Reading {
	return hlc.Reading{Wall: time.Duration(time.Now().UnixNano()), Monotonic: time.Second + time.Since(f.startedAt)}
}

func (f *storeFixture) SendUrgent(keyspace.NodeID, []byte) {}
func (f *storeFixture) IsLost(keyspace.NodeID) bool        { return false }
func (f *storeFixture) IsUnreplicated() bool               { return false }

func (*storeFixture) Call(context.Context, keyspace.NodeID, []byte) ([]byte, error) {
	return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is starting or stopping")
}
