package auth

// Every node's table is a prefix of the catalog's log, so any node can extend another's. A node that cannot read
// the catalog pulls from a fixed set of neighbors in turn. No node pulls while the catalog answers.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// randomNeighborCount is above the natural logarithm of 1,000, so the links connect a cluster of that size.
	randomNeighborCount = 8
	// pullsPerRefresh is how many neighbors a node asks after each failed read of the catalog.
	pullsPerRefresh = 4
	// syncPageLength keeps the entries of a message below 512 KiB.
	syncPageLength = 1000
)

// Peers reaches the other nodes of the cluster.
type Peers interface {
	router.Caller
	// GetNodeID returns this node's ID, or 0 while it has none.
	GetNodeID() uint64
	// GetDirectory returns the cached nodes and routes, which the caller does not modify.
	GetDirectory() *wire.Directory
	// ListMembers reads the nodes that are not retired from the catalog, in ID order.
	ListMembers(ctx context.Context) ([]*wire.Node, error)
}

// replicator exchanges the log's entries with other nodes, without the catalog.
type replicator struct {
	table      *table
	peers      Peers
	revocation *savedRevocation

	// The remaining fields belong to Authenticator.Run. pullCount selects the next neighbors.
	pullCount int
	// failedPullCount is the number of pulls since the last response from a neighbor or the catalog.
	failedPullCount, neighborCount int
	// respondedAt is when a neighbor last answered a pull.
	respondedAt time.Time
}

// listNeighbors returns the nodes that share a shard with self, and randomNeighborCount others.
// The choice depends only on the IDs, which bounds a node's connections during a long outage.
func listNeighbors(directory *wire.Directory, self uint64) []*wire.Node {
	sharesShard := map[uint64]bool{}
	for _, route := range directory.Routes {
		if route.Shard.FindByNode(keyspace.NodeID(self)) != nil {
			for _, replica := range route.Shard.Replicas {
				sharesShard[replica.NodeId] = true
			}
		}
	}
	var neighbors, others []*wire.Node
	for _, node := range directory.Nodes {
		switch {
		case node.Id == self:
		case sharesShard[node.Id]:
			neighbors = append(neighbors, node)
		default:
			others = append(others, node)
		}
	}
	computeRank := func(node *wire.Node) uint64 { return rand.NewPCG(self, node.Id).Uint64() }
	slices.SortFunc(others, func(a, b *wire.Node) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	return append(neighbors, others[:min(len(others), randomNeighborCount)]...)
}

// pullFromNeighbors asks the next neighbors, and reports whether it has read a loaded table to its end.
func (r *replicator) pullFromNeighbors(ctx context.Context) bool {
	neighbors := listNeighbors(r.peers.GetDirectory(), r.peers.GetNodeID())
	var hasResponse, hasLoadedLog atomic.Bool
	var pulls sync.WaitGroup
	for range min(len(neighbors), pullsPerRefresh) {
		neighbor := neighbors[r.pullCount%len(neighbors)]
		r.pullCount++
		r.failedPullCount++
		pulls.Go(func() {
			if isLoaded, err := r.pullLog(ctx, neighbor); err == nil {
				hasResponse.Store(true)
				hasLoadedLog.CompareAndSwap(false, isLoaded)
			}
		})
	}
	pulls.Wait()
	r.neighborCount = len(neighbors)
	if hasResponse.Load() {
		r.failedPullCount, r.respondedAt = 0, time.Now()
	}
	return hasLoadedLog.Load()
}

// hasLostAllNeighbors reports whether every neighbor has been asked in vain, and none has answered for isolationTimeout.
// It is false in a cluster of one or two, where a shard may serve on this node alone.
func (r *replicator) hasLostAllNeighbors() bool {
	return r.neighborCount >= 2 && r.failedPullCount >= r.neighborCount && time.Since(r.respondedAt) >= isolationTimeout
}

func (r *replicator) pullLog(ctx context.Context, neighbor *wire.Node) (isLoaded bool, err error) {
	for {
		sentAt := time.Now()
		response, err := r.sendSync(ctx, neighbor, &wire.TokenSyncRequest{}, lookupTimeout)
		if err != nil {
			return false, err
		}
		r.revocation.adoptSuspendedIDs(response.SuspendedIds)
		if r.table.countEntries() >= response.EntryCount {
			if response.AgeNs != nil {
				r.table.age.recordCompleteAt(sentAt.Add(-time.Duration(*response.AgeNs)))
			}
			return response.IsLoaded, nil
		}
	}
}

// sendSync makes one attempt, and applies the entries in the response. The last quarter of timeout is for the round trip.
func (r *replicator) sendSync(ctx context.Context, node *wire.Node, request *wire.TokenSyncRequest, timeout time.Duration) (*wire.TokenSyncResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request.EntryCount = r.table.countEntries()
	encoded, err := r.peers.Call(ctx, node.Address, &wire.Request{
		Operation: wire.Operation_OPERATION_TOKEN_SYNC, Value: wire.Marshal(request), TimeoutMs: uint32((timeout * 3 / 4).Milliseconds()) + 1,
	})
	if err != nil {
		return nil, err
	}
	response := &wire.TokenSyncResponse{}
	if err := encoded.DecodeResult(response); err != nil {
		return nil, err
	}
	return response, r.table.applyPage(response.Entries, response.Gaps)
}

// handleSync executes OPERATION_TOKEN_SYNC. ctx has a deadline.
func (r *replicator) handleSync(ctx context.Context, value []byte) *wire.Response {
	request := &wire.TokenSyncRequest{}
	if err := request.UnmarshalVT(value); err != nil {
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "decode the token sync request: %v", err)
	}
	if err := r.table.applyPage(request.Entries, request.Gaps); err != nil && !errors.Is(err, errMissingEntry) {
		return wire.ErrorResponse(err)
	}
	// The flag and the age are read first, so that the count covers the log that they describe.
	response := &wire.TokenSyncResponse{IsLoaded: r.table.isLoaded.Load(), AgeNs: r.table.age.encodeAge(), EntryCount: r.table.countEntries()}
	response.Entries, response.Gaps = r.table.listPage(request.EntryCount, syncPageLength)
	response.SuspendedIds = r.revocation.encodeSuspendedIDs()
	if sequence := request.RevocationSequence; sequence != 0 && sequence <= response.EntryCount {
		response.ConfirmedNodeIds = r.collectConfirmations(ctx, sequence, request.ForwardTo)
	}
	return wire.EncodeResult(response, nil)
}
