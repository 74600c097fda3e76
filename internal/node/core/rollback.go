package core

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const clusterSizePollInterval = 50 * time.Millisecond

// checkSoleVoterDisk refuses a disk that lacks the sync in the boot memory, if a shard has no other voter that would refuse it (R1).
// It precedes store.Open, which replaces the boot memory, so every later start in this boot is refused too.
func (c *incarnation) checkSoleVoterDisk(ctx context.Context) error {
	witness, _, err := c.bootMemory.Load()
	if err != nil || witness == nil {
		return err
	}
	var record wire.PeerRecord
	if err := record.UnmarshalVT(c.log.Metadata()); err != nil {
		return fmt.Errorf("decode the Raft log's metadata: %w", err)
	}
	if uint64(c.log.SyncedSequence()) >= witness.Sequence && lease.RunHistory(record.Runs).Includes(witness) {
		// The boot memory confirms the original of a moved node too, so its sole voters would serve before a peer refuses it.
		if c.node.member.IsReplicated() {
			return nil
		}
		return c.node.member.CheckOwnHistory(ctx, record.Runs)
	}
	shards, err := c.engine.LoadShards()
	if err != nil {
		return err
	}
	isOwn := func(replica *wire.Replica) bool { return replica.Node() == c.id }
	if !slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool { return stored.State.Shard.HasQuorum(isOwn) }) {
		return nil
	}
	refusal := fmt.Errorf("data directory %s lacks log sequence number %d, which this node has synced on this machine, and holds the only voter of a shard: "+
		"restore the newest directory, or accept the loss of the later writes by deleting %s", c.node.config.DataDirectory, witness.Sequence, c.bootMemory.GetPath())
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
