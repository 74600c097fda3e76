package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Refusals remembers the actions that one shard has refused within StepTimeout, under its present leader and descriptor.
type Refusals struct {
	// successors is in the order of the refusals.
	successors []refusedSuccessor
	// message describes the last of a series of refusals from firstAt to lastAt.
	message         string
	firstAt, lastAt time.Time
}

type refusedSuccessor struct {
	node      keyspace.NodeID
	refusedAt time.Time
}

// Record takes an action that has failed with err, and reports whether the planner now has another choice to try.
func (r *Refusals) Record(refused Action, err error, now time.Time) (hasNewChoice bool) {
	if !refused.IsOptional {
		if now.Sub(r.lastAt) >= StepTimeout {
			r.firstAt = now
		}
		r.message, r.lastAt = fmt.Sprintf("shard %d keeps refusing a change of its leader or its replicas: %v", refused.Descriptor.ShardId, err), now
	}
	if refused.Operation != wire.Operation_OPERATION_TRANSFER_LEADER {
		return false
	}
	hasNewChoice = !refused.IsOptional && !slices.Contains(r.ListSuccessors(now), refused.Add)
	r.successors = slices.DeleteFunc(r.successors, func(other refusedSuccessor) bool { return other.node == refused.Add })
	r.successors = append(r.successors, refusedSuccessor{node: refused.Add, refusedAt: now})
	return hasNewChoice
}

// ListSuccessors returns the nodes to which a transfer has failed, the latest last.
func (r *Refusals) ListSuccessors(now time.Time) []keyspace.NodeID {
	return r.ListSuccessorsWithin(StepTimeout, now)
}

// ListSuccessorsWithin is ListSuccessors for the failures of the last period.
func (r *Refusals) ListSuccessorsWithin(period time.Duration, now time.Time) (nodes []keyspace.NodeID) {
	for _, successor := range r.successors {
		if now.Sub(successor.refusedAt) < period {
			nodes = append(nodes, successor.node)
		}
	}
	return nodes
}

// Describe returns the last refusal once necessary actions have kept failing for StepTimeout, or "".
func (r *Refusals) Describe(now time.Time) string {
	if r.lastAt.Sub(r.firstAt) < StepTimeout || now.Sub(r.lastAt) >= StepTimeout {
		return ""
	}
	return r.message
}
