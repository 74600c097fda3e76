package core

// A replica that has peers is refused by them if its disk is an older copy, or a second copy (S4, S10).
// A shard's only voter has none, so its node checks the disk itself (S11).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// The interval between two attempts to confirm the sole voters doubles within these limits.
const minSoleVoterInterval, maxSoleVoterInterval = 100 * time.Millisecond, 3 * time.Second

// soleVoterRollbackHint ends the error of a node whose rolled-back directory has no other replica.
const soleVoterRollbackHint = "a node that holds the only voter of a shard cannot be repaired from its peers: " +
	"restore the newest directory, or restore a backup into a new cluster"

// checkSoleVoterDisk precedes store.Open, which appends to the log and replaces the boot memory, so every later start is refused too.
func (c *incarnation) checkSoleVoterDisk(ctx context.Context) error {
	shards, err := c.engine.LoadShards()
	if err != nil || !slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool { return c.isSoleVoter(stored.State.Shard) }) {
		return err
	}
	if err := c.checkSoleVoterAddress(); err != nil {
		return err
	}
	return c.checkBootMemory(ctx)
}

// checkSoleVoterAddress refuses a directory whose source could still start at the former address, and serve beside it.
func (c *incarnation) checkSoleVoterAddress() error {
	config, former := &c.node.config, c.node.directory.Identity().Address
	if former == "" || former == config.Address || config.IsSourceGone {
		return nil
	}
	return fmt.Errorf("data directory %s holds the only voter of a shard, and belongs to address %s, not %s: "+
		"run 'driftproof node move --data-dir SOURCE --to %[3]s' on the directory that ran there, before you copy it; "+
		"if no other copy will ever start, pass --source-is-gone instead", config.DataDirectory, former, config.Address)
}

// checkBootMemory returns an error if the disk lacks the last sync of a run that may have served in this boot.
func (c *incarnation) checkBootMemory(ctx context.Context) error {
	var record wire.PeerRecord
	if err := record.UnmarshalVT(c.log.Metadata()); err != nil {
		return fmt.Errorf("decode the Raft log's metadata: %w", err)
	}
	// No observed sync has boot ID 0, so runs includes none above the synced sequence number.
	runs := lease.RunHistory(record.Runs).Append(0, uint64(c.log.SyncedSequence()))
	observed, bootRecord, err := c.bootMemory.Load()
	if err != nil || len(bootRecord.GetConfirmedSpans()) == 0 || runs.Includes(observed) {
		return err
	}
	refusal := fmt.Errorf("data directory %s lacks log sequence number %d, which this node has synced on this machine, and holds the only voter of a shard: "+
		"restore the newest directory; to accept the loss of the other copy's writes, delete %s",
		c.node.config.DataDirectory, observed.Sequence, c.bootMemory.GetPath())
	// The disk may be from before the cluster grew. The later voters then refuse it, and the node rejoins (S4).
	c.logger.Warn("checking whether the cluster has grown since this data directory was current", "cause", refusal)
	if err := c.node.membership.ConfirmUnreplicated(ctx, runs); err != nil || !c.node.membership.IsUnreplicated() {
		return err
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
	member := c.node.membership
	if !errors.Is(cause, consensus.ErrRolledBack) || member.IsLost(c.id) || (!c.hasConfirmedSoleVoter && member.ProbeReplicated(ctx)) {
		return cause
	}
	// The result must not wrap cause, which isIdentityLost would match.
	return cmp.Or(member.CheckOwnAddress(ctx, uint64(c.id)), errors.New(cause.Error()+"; "+soleVoterRollbackHint))
}

// confirmSoleVoters returns once the node's sole voters may trust the disk, or no replica is unconfirmed.
func (c *incarnation) confirmSoleVoters(ctx context.Context) error {
	member, runs := c.node.membership, c.store.MakePeerRecord().Runs
	if err := member.ConfirmUnreplicated(ctx, runs); err != nil {
		return err
	}
	for backoff := task.NewBackoff(minSoleVoterInterval, maxSoleVoterInterval); !member.IsUnreplicated(); backoff.Double() {
		unconfirmed := slices.DeleteFunc(c.store.ListReplicas(), func(replica store.ReplicaStatus) bool { return !replica.IsRecovering })
		if len(unconfirmed) == 0 {
			return nil
		}
		if slices.ContainsFunc(unconfirmed, func(replica store.ReplicaStatus) bool { return slices.Contains(replica.AwaitedNodes, c.id) }) {
			err := member.ConfirmByAllNodes(ctx, runs, func(nodes []*wire.Node) error { return c.checkNoLaterVoters(ctx, nodes, unconfirmed) })
			if err != nil && backoff.Get() == maxSoleVoterInterval {
				c.logger.Warn("after a reboot, a shard's only voter waits for all other nodes; if this is its newest disk, you can restart it once without --join", "cause", err)
			}
		}
		if err := c.node.config.Runtime.Sleep(ctx, backoff.Get()); err != nil {
			return err
		}
	}
	return nil
}

// checkNoLaterVoters returns an error unless all of nodes answer, and none knows that a sole voter among replicas has gained or handed over a vote.
func (c *incarnation) checkNoLaterVoters(ctx context.Context, nodes []*wire.Node, replicas []store.ReplicaStatus) error {
	for _, replica := range replicas {
		// Such a shard has had a second voter, so the rollback of this disk is within the promises.
		if shard := replica.Route.Shard; len(shard.Replicas)-len(shard.ListLearners()) == 2 {
			return fmt.Errorf("shard %d may have given up its second voter since this disk was current", shard.ShardId)
		}
	}
	replicas = slices.DeleteFunc(replicas, func(replica store.ReplicaStatus) bool { return !c.isSoleVoter(replica.Route.Shard) })
	for _, node := range nodes {
		report, err := c.node.fetchInspection(ctx, node.Address, &wire.InspectionRequest{})
		if err != nil || report.Node.GetId() != node.Id {
			return errors.Join(fmt.Errorf("node %d at %s has not listed its replicas", node.Id, node.Address), err)
		}
		for _, held := range report.ListDescriptors() {
			if !c.isSoleVoter(held) && slices.ContainsFunc(replicas, func(replica store.ReplicaStatus) bool {
				return held.Generation > replica.Route.Shard.Generation && held.Span().Overlaps(replica.Route.Shard.Span())
			}) {
				return fmt.Errorf("node %d has a later descriptor of shard %d, with other voters", node.Id, held.ShardId)
			}
		}
	}
	return nil
}
