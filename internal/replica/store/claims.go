package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// claim is one shard's exclusive right to a span of the engine.
type claim struct {
	descriptor *wire.Descriptor
	merge      *wire.Merge
	// span is the descriptor's, or longer while a snapshot replaces a longer shard.
	span keyspace.Span
	// isReserved is set until the engine holds the snapshot that descriptor is from. A crash would bring back the older replica.
	isReserved bool
}

// claims keeps replicas on different workers from writing or clearing each other's keys.
// A claim changes only after the engine holds the change that it reflects.
type claims struct {
	mutex sync.Mutex
	// ordered is sorted by start key, and its spans do not overlap.
	ordered []*claim
	byShard map[keyspace.ShardID]*claim
	leaving leavingState
}

// findOverlapping returns the bounds in ordered of the claims that overlap span.
func (c *claims) findOverlapping(span keyspace.Span) (start, end int) {
	start, _ = slices.BinarySearchFunc(c.ordered, span.Start, func(other *claim, key keyspace.Key) int {
		return bytes.Compare(other.span.Start, key)
	})
	if start > 0 && c.ordered[start-1].span.Overlaps(span) {
		start--
	}
	for end = start; end < len(c.ordered) && c.ordered[end].span.Overlaps(span); {
		end++
	}
	return start, end
}

// put replaces the claims that added overlaps.
func (c *claims) put(added *claim) {
	if c.byShard == nil {
		c.byShard = map[keyspace.ShardID]*claim{}
	}
	start, end := c.findOverlapping(added.span)
	for _, replaced := range c.ordered[start:end] {
		delete(c.byShard, replaced.descriptor.ID())
	}
	c.ordered = slices.Replace(c.ordered, start, end, added)
	c.byShard[added.descriptor.ID()] = added
}

// update records, in one step, the new states of shards that have a claim, and those of shards that were created.
// A frozen shard's claim may have passed to its left neighbour already; it is not taken back.
func (c *claims) update(changed []*wire.ShardState, created ...*wire.ShardState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, state := range slices.Concat(changed, created) {
		if index >= len(changed) || c.byShard[state.Shard.ID()] != nil {
			c.put(&claim{descriptor: state.Shard, merge: state.Merge, span: state.Shard.Span()})
		}
	}
}

func (c *claims) release(id keyspace.ShardID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if released := c.byShard[id]; released != nil {
		delete(c.byShard, id)
		start, end := c.findOverlapping(released.span)
		c.ordered = slices.Delete(c.ordered, start, end)
	}
}

func (c *claims) get(id keyspace.ShardID) *claim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byShard[id]
}

func (c *claims) listOverlapping(span keyspace.Span) []*claim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start, end := c.findOverlapping(span)
	return slices.Clone(c.ordered[start:end])
}

// isAwaitedBy reports whether left's replica will absorb the data of frozen claim c when it applies their merge.
func (c *claim) isAwaitedBy(left *claim) bool {
	// safeguard: S2-reservation-keeps-keys
	return c.merge.IsFrozen() && left != nil && left.descriptor.ShardId == c.merge.Partner.ShardId &&
		(left.isReserved || left.descriptor.Generation <= c.merge.Partner.Generation)
}

// isAwaited reports whether a shard that was merged away must keep its data on this node for now.
// One without a claim is being absorbed, and dropAbsorbed destroys it afterwards.
func (c *claims) isAwaited(id keyspace.ShardID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	right := c.byShard[id]
	// safeguard: S2-unclaimed-replica-stays
	return right == nil || right.isAwaitedBy(c.byShard[keyspace.ShardID(right.merge.GetPartner().GetShardId())])
}

// reservation is the part of the engine that a snapshot replaces.
type reservation struct {
	span keyspace.Span
	// absorbed is the frozen right neighbour whose merge the snapshot skips over, or 0.
	absorbed keyspace.ShardID
}

// reserve checks that a snapshot of state overlaps no other live replica and, if shouldClaim, takes its span.
func (c *claims) reserve(state *wire.ShardState, shouldClaim bool) (reservation, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := state.Shard
	if err := c.leaving.checkSnapshot(descriptor); err != nil {
		return reservation{}, err
	}
	result := reservation{span: descriptor.Span()}
	start, end := c.findOverlapping(result.span)
	for _, other := range c.ordered[start:end] {
		switch id := other.descriptor.ID(); {
		case id == descriptor.ID():
		case descriptor.Supersedes(other.descriptor) && other.isAwaitedBy(c.byShard[descriptor.ID()]):
			result.absorbed = id
		default:
			return reservation{}, fmt.Errorf("shard %d overlaps this node's replica of shard %d", descriptor.ShardId, id)
		}
		if len(result.span.End) > 0 && (len(other.span.End) == 0 || bytes.Compare(other.span.End, result.span.End) > 0) {
			result.span.End = other.span.End
		}
	}
	if shouldClaim {
		c.put(&claim{descriptor: descriptor, merge: state.Merge, span: result.span, isReserved: true})
	}
	return result, nil
}

func (c *claims) count() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.ordered)
}
