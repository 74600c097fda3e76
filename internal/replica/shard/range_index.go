package shard

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/driftproof/driftproof/internal/wire"
)

// rangeIndex finds the values whose key ranges overlap a given one. It is a treap, in which each node knows the highest end below it. The zero value is empty.
type rangeIndex[T any] struct {
	root         *rangeNode[T]
	lastSequence uint64
}

// rangeBound is a position in the keys of all tenants.
type rangeBound struct {
	tenant uint64
	key    []byte
	// isTenantEnd is above all keys of tenant.
	isTenantEnd bool
}

func (b rangeBound) compare(other rangeBound) int {
	switch {
	case b.tenant != other.tenant:
		return cmp.Compare(b.tenant, other.tenant)
	case b.isTenantEnd == other.isTenantEnd:
		return bytes.Compare(b.key, other.key)
	case b.isTenantEnd:
		return 1
	}
	return -1
}

// indexedRange excludes its end, unless that equals its start.
type indexedRange struct{ start, end rangeBound }

func makeIndexedRange(tenant uint64, keys *wire.KeyRange) indexedRange {
	return indexedRange{rangeBound{tenant: tenant, key: keys.Start}, rangeBound{tenant, keys.End, len(keys.End) == 0}}
}

func makeIndexedKey(tenant uint64, key []byte) indexedRange {
	return indexedRange{rangeBound{tenant: tenant, key: key}, rangeBound{tenant: tenant, key: key}}
}

func (r indexedRange) overlaps(other indexedRange) bool {
	return r.start.compare(other.start) == 0 || (r.start.compare(other.end) < 0 && other.start.compare(r.end) < 0)
}

type rangeNode[T any] struct {
	indexedRange
	value T
	// The nodes are in the order of start, and then of sequence.
	sequence    uint64
	maxEnd      rangeBound
	left, right *rangeNode[T]
}

// getPriority mixes the bits of the sequence, which keeps the tree shallow without randomness.
func (n *rangeNode[T]) getPriority() uint64 {
	mixed := n.sequence * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0x9e3779b97f4a7c15
}

func (n *rangeNode[T]) precedes(other *rangeNode[T]) bool {
	return cmp.Or(n.start.compare(other.start), cmp.Compare(n.sequence, other.sequence)) < 0
}

func (n *rangeNode[T]) setChildren(left, right *rangeNode[T]) *rangeNode[T] {
	n.left, n.right, n.maxEnd = left, right, n.end
	for _, child := range [...]*rangeNode[T]{left, right} {
		if child != nil && child.maxEnd.compare(n.maxEnd) > 0 {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

// splitAt returns the nodes below and above pivot, which neither part contains.
func (n *rangeNode[T]) splitAt(pivot *rangeNode[T]) (lower, higher *rangeNode[T]) {
	switch {
	case n == nil:
		return nil, nil
	case n == pivot:
		return n.left, n.right
	case n.precedes(pivot):
		lower, higher = n.right.splitAt(pivot)
		return n.setChildren(n.left, lower), higher
	}
	lower, higher = n.left.splitAt(pivot)
	return lower, n.setChildren(higher, n.right)
}

func joinNodes[T any](lower, higher *rangeNode[T]) *rangeNode[T] {
	switch {
	case lower == nil || higher == nil:
		return cmp.Or(lower, higher)
	case lower.getPriority() > higher.getPriority():
		return lower.setChildren(lower.left, joinNodes(lower.right, higher))
	}
	return higher.setChildren(joinNodes(lower, higher.left), higher.right)
}

// add returns the node for remove. The index keeps the keys of keys.
func (x *rangeIndex[T]) add(keys indexedRange, value T) *rangeNode[T] {
	x.lastSequence++
	added := &rangeNode[T]{indexedRange: keys, value: value, sequence: x.lastSequence, maxEnd: keys.end}
	lower, higher := x.root.splitAt(added)
	x.root = joinNodes(joinNodes(lower, added), higher)
	return added
}

func (x *rangeIndex[T]) remove(nodes []*rangeNode[T]) {
	for _, removed := range nodes {
		x.root = joinNodes(x.root.splitAt(removed))
	}
}

// visitOverlapping yields the values in descending order of start, and the latest first among equal starts.
func (x *rangeIndex[T]) visitOverlapping(keys indexedRange) iter.Seq[T] {
	return func(yield func(T) bool) { x.root.visitOverlapping(keys, yield) }
}

func (n *rangeNode[T]) visitOverlapping(keys indexedRange, yield func(T) bool) (continues bool) {
	if n == nil || n.maxEnd.compare(keys.start) < 0 {
		return true
	}
	if n.start.compare(keys.end) <= 0 && (!n.right.visitOverlapping(keys, yield) || (n.overlaps(keys) && !yield(n.value))) {
		return false
	}
	return n.left.visitOverlapping(keys, yield)
}
