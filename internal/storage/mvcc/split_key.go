package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// tenantBoundaryShare is how far from the middle, as a share of the span's size, a tenant boundary is preferred.
const tenantBoundaryShare = 0.15

// keptSplitKeyBytes is the length to which a split key is cut, if that still separates its neighbours. Routes and cursors list it.
const keptSplitKeyBytes = 64

// FindSplitKey returns a key near the middle of span by size, with stored keys on both sides of it,
// or nil if span has fewer than two keys. It reads span's keys twice, and none of its large values.
func (i spanInspector) FindSplitKey(span keyspace.Span) (splitKey keyspace.Key, err error) {
	if span.IsEmpty() {
		return nil, nil
	}
	err = i.database.withIterator(makeSpanRange(tagVersion, span).makeIteratorOptions(), func(iterator *pebble.Iterator) error {
		totalBytes := i.visitBoundaries(iterator, func(_, _ []byte, _ int) {})
		if err := iterator.Error(); err != nil {
			return err
		}
		lowestCost := 1.0
		var candidate keyspace.Key
		var previousKey []byte
		i.visitBoundaries(iterator, func(previous, prefix []byte, precedingBytes int) {
			share := float64(precedingBytes) / float64(totalBytes)
			cost := max(share-0.5, 0.5-share)
			isTenantBoundary := !bytes.Equal(previous[:userKeyOffset], prefix[:userKeyOffset])
			if !isTenantBoundary {
				cost += tenantBoundaryShare
			}
			if cost >= lowestCost {
				return
			}
			candidate = append(candidate[:0], prefix[1:userKeyOffset]...)
			if !isTenantBoundary {
				// safeguard: A2-size-split
				candidate = keyspace.Key(appendUserKey(candidate, prefix)).AlignToGroup()
				if previousKey = appendUserKey(previousKey[:0], previous); bytes.HasPrefix(previousKey, candidate.UserKey()) {
					return // Both keys are in one group (A2).
				}
				candidate = candidate[:min(len(candidate), keyspace.PrefixBytes+max(keptSplitKeyBytes, countCommonBytes(previousKey, candidate.UserKey())+1))]
			}
			lowestCost, splitKey = cost, append(splitKey[:0], candidate...)
		})
		return iterator.Error()
	})
	return splitKey, err
}

// countCommonBytes returns the length of the longest common prefix of a and b.
func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// visitBoundaries calls visit between each two adjacent prefixes, and returns the size of all entries.
func (i spanInspector) visitBoundaries(iterator *pebble.Iterator, visit func(previous, prefix []byte, precedingBytes int)) (totalBytes int) {
	var previous []byte
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		i.database.options.Pace(0)
		key := iterator.Key()
		if prefix := getPrefix(key); !bytes.Equal(prefix, previous) {
			if previous != nil {
				visit(previous, prefix, totalBytes)
			}
			previous = append(previous[:0], prefix...)
		}
		totalBytes += len(key) + getValueLength(iterator)
	}
	return totalBytes
}
