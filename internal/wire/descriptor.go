// Package wire holds the messages that nodes and the Go client exchange, and that nodes store.
package wire

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// ID returns the shard's ID.
func (d *Descriptor) ID() keyspace.ShardID { return keyspace.ShardID(d.ShardId) }

// Span returns the keys that the shard holds.
func (d *Descriptor) Span() keyspace.Span { return keyspace.Span{Start: d.StartKey, End: d.EndKey} }

// FindByNode returns the replica on node, or nil.
func (d *Descriptor) FindByNode(node keyspace.NodeID) *Replica {
	for _, replica := range d.GetReplicas() {
		if replica.Node() == node {
			return replica
		}
	}
	return nil
}

// FindByID returns the replica with the given ID, or nil.
func (d *Descriptor) FindByID(id keyspace.ReplicaID) *Replica {
	for _, replica := range d.GetReplicas() {
		if replica.ID() == id {
			return replica
		}
	}
	return nil
}

// FindByRole returns the first replica with role, or nil.
func (d *Descriptor) FindByRole(role Role) *Replica {
	for _, replica := range d.GetReplicas() {
		if replica.Role == role {
			return replica
		}
	}
	return nil
}

// IsJoint reports whether the shard is in a joint configuration.
func (d *Descriptor) IsJoint() bool {
	return d.FindByRole(Role_ROLE_INCOMING) != nil || d.FindByRole(Role_ROLE_OUTGOING) != nil
}

// HasRemoved reports whether id was once a member of the shard and no longer is. That is permanent.
func (d *Descriptor) HasRemoved(id keyspace.ReplicaID) bool {
	return uint64(id) < d.GetNextReplicaId() && d.FindByID(id) == nil
}

// ID returns the replica's Raft ID, or 0 for a nil replica.
func (r *Replica) ID() keyspace.ReplicaID { return keyspace.ReplicaID(r.GetReplicaId()) }

// Node returns the node that hosts the replica, or 0 for a nil replica.
func (r *Replica) Node() keyspace.NodeID { return keyspace.NodeID(r.GetNodeId()) }

// IsVoter reports whether the replica votes in either half of its configuration.
func (r *Replica) IsVoter() bool {
	return r != nil && r.Role != Role_ROLE_LEARNER && r.Role != Role_ROLE_DEPARTING
}

// IsLastingVoter reports whether the replica still votes after a joint configuration ends.
func (r *Replica) IsLastingVoter() bool { return r.IsVoter() && r.Role != Role_ROLE_OUTGOING }

// IsStable reports whether no membership change is in progress.
func (d *Descriptor) IsStable() bool {
	return !slices.ContainsFunc(d.Replicas, func(member *Replica) bool { return member.Role != Role_ROLE_VOTER })
}

// HasQuorum reports whether the replicas that satisfy predicate are a majority
// of the voters, in both halves of a joint configuration.
func (d *Descriptor) HasQuorum(predicate func(*Replica) bool) bool {
	var incomingMargin, outgoingMargin int
	for _, replica := range d.Replicas {
		if !replica.IsVoter() {
			continue
		}
		vote := -1
		if predicate(replica) {
			vote = 1
		}
		if replica.Role != Role_ROLE_OUTGOING {
			incomingMargin += vote
		}
		if replica.Role != Role_ROLE_INCOMING {
			outgoingMargin += vote
		}
	}
	return incomingMargin > 0 && outgoingMargin > 0
}

// Compare orders logs that end with e and other as an election does. Either may be nil.
func (e *EntryID) Compare(other *EntryID) int {
	return cmp.Or(cmp.Compare(e.GetTerm(), other.GetTerm()), cmp.Compare(e.GetIndex(), other.GetIndex()))
}

// Supersedes reports whether d proves that other's shard was merged away. A shard's start key
// never changes, and a key's descriptors have rising generations.
func (d *Descriptor) Supersedes(other *Descriptor) bool {
	start := other.Span().Start
	return d.ShardId != other.ShardId && d.Generation > other.Generation && d.Span().Contains(start.Tenant(), start.UserKey())
}

// IsFrozen reports whether the shard is the right side of a merge.
func (m *Merge) IsFrozen() bool { return m != nil && m.Phase != MergePhase_MERGE_PHASE_LOCKED }

// GrowsByTwo reports whether the shard's next voters must be added together (S13). An even number tolerates
// fewer failures than the odd one before it: two voters fail with either node, and four with one of three zones.
func (d *Descriptor) GrowsByTwo() bool {
	voterCount := len(d.Replicas) - len(d.ListLearners())
	return voterCount == 1 || (voterCount == 3 && d.ID() == keyspace.CatalogShard)
}

// ListLearners returns the learners, oldest first. Only a shard that GrowsByTwo can have two.
func (d *Descriptor) ListLearners() (learners []*Replica) {
	for _, replica := range d.Replicas {
		if replica.Role == Role_ROLE_LEARNER {
			learners = append(learners, replica)
		}
	}
	return learners
}

// FindNewestLearner returns the last of ListLearners, or nil.
func (d *Descriptor) FindNewestLearner() *Replica {
	for _, replica := range slices.Backward(d.Replicas) {
		if replica.Role == Role_ROLE_LEARNER {
			return replica
		}
	}
	return nil
}

// AwaitsSecondLearner reports whether the shard has the first of two learners that become voters together.
func (d *Descriptor) AwaitsSecondLearner() bool {
	learners := d.ListLearners()
	return len(learners) == 1 && learners[0].ReplacesNodeId == 0 && d.GrowsByTwo()
}
