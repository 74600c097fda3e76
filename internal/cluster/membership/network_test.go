package membership_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/wire"
)

// firstJoinedID is the first ID that the test's controller assigns. Founders have lower ones.
const firstJoinedID = 100

var noUnsyncedData = vfs.CrashCloneCfg{}

// testNetwork connects members in memory, on the fake clock of package synctest, and plays the controller.
type testNetwork struct {
	t *testing.T
	// joinDuration is how long the controller takes for a join. It is set before any node starts.
	joinDuration time.Duration

	mutex          sync.Mutex
	nodes          map[string]*testNode
	joinedIDs      map[string]uint64
	exchangeCounts map[string]int
	// isCut holds the pairs of a caller's and a receiver's address whose exchanges fail.
	isCut map[[2]string]bool
	log   bytes.Buffer
	// onExit, if not nil, receives the error that ends a node, which otherwise fails the test.
	onExit func(error)
}

type testNode struct {
	*membership.Manager
	*router.Router
	network   *testNetwork
	address   string
	disk      *vfs.MemFS
	directory *datadir.Directory
	stop      func()
	// peerRecord, if not nil, is the result of makePeerRecord.
	peerRecord atomic.Pointer[wire.PeerRecord]
}

func runWithNetwork(t *testing.T, test func(t *testing.T, network *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &testNetwork{t: t, nodes: map[string]*testNode{}, joinedIDs: map[string]uint64{}, exchangeCounts: map[string]int{}, isCut: map[[2]string]bool{}})
	})
}

func (n *testNetwork) Exchange(ctx context.Context, address string, request *wire.Announcement) (*wire.Announcement, error) {
	runtime := task.System{}
	if err := runtime.Sleep(ctx, task.RandomDuration(runtime, 5*time.Millisecond)); err != nil {
		return nil, err
	}
	n.mutex.Lock()
	n.exchangeCounts[address]++
	node, isCut := n.nodes[address], n.isCut[[2]string{request.Sender.Address, address}]
	n.mutex.Unlock()
	if node == nil || isCut {
		return nil, errors.New("connection refused")
	}
	response, err := node.HandleExchange(request.CloneVT())
	return response.CloneVT(), errors.Join(err, runtime.Sleep(ctx, task.RandomDuration(runtime, 5*time.Millisecond)))
}

func (n *testNetwork) cutLink(first, second string) {
	n.cutCalls(first, second)
	n.cutCalls(second, first)
}

func (n *testNetwork) cutCalls(caller, receiver string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut[[2]string{caller, receiver}] = true
}

// Write collects the log of all nodes.
func (n *testNetwork) Write(line []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.Write(line)
}

func (n *testNetwork) getLog() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.String()
}

func (n *testNetwork) takeExchangeCount() (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, addressCount := range n.exchangeCounts {
		count += addressCount
	}
	clear(n.exchangeCounts)
	return count
}

// Control assigns one ID to each disk token.
func (n *testNode) Control(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	network, token := n.network, request.GetJoin().Node.DiskToken
	if network.joinDuration > 0 && (task.System{}).Sleep(ctx, network.joinDuration) != nil {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the request timed out")
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.joinedIDs[token] == 0 {
		network.joinedIDs[token] = firstJoinedID + uint64(len(network.joinedIDs))
	}
	return &wire.ControlResponse{NodeId: network.joinedIDs[token], Directory: n.Directory()}, nil
}

// makePeerRecord stands for an open store that, by default, has observed nothing.
func (n *testNode) makePeerRecord() *wire.PeerRecord {
	return cmp.Or(n.peerRecord.Load(), &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}})
}

func (n *testNode) getIdentity() *wire.Identity { return n.directory.Identity() }

// crash stops the node and returns its disk after a power loss.
func (n *testNode) crash() *vfs.MemFS {
	disk := n.disk.CrashClone(noUnsyncedData)
	n.stop()
	return disk
}

func (n *testNode) runInit(nodeCount uint32) (*wire.BootstrapPlan, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return n.Init(ctx, &wire.InitRequest{ShardCount: 4, NodeCount: nodeCount})
}

func (n *testNetwork) startEmpty(address string, seeds ...string) *testNode {
	return n.start(vfs.NewCrashableMem(), address, seeds...)
}

func (n *testNetwork) start(disk *vfs.MemFS, address string, seeds ...string) *testNode {
	directory, err := datadir.Open(disk, "/data", task.System{}, 0)
	require.NoError(n.t, err)
	node := &testNode{network: n, address: address, disk: disk, directory: directory, Router: router.New(router.Config{Runtime: task.System{}})}
	node.Manager = membership.New(membership.Config{
		Address: address, Zone: address, Seeds: seeds,
		Storage: directory, Router: node, Exchanger: n, Runtime: task.System{},
		MakePeerRecord: node.makePeerRecord,
		Logger:         slog.New(slog.NewTextHandler(n, nil)),
	})
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	checkStopped := func(err error) {
		switch {
		case err == nil || errors.Is(err, context.Canceled):
		case n.onExit != nil:
			n.onExit(err)
		default:
			n.t.Errorf("node at %s: %v", address, err)
		}
	}
	tasks.Go(func() {
		err := node.Discover(ctx)
		if err == nil {
			tasks.Go(func() { checkStopped(node.Run(ctx)) })
			err = node.Join(ctx)
		}
		checkStopped(err)
	})
	node.stop = sync.OnceFunc(func() {
		n.mutex.Lock()
		delete(n.nodes, address)
		n.mutex.Unlock()
		cancel()
		tasks.Wait()
	})
	n.t.Cleanup(node.stop)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nodes[address] = node
	return node
}

// startCluster returns initialized nodes. The first has no seed, and is the seed of the others. The second of two joins after init.
func (n *testNetwork) startCluster(addresses ...string) []*testNode {
	if len(addresses) == 2 {
		defer waitUntilIdle()
		return append(n.startCluster(addresses[0]), n.startEmpty(addresses[1], addresses[0]))
	}
	nodes := []*testNode{n.startEmpty(addresses[0])}
	for _, address := range addresses[1:] {
		nodes = append(nodes, n.startEmpty(address, addresses[0]))
	}
	_, err := nodes[0].runInit(uint32(len(addresses)))
	require.NoError(n.t, err)
	waitUntilIdle()
	return nodes
}

// waitUntilIdle advances the fake clock past every interval of the protocol.
func waitUntilIdle() { time.Sleep(10 * time.Second) }
