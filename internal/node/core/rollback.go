package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const clusterSizePollInterval = 50 * time.Millisecond

// checkSoleVoterDisk refuses an older disk in a cluster whose shards have no other voter that would refuse it (R1, S10).
// It precedes store.Open, which appends to the log and replaces the boot memory, so every later start is refused too.
func (c *incarnation) checkSoleVoterDisk(ctx context.Context) error {
	var record wire.PeerRecord
	if err := record.UnmarshalVT(c.log.Metadata()); err != nil {
		return fmt.Errorf("decode the Raft log's metadata: %w", err)
	}
	// No witness has boot ID 0, so runs includes none above the synced sequence number.
	runs := lease.RunHistory(record.Runs).Append(0, uint64(c.log.SyncedSequence()))
	bootMemoryError := c.checkBootMemory(ctx, runs)
	// The peer's refusal takes precedence, because deleting the boot memory does not end it.
	return cmp.Or(c.node.member.CheckOwnHistory(ctx, runs), bootMemoryError)
}

// checkBootMemory returns an error if runs lacks the sync in the boot memory, and the disk holds the only voter of a shard.
func (c *incarnation) checkBootMemory(ctx context.Context, runs lease.RunHistory) error {
	witness, _, err := c.bootMemory.Load()
	if err != nil || runs.Includes(witness) {
		return err
	}
	shards, err := c.engine.LoadShards()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool { return c.isSoleVoter(stored.State.Shard) }) {
		return nil
	}
	refusal := fmt.Errorf("data directory %s lacks log sequence number %d, which this node has synced on this machine, and holds the only voter of a shard: "+
		"restore the newest directory; if that is gone, or is this one after an older copy has run, accept the loss of the other copy's writes by deleting %s",
		c.node.config.DataDirectory, witness.Sequence, c.bootMemory.GetPath())
	// The disk may be from before the cluster grew. The later voters then refuse it, and the node rejoins (S4).
	c.logger.Warn("checking whether the cluster has grown since this data directory was current", "cause", refusal)
	for member := c.node.member; !member.IsFoundSmall(); {
		if member.IsReplicated() {
			return nil
		}
		if err := c.node.config.Runtime.Sleep(ctx, clusterSizePollInterval); err != nil {
			return err
		}
	}
	return refusal
}

// findConfirmedSoleVoter reports whether the boot memory confirms a shard whose only voter is this node. The store must be closed.
func (c *incarnation) findConfirmedSoleVoter() (isFound bool, err error) {
	_, record, err := c.bootMemory.Load()
	if err != nil {
		return false, err
	}
	shards, err := c.engine.LoadShards()
	confirmed := wire.DecodeSpans(record.GetConfirmedSpans())
	return slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool {
		return c.isSoleVoter(stored.State.Shard) && confirmed.Covers(stored.State.Shard.Span())
	}), err
}

func (c *incarnation) isSoleVoter(shard *wire.Descriptor) bool {
	return shard.HasQuorum(func(replica *wire.Replica) bool { return replica.Node() == c.id })
}

// refuseQuarantine returns cause, or an error that ends the process if cause is a rollback and no other node has a replica of the data.
func (c *incarnation) refuseQuarantine(ctx context.Context, cause error) error {
	member := c.node.member
	if !errors.Is(cause, consensus.ErrRolledBack) || member.IsLost(c.id) || (!c.hasConfirmedSoleVoter && member.ProbeReplicated(ctx)) {
		return cause
	}
	// The result must not wrap cause, which isIdentityLost would match.
	return cmp.Or(member.CheckOwnAddress(ctx, uint64(c.id)), errors.New(cause.Error()+"; "+membership.SoleVoterRollbackHint))
}
