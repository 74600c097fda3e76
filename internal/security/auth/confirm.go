package auth

// A revocation travels down a tree of all nodes, and the confirmations travel up. A node divides its list into
// fanOut parts, and passes each to the part's first node. If that one fails, the sender takes over its role.
// So a node makes fanOut calls, and fanOut more for each failure, whatever the size of the cluster.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// fanOut reaches 1,110 nodes in three hops.
	fanOut = 10
	// maxRoundTimeout bounds each of the two rounds of confirmRevocation.
	maxRoundTimeout = 2 * time.Second
	// firstRedialDelay precedes the first repeat of the calls to the nodes that have not confirmed.
	firstRedialDelay = 50 * time.Millisecond
)

// getRemainingTime requires a context with a deadline.
func getRemainingTime(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return time.Until(deadline)
}

// confirmRevocation returns the nodes that have not confirmed the entry with sequence. ctx has a deadline.
func (r *replicator) confirmRevocation(ctx context.Context, sequence uint64, nodes []*wire.Node) []*wire.Node {
	roundTimeout := min(getRemainingTime(ctx)*2/5, maxRoundTimeout) // The last fifth is for the response.
	firstRound, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	bothRounds, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	_, others := partitionNodes(nodes, []uint64{r.peers.GetNodeID()})
	confirmedIDs := r.collectConfirmations(firstRound, sequence, others)

	// A node that its parent cannot reach may be reachable from others, so a sample of the confirmed nodes tries too.
	if relays, remaining := partitionNodes(others, confirmedIDs); len(remaining) > 0 {
		secondRound, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		confirmedIDs = append(confirmedIDs, collectFromParts(relays, func(part []*wire.Node) []uint64 {
			ids, _ := r.pushRevocation(secondRound, sequence, part[0], remaining) // A failure confirms no node.
			return ids
		})...)
		// A call on a connection that has failed earlier returns at once, and only starts the next dial.
		for backoff := task.NewBackoff(firstRedialDelay, task.NoLimit); ; backoff.Double() {
			if _, remaining = partitionNodes(remaining, confirmedIDs); len(remaining) == 0 || !sleep(bothRounds, backoff.Get(), nil) {
				break
			}
			confirmedIDs = append(confirmedIDs, r.forwardRevocation(bothRounds, sequence, remaining)...)
		}
	}
	if r.isConfirmed(bothRounds, sequence) { // This node's writes may have outlasted the first round.
		confirmedIDs = append(confirmedIDs, r.peers.GetNodeID())
	}
	_, unconfirmed := partitionNodes(nodes, confirmedIDs)
	return unconfirmed
}

// partitionNodes separates the nodes that have one of ids from the others.
func partitionNodes(nodes []*wire.Node, ids []uint64) (matching, others []*wire.Node) {
	for _, node := range nodes {
		if slices.Contains(ids, node.Id) {
			matching = append(matching, node)
		} else {
			others = append(others, node)
		}
	}
	return matching, others
}

// collectFromParts calls collect in parallel on at most fanOut parts of nodes, and concatenates the results.
func collectFromParts(nodes []*wire.Node, collect func(part []*wire.Node) []uint64) []uint64 {
	var results [fanOut][]uint64
	var calls sync.WaitGroup
	for index := range results {
		if part := nodes[index*len(nodes)/fanOut : (index+1)*len(nodes)/fanOut]; len(part) > 0 {
			calls.Go(func() { results[index] = collect(part) })
		}
	}
	calls.Wait()
	return slices.Concat(results[:]...)
}

// collectConfirmations returns the IDs of those among this node and descendants that confirm the entry with sequence.
func (r *replicator) collectConfirmations(ctx context.Context, sequence uint64, descendants []*wire.Node) []uint64 {
	var save sync.WaitGroup
	save.Go(func() { _ = r.revocation.save(ctx, getRemainingTime(ctx)) }) // Run repeats a failed write, and reports its error.
	confirmedIDs := r.forwardRevocation(ctx, sequence, descendants)
	save.Wait()
	if r.isConfirmed(ctx, sequence) {
		confirmedIDs = append(confirmedIDs, r.peers.GetNodeID())
	}
	return confirmedIDs
}

// isConfirmed waits for the pending writes of the revoked tokens, if this node has saved the entry with sequence.
func (r *replicator) isConfirmed(ctx context.Context, sequence uint64) bool {
	return r.revocation.sequence.Load() >= sequence && r.table.awaitRevokedWrites(ctx, sequence)
}

func (r *replicator) forwardRevocation(ctx context.Context, sequence uint64, descendants []*wire.Node) []uint64 {
	return collectFromParts(descendants, func(part []*wire.Node) []uint64 {
		confirmedIDs, err := r.pushRevocation(ctx, sequence, part[0], part[1:])
		if err != nil {
			return r.forwardRevocation(ctx, sequence, part[1:])
		}
		return confirmedIDs
	})
}

// pushRevocation gives node the log up to sequence, and returns the confirmations of node and its descendants.
func (r *replicator) pushRevocation(ctx context.Context, sequence uint64, node *wire.Node, descendants []*wire.Node) ([]uint64, error) {
	request := &wire.TokenSyncRequest{RevocationSequence: sequence, ForwardTo: descendants}
	request.Entries, request.Gaps = r.table.listPage(sequence-1, 1)
	for {
		response, err := r.sendSync(ctx, node, request, getRemainingTime(ctx))
		if err != nil || response.EntryCount >= sequence {
			return response.GetConfirmedNodeIds(), err
		}
		request.Entries, request.Gaps = r.table.listPage(response.EntryCount, syncPageLength)
	}
}
