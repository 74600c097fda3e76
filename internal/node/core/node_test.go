package core_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testAddress = "node.test:1"
	testTimeout = time.Minute
)

// peerlessNetwork is the network of a cluster of one node.
type peerlessNetwork struct{}

func (peerlessNetwork) Send(keyspace.NodeID, []byte)       {}
func (peerlessNetwork) SendUrgent(keyspace.NodeID, []byte) {}
func (peerlessNetwork) Close()                             {}
func (peerlessNetwork) Call(context.Context, keyspace.NodeID, []byte) ([]byte, error) {
	return nil, errors.New("no peer exists")
}

func (peerlessNetwork) Exchange(context.Context, string, *wire.Announcement) (*wire.Announcement, error) {
	return nil, errors.New("no peer exists")
}

type testNode struct {
	*core.Node
	t   *testing.T
	ctx context.Context
	// stopped is closed after runError is set.
	stopped  chan struct{}
	runError error
	// peerHandler is that of the last identity.
	peerHandler atomic.Pointer[core.PeerHandler]
	engine      atomic.Pointer[mvcc.Engine]
}

func startNode(t *testing.T, fileSystem vfs.FS) *testNode {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	n := &testNode{t: t, ctx: ctx, stopped: make(chan struct{})}
	pool := batchconn.NewPool(batchconn.Config{
		LocalAddress: testAddress,
		Local:        func(requests []*wire.Request, respond func(*wire.Response)) { n.Submit(requests, respond) },
	})
	var err error
	n.Node, err = core.Open(core.Config{
		DataDirectory: "/data", Address: testAddress, Zone: "a",
		Retention: time.Minute, GCInterval: time.Second, MaxClockSkew: time.Second,
		WorkerCount: 1, Engine: mvcc.Options{MemoryBytes: 16 << 20},
		FS: fileSystem, BootFS: vfs.NewMem(), BootDirectory: "/",
		Clock: hlc.NewSystemClock(), Runtime: task.System{}, Caller: pool,
		OpenNetwork: func(config core.NetworkConfig) core.Network {
			n.peerHandler.Store(&config.Handler)
			return peerlessNetwork{}
		},
		OnStoreOpen: func(components core.Components) { n.engine.Store(components.Engine) },
		Exchanger:   peerlessNetwork{},
		Logger:      slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	go func() {
		n.runError = n.Run(ctx)
		close(n.stopped)
	}()
	t.Cleanup(func() {
		cancel()
		<-n.stopped
		pool.Close()
	})
	return n
}

func (n *testNode) initialize() *testNode {
	_, err := n.Membership().Init(n.ctx, &wire.InitRequest{ShardCount: 2, NodeCount: 1})
	require.NoError(n.t, err)
	return n
}

func (n *testNode) execute(operation wire.Operation) wire.Code {
	return n.Router().Do(n.ctx, &wire.Request{Operation: operation, TenantId: 1, Key: []byte("key")}).Code
}

// submitAll submits one batch, and returns the codes in the order of operations.
func (n *testNode) submitAll(operations ...wire.Operation) []wire.Code {
	var requests []*wire.Request
	for index, operation := range operations {
		requests = append(requests, &wire.Request{Id: uint64(index), Operation: operation})
	}
	responses := make(chan *wire.Response, len(requests))
	n.Submit(requests, func(response *wire.Response) { responses <- response })
	codes := make([]wire.Code, len(operations))
	for range operations {
		response := <-responses
		codes[response.Id] = response.Code
	}
	return codes
}

func TestMixedBatchIsDispatched(t *testing.T) {
	const ok, unavailable, invalid = wire.Code_CODE_OK, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_INVALID_ARGUMENT
	batch := []wire.Operation{wire.Operation_OPERATION_DIRECTORY, wire.Operation_OPERATION_UNSPECIFIED, wire.Operation_OPERATION_PING}
	n := startNode(t, vfs.NewMem())
	require.ErrorContains(t, n.CheckReady(), "unavailable: not initialized")
	require.Equal(t, []wire.Code{unavailable, unavailable, ok}, n.submitAll(batch...))

	_, err := n.initialize().Router().Control(n.ctx,
		&wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}})
	require.NoError(t, err)
	require.NoError(t, n.CheckReady())
	require.Equal(t, []wire.Code{ok, invalid, ok}, n.submitAll(batch...))
}

func TestAcknowledgedWriteSurvivesPowerLoss(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.Equal(t, wire.Code_CODE_OK, startNode(t, memory).initialize().execute(wire.Operation_OPERATION_PUT))
	restarted := startNode(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, wire.Code_CODE_OK, restarted.execute(wire.Operation_OPERATION_GET))
}

func TestNearlyFullDiskRefusesOnlyPuts(t *testing.T) {
	memory := vfs.NewMem()
	n := startNode(t, memory).initialize()
	setAvailable := func(availableBytes uint64, isFull bool) {
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: availableBytes})
		require.Eventually(t, func() bool { return n.ReadStats().IsDiskFull == isFull }, testTimeout, 10*time.Millisecond)
	}
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
	setAvailable(512<<20, true)
	require.Equal(t, wire.Code_CODE_DISK_FULL, n.execute(wire.Operation_OPERATION_PUT))
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_GET))
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_DELETE))
	setAvailable(2<<30, false)
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
}

// The log's files are sparse, and the entries that a majority needs fill them below every floor of the free space.
func TestLogSegmentsFitIntoTheReserveOfASmallVolume(t *testing.T) {
	const totalBytes = 64 << 20
	memory := vfs.NewMem()
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes})
	n := startNode(t, memory).initialize()
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
	stats := n.ReadStats()
	require.Positive(t, stats.LogBytes)
	require.LessOrEqual(t, uint64(stats.LogBytes), stats.ReserveBytes()/8)
}

// No compaction fits below the last floor, so each flush deepens level 0, until Pebble stops all commits.
func TestNodeReleasesItsLastBallastBeforeAWriteStall(t *testing.T) {
	const totalBytes = 8 << 30
	memory := vfs.NewMem()
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes})
	n := startNode(t, memory).initialize()
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
	isDeleted := func(name string) bool {
		_, err := memory.Stat("/data/" + name)
		return errors.Is(err, fs.ErrNotExist)
	}
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: 8 << 20})
	require.Eventually(t, func() bool { return isDeleted("BALLAST.running") }, testTimeout, 10*time.Millisecond)
	require.False(t, isDeleted("BALLAST"))

	engine := n.engine.Load()
	for !engine.IsNearWriteStall() {
		change := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_BalancingPaused{}}
		_, err := n.Router().Control(n.ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ChangeSettings{ChangeSettings: change}})
		require.NoError(t, err)
		require.NoError(t, engine.Flush())
		engine.SamplePendingWork()
	}
	require.Eventually(t, func() bool { return isDeleted("BALLAST") }, testTimeout, 10*time.Millisecond)
}

func TestFailedSyncStopsNode(t *testing.T) {
	var isBroken atomic.Bool
	n := startNode(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBroken.Load() && operation.Kind == errorfs.OpFileSyncData && strings.HasPrefix(operation.Path, "/data/log/") {
			return errorfs.ErrInjected
		}
		return nil
	}))).initialize()
	require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
	isBroken.Store(true)
	<-n.stopped
	require.ErrorIs(t, n.runError, errorfs.ErrInjected)
	require.Error(t, n.CheckReady())
}
