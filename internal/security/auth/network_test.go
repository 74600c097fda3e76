package auth

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/big"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// silenceTimeout is how long package batchconn waits for a node that does not answer.
const silenceTimeout = 400 * time.Millisecond

// memoryNetwork connects authenticators. The node at index i has the ID i+1, and each three in a row share a shard.
type memoryNetwork struct {
	catalog   *memoryCatalog
	directory *wire.Directory
	nodes     []*memoryNode
	// version is the cluster version of the nodes that start later.
	version clusterversion.Version
	// isBlocked is nil while every link works.
	isBlocked atomic.Pointer[func(from, to uint64) bool]
}

// memoryNode implements Peers and Storage.
type memoryNode struct {
	network       *memoryNetwork
	id            uint64
	authenticator atomic.Pointer[Authenticator]
	stop          func()
	// logger may be nil.
	logger *slog.Logger

	isCatalogUnreachable, isFileCorrupt atomic.Bool
	savedSequence                       atomic.Uint64
	savedIDs                            atomic.Pointer[big.Int]
	savedCompleteAt                     atomic.Pointer[time.Time]
	callCount, saveDelay                atomic.Int64
	// reconnectedAt is the Unix time in nanoseconds until which calls to this node fail at once.
	reconnectedAt atomic.Int64
}

func newMemoryNetwork(catalog *memoryCatalog, nodeCount int) *memoryNetwork {
	network := &memoryNetwork{catalog: catalog, directory: &wire.Directory{}, version: clusterversion.Fenced}
	for index := range nodeCount {
		id, directory := uint64(index+1), network.directory
		network.nodes = append(network.nodes, &memoryNode{network: network, id: id, stop: func() {}})
		directory.Nodes = append(directory.Nodes, &wire.Node{Id: id, Address: strconv.Itoa(index)})
		if index%3 == 0 {
			directory.Routes = append(directory.Routes, &wire.Route{Shard: &wire.Descriptor{}})
		}
		shard := directory.Routes[index/3].Shard
		shard.Replicas = append(shard.Replicas, &wire.Replica{NodeId: id})
	}
	return network
}

func (n *memoryNode) makeConfig() Config {
	return Config{
		Send: n.sendToCatalog, CheckReady: func() error { return nil }, Peers: n, Storage: n, Logger: cmp.Or(n.logger, slog.New(slog.DiscardHandler)),
		VersionGate: makeVersionGate(n.network.version),
	}
}

func makeVersionGate(active clusterversion.Version) clusterversion.Gate {
	return func() clusterversion.State { return clusterversion.State{Active: active, Required: active} }
}

// restart keeps only the node's storage.
func (n *memoryNode) restart(t *testing.T) *Authenticator {
	n.stop()
	a := NewAuthenticator(n.makeConfig())
	n.authenticator.Store(a)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, a.Run(ctx)) })
	n.stop = func() { cancel(); running.Wait() }
	t.Cleanup(n.stop)
	return a
}

func (n *memoryNode) sendToCatalog(ctx context.Context, request *wire.Request) *wire.Response {
	if n.isCatalogUnreachable.Load() {
		<-ctx.Done()
		return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the catalog is unreachable")
	}
	return n.network.catalog.send(ctx, request)
}

func (n *memoryNode) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	n.callCount.Add(1)
	index, _ := strconv.Atoi(address)
	target := n.network.nodes[index]
	if time.Now().UnixNano() < target.reconnectedAt.Load() {
		return nil, router.ErrNotSent
	}
	if isBlocked := n.network.isBlocked.Load(); isBlocked != nil && ((*isBlocked)(n.id, target.id) || (*isBlocked)(target.id, n.id)) {
		sleep(ctx, silenceTimeout, nil)
		return nil, errors.New("no response")
	}
	time.Sleep(time.Millisecond)
	return target.authenticator.Load().handleRequest(ctx, nodePrincipal, request), ctx.Err()
}

func (n *memoryNode) GetNodeID() uint64 { return n.id }

func (n *memoryNode) GetDirectory() *wire.Directory { return n.network.directory }

func (n *memoryNode) ListMembers(context.Context) ([]*wire.Node, error) {
	return n.network.directory.Nodes, nil
}

func (n *memoryNode) LoadRevocations() (uint64, *big.Int, error) {
	if n.isFileCorrupt.Load() {
		return 0, nil, errors.New("the file is corrupt")
	}
	return n.savedSequence.Load(), n.savedIDs.Load(), nil
}

func (n *memoryNode) SaveRevocations(sequence uint64, revokedIDs *big.Int) error {
	time.Sleep(time.Duration(n.saveDelay.Load()))
	n.savedIDs.Store(revokedIDs)
	n.savedSequence.Store(sequence)
	n.isFileCorrupt.Store(false)
	return nil
}

func (n *memoryNode) LoadCompleteAt() time.Time { return loadTime(&n.savedCompleteAt) }

func (n *memoryNode) SaveCompleteAt(wallTime time.Time) error {
	n.savedCompleteAt.Store(&wallTime)
	return nil
}
