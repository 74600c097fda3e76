package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// After a reboot a replica needs an answer from every other member, so one that is down would make it wait. Once a
// peer has been silent for a while, the node therefore stops working with it, syncs, and records that sync in the
// catalog (R4). A disk that includes the sync holds everything that the silent peer could tell it. The node works
// with that peer again only after the catalog has replaced the record. The catalog's own shard takes no part.

// exclusionDelay is longer than a restart of a process, which should cost no write of the catalog.
const exclusionDelay = 5 * lease.Period

// checkpointTimeout outlasts a catalog transaction over slow links, because an abandoned update leaves a peer excluded.
const checkpointTimeout = 30 * time.Second

// Controller sends a request to the catalog's leader: the method of router.Router.
type Controller interface {
	Control(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error)
}

// checkpointer keeps the node's checkpoint in the catalog. All but inherited belongs to its task.
type checkpointer struct {
	store *Store
	// inherited is the checkpoint of an earlier run, once this run has replaced its observed sync. No other copy of the disk can then use or remove it.
	inherited atomic.Pointer[consensus.Checkpoint]
	// committed is the catalog's checkpoint, or nil if that is unknown. It has the confirmations of spansVersion.
	committed    *wire.Checkpoint
	spansVersion uint64
}

// maintain fails the store only for a rollback. The next call repeats an update that failed otherwise.
func (c *checkpointer) maintain() {
	s, peers := c.store, c.store.peers.GetView()
	now := s.config.Clock.Read().Monotonic
	nodes, _ := s.registry.updatePeerNodes(s.config.Node)
	silent := slices.DeleteFunc(slices.Clone(nodes), func(node keyspace.NodeID) bool {
		peer := peers.GetPeer(node)
		isRecent := !peers.IsExcluded(node) && now-max(peer.HeartbeatAt, s.startedAt) < exclusionDelay
		return peer.IsAlive() || isRecent || s.config.Membership.IsLost(node)
	})
	if !c.isUpdateDue(peers, silent) {
		return
	}
	if err := c.update(len(silent) > 0); errors.Is(err, consensus.ErrRolledBack) {
		s.fail(err)
	} else if err != nil {
		s.config.Logger.Debug("cannot update the checkpoint", "error", err)
	}
}

func (c *checkpointer) isUpdateDue(peers *lease.View, silent []keyspace.NodeID) bool {
	if len(silent) == 0 || !peers.HasAllowList() || c.committed == nil {
		return len(silent) > 0 || peers.HasAllowList()
	}
	isInUse := c.isInheritedInUse()
	isMissing := func(live *wire.PeerRun) bool {
		return !slices.ContainsFunc(c.committed.Peers, func(run *wire.PeerRun) bool {
			return run.NodeId == live.NodeId && (isInUse || run.BootId == live.BootId)
		})
	}
	if slices.ContainsFunc(peers.ListLivePeers(), isMissing) {
		return true
	}
	isAllowed := func(node keyspace.NodeID) bool { return !peers.IsExcluded(node) }
	return !isInUse && (c.spansVersion != c.store.confirmations.getSpansVersion() || slices.ContainsFunc(silent, isAllowed))
}

// isInheritedInUse reports whether a replica would need the inherited checkpoint again after another restart.
func (c *checkpointer) isInheritedInUse() bool {
	inherited := c.inherited.Load()
	return inherited != nil && slices.ContainsFunc(c.store.registry.list(), func(replica *shard.Replica) bool {
		status := replica.Status()
		return status.Recovery != nil && status.Descriptor.ID() != keyspace.CatalogShard && inherited.Spans.Covers(status.Descriptor.Span())
	})
}

// update reads first, so that a node that cannot reach the catalog excludes no peer.
func (c *checkpointer) update(hasSilentPeer bool) error {
	s := c.store
	stored, err := c.compareAndSwap(nil, nil)
	if err != nil {
		return err
	}
	next, spansVersion := &wire.Checkpoint{}, c.spansVersion
	isInherited := len(stored.Spans) > 0 && c.committed == nil && c.inherited.Load() == nil
	switch {
	case !hasSilentPeer:
	case isInherited || (len(stored.Spans) > 0 && c.isInheritedInUse()):
		// The stable sort keeps the stored run of each peer.
		// safeguard: R4-stored-runs
		next.Spans, next.Peers = stored.Spans, slices.Concat(stored.Peers, s.peers.GetView().ListLivePeers())
		slices.SortStableFunc(next.Peers, func(a, b *wire.PeerRun) int { return cmp.Compare(a.NodeId, b.NodeId) })
		next.Peers = slices.CompactFunc(next.Peers, func(a, b *wire.PeerRun) bool { return a.NodeId == b.NodeId })
	default:
		spansVersion = s.confirmations.getSpansVersion()
		// safeguard: R4-exclusion-before-sync
		next.Spans, next.Peers = s.confirmations.encodeSpans(), s.peers.ExcludeSilentPeers()
	}
	// safeguard: R4-commit-before-readmission
	c.committed = nil
	if next.ObservedSync, err = s.syncAllWorkers(); err != nil {
		return err
	}
	// safeguard: R4-commit-before-inheritance
	if _, err = c.compareAndSwap(stored, next); err != nil {
		return err
	}
	if isInherited {
		c.inherited.Store(&consensus.Checkpoint{Spans: wire.DecodeSpans(stored.Spans), Peers: stored.Peers})
	}
	c.committed, c.spansVersion = next, spansVersion
	s.peers.AllowPeers(next)
	return nil
}

// compareAndSwap replaces expected by next, unless that is nil, and returns the stored checkpoint.
// The condition keeps an outdated read from restoring a checkpoint that was withdrawn.
func (c *checkpointer) compareAndSwap(expected, next *wire.Checkpoint) (*wire.Checkpoint, error) {
	s, runs := c.store, c.store.peers.GetView().Runs
	ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, checkpointTimeout)
	defer cancel()
	request := &wire.CheckpointRequest{
		NodeId: uint64(s.config.Node), Checkpoint: next, Runs: runs, ExpectedSequence: expected.GetObservedSync().GetSequence(),
	}
	response, err := s.config.Controller.Control(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_Checkpoint{Checkpoint: request}})
	if err != nil {
		return nil, err
	}
	// safeguard: R4-disk-includes-sync
	if observed := response.Checkpoint.GetObservedSync(); !runs.Includes(observed) {
		return nil, fmt.Errorf("%w: the catalog has seen log sequence number %d, which is not in its history",
			consensus.ErrRolledBack, observed.Sequence)
	}
	if next != nil && response.Checkpoint.GetObservedSync().GetSequence() != next.ObservedSync.Sequence {
		return nil, errors.New("the checkpoint has changed since it was read")
	}
	return response.Checkpoint, nil
}

// syncAllWorkers returns a new sync that holds the effects of every cycle that began before the call.
func (s *Store) syncAllWorkers() (*wire.ObservedSync, error) {
	for _, w := range s.workers {
		reached := s.config.Runtime.NewSignal()
		// safeguard: R4-cycle-before-sync
		w.post(input{action: reached.Set})
		if err := reached.Wait(s.ctx); err != nil {
			return nil, err
		}
	}
	synced := s.config.Runtime.NewSignal()
	s.syncer.recordWaiter.Store(&synced)
	s.syncer.requestRecord()
	if err := synced.Wait(s.ctx); err != nil {
		return nil, err
	}
	return &wire.ObservedSync{NodeId: uint64(s.config.Node), BootId: uint64(s.boot), Sequence: uint64(s.syncer.getAcknowledgedSequence())}, nil
}
