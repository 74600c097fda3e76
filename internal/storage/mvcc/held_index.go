package mvcc

// A shard's held index names each key of which a sweep has kept a version for a hold, under that hold's timestamp.
// The end of a hold queues a rescan record over its part of the index, so it costs in proportion to the versions
// that it has kept (G6). A version that another hold still sees moves to that one's part.
//
// The index belongs to one shard, as the garbage index does. The rescan after a split or merge builds the new owner's.
// It only finds garbage: whether a version is removed depends on the holds and the stored versions alone.

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// heldPrefixOffset is where the version prefix starts in a key of the held index.
const heldPrefixOffset = 1 + 8 + 8

func makeHeldKey(shard keyspace.ShardID, timestamp hlc.Timestamp, prefix []byte) []byte {
	return append(makeMetadataKey(tagHeld, uint64(shard), uint64(timestamp))[:heldPrefixOffset], prefix...)
}

// validateHeldKey checks a key of the held index that comes from another node.
func validateHeldKey(key []byte) error {
	if len(key) <= heldPrefixOffset || key[heldPrefixOffset] != tagVersion || !isValidPrefix(key[heldPrefixOffset:]) {
		return fmt.Errorf("held index key %.64q is malformed", key)
	}
	return nil
}

// isNeverHeld takes the key of a version. The safe point lists all holds, so a version for each would take quadratic space.
func isNeverHeld(key []byte) bool {
	if keyspace.Key(key[1:]).Tenant() != keyspace.CatalogTenant {
		return false
	}
	userKey := string(appendUserKey(nil, getPrefix(key)))
	return userKey == keyspace.SafePointKey || userKey == keyspace.RetentionSamplesKey
}

// deleteUnlessHeld deletes the entry with key, whose successor has the timestamp newer, unless a hold sees it (G3).
func (s *Sweep) deleteUnlessHeld(key []byte, valueBytes int, newer hlc.Timestamp) (isHeld bool, err error) {
	if held := s.findHold(key, newer); held != 0 {
		// safeguard: G6-release-removes-versions
		return true, s.deletions.getOpenBatch(s.engine.db).Set(makeHeldKey(s.shard, held, getPrefix(key)), nil, nil)
	}
	return false, s.deleteKey(key, valueBytes)
}

// findHold returns the highest timestamp of a hold that sees the entry with key, whose successor has the timestamp newer, or 0.
func (s *Sweep) findHold(key []byte, newer hlc.Timestamp) hlc.Timestamp {
	if len(s.holds) > 0 && key[0] == tagVersion {
		// safeguard: G3-safe-point-not-held
		if held := s.holds.findHighestBelow(keyspace.Key(key[1:]).Tenant(), newer); held >= decodeTimestamp(key) && !isNeverHeld(key) {
			return held
		}
	}
	return 0
}

// versionWalk passes the entries of one key that are older than one at or below the watermark, newest first.
type versionWalk struct {
	// newer is the timestamp of the entry that was passed last.
	newer hlc.Timestamp
	// hasHeld is set once an entry has been kept.
	hasHeld bool
}

// sweepEntry is deleteUnlessHeld for the current entry, which is the next of walk. It fetches no value.
func (s *Sweep) sweepEntry(iterator *pebble.Iterator, walk *versionWalk) error {
	value := iterator.LazyValue()
	isHeld, err := s.deleteUnlessHeld(iterator.Key(), value.Len(), walk.newer)
	walk.newer, walk.hasHeld = decodeTimestamp(iterator.Key()), walk.hasHeld || isHeld
	return err
}

// rescanHeldKeys is rescanRange for the keys that a range of the held index names. It consumes their index entries.
func (s *Sweep) rescanHeldKeys(iterator *pebble.Iterator, keys keyRange, appliedTimestamp hlc.Timestamp) (resumeKey []byte, err error) {
	var seekKeys [][]byte
	iterator.SetBounds(keys.start, keys.end)
	for entryCount, isValid := 0, iterator.First(); isValid; entryCount++ {
		s.pace()
		if !s.hasCapacity(entryCount) {
			resumeKey = bytes.Clone(iterator.Key())
			break
		}
		prefix := iterator.Key()[heldPrefixOffset:]
		// Holds with the same timestamp share their entries.
		if tenant, timestamp := keyspace.Key(prefix[1:]).Tenant(), hlc.Timestamp(decodeMetadataField(iterator.Key(), 1)); s.holds.Covers(tenant, timestamp) {
			isValid = iterator.SeekGE(makeHeldKey(s.shard, timestamp, makeSpanRange(tagVersion, keyspace.TenantSpan(tenant)).end))
			continue
		}
		seekKeys = append(seekKeys, appendSeekSuffix(bytes.Clone(prefix), appliedTimestamp))
		if err := s.consumeIndexEntry(iterator); err != nil {
			return nil, err
		}
		isValid = iterator.Next()
	}
	if err := iterator.Error(); err != nil {
		return nil, err
	}
	iterator.SetBounds(nil, nil)
	owned := makeSpanRange(tagVersion, s.span)
	for _, seekKey := range seekKeys {
		s.pace()
		if owned.contains(seekKey) && iterator.SeekPrefixGE(seekKey) {
			err = s.deleteRemainingEntries(iterator)
		} else {
			err = iterator.Error()
		}
		if err != nil {
			return nil, err
		}
	}
	return resumeKey, nil
}
