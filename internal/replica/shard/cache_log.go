package shard

import (
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// journal/decisions/newest-version-cache.md measures these.
const (
	// A segment is evicted within one cycle of a worker, so it is small. A small cache still has minSegmentCount of them.
	maxSegmentBytes, minSegmentCount = 256 << 10, 16
	// entryOverheadBytes approximates an entry's memory beyond its key and value.
	entryOverheadBytes = 96
	// The credits of an entry are multiples of the mean size of the entries.
	initialCredit, useCredit, maxCredit = 1, 2, 4
	// An eviction copies no further entry once only 1/minFreedDivisor of its segment is left, which bounds the copies for each stored byte.
	minFreedDivisor = 4
)

// cacheEntry describes a key, and the value that it shows from timestamp up to the applied timestamp.
type cacheEntry struct {
	// owner is 0 once the entry is removed or replaced.
	owner cacheOwner
	// reservation is 0 if the entry has a version.
	reservation cacheReservation
	keyHash     uint64
	tenant      keyspace.TenantID
	timestamp   hlc.Timestamp
	// The key is at offset in the data of the entry's segment, and the value follows it.
	offset, keyBytes, valueBytes int32
	credit                       int32
	isDeleted                    bool
	// hasExpiry is set if the stored value ends with the version's expiry.
	hasExpiry bool
}

func (e *cacheEntry) countBytes() int32 { return entryOverheadBytes + e.keyBytes + e.valueBytes }

type cacheSegment struct {
	entries []cacheEntry
	data    []byte
}

func (s *cacheSegment) getData(entry *cacheEntry) (key, value []byte) {
	data := s.data[entry.offset:][:entry.keyBytes+entry.valueBytes]
	return data[:entry.keyBytes], data[entry.keyBytes:]
}

// cachePosition locates an entry. Segment numbers may wrap around.
type cachePosition struct{ segmentNumber, entryIndex uint32 }

// cacheLog stores one entry for each key hash, in a queue of segments. It is most of a node's live heap, and has
// no pointer for each entry: requests wait for a core while the garbage collector follows those.
//
// An eviction takes the oldest segment, charges each entry its size, and appends those again that have credit left.
// Each use adds credit. Large entries thus leave first, since a miss costs about the same for any value.
type cacheLog struct {
	capacityBytes int64
	segmentBytes  int
	// byteCount is the memory of segments. liveBytes <= byteCount is that of the entries in positions.
	byteCount, liveBytes int64
	positions            map[uint64]cachePosition
	// segments[i] has the number firstNumber+i. spare is the last evicted one, emptied.
	segments    []cacheSegment
	firstNumber uint32
	spare       cacheSegment
}

func makeCacheLog(capacityBytes int64) cacheLog {
	capacityBytes = max(capacityBytes, 0)
	return cacheLog{capacityBytes: capacityBytes, segmentBytes: int(min(capacityBytes/minSegmentCount, maxSegmentBytes)), positions: map[uint64]cachePosition{}}
}

// findEntry returns nil, or an entry and its data, which are valid until the next change of the log.
func (l *cacheLog) findEntry(keyHash uint64) (entry *cacheEntry, key, value []byte) {
	position, isFound := l.positions[keyHash]
	if !isFound {
		return nil, nil, nil
	}
	segment := &l.segments[position.segmentNumber-l.firstNumber]
	entry = &segment.entries[position.entryIndex]
	key, value = segment.getData(entry)
	return entry, key, value
}

func (l *cacheLog) computeMeanBytes() int32 {
	return int32(l.liveBytes / int64(max(len(l.positions), 1)))
}

// recordUse takes a result of findEntry.
func (l *cacheLog) recordUse(entry *cacheEntry) {
	meanBytes := l.computeMeanBytes()
	entry.credit = min(entry.credit+useCredit*meanBytes, maxCredit*meanBytes)
}

// storeEntry copies key and value. previous is the result of findEntry for entry.keyHash, and passes on its credit.
func (l *cacheLog) storeEntry(previous *cacheEntry, entry cacheEntry, key, value []byte) {
	entry.keyBytes, entry.valueBytes, entry.credit = int32(len(key)), int32(len(value)), initialCredit*l.computeMeanBytes()
	if previous != nil {
		entry.credit, previous.owner = previous.credit, 0
		l.liveBytes -= int64(previous.countBytes())
	}
	l.liveBytes += int64(entry.countBytes())
	l.appendEntry(entry, key, value)
}

// removeEntry takes an entry that is in positions.
func (l *cacheLog) removeEntry(entry *cacheEntry) {
	delete(l.positions, entry.keyHash)
	l.liveBytes -= int64(entry.countBytes())
	entry.owner = 0
}

func (l *cacheLog) appendEntry(entry cacheEntry, key, value []byte) {
	segment := l.openSegment(len(key) + len(value))
	l.positions[entry.keyHash] = cachePosition{l.firstNumber + uint32(len(l.segments)-1), uint32(len(segment.entries))}
	entry.offset = int32(len(segment.data))
	segment.entries, segment.data = append(segment.entries, entry), append(append(segment.data, key...), value...)
	l.byteCount += entryOverheadBytes
}

// openSegment returns the last segment, with space for an entry of dataBytes.
func (l *cacheLog) openSegment(dataBytes int) *cacheSegment {
	if len(l.segments) > 0 {
		if last := &l.segments[len(l.segments)-1]; len(last.data)+dataBytes <= cap(last.data) && len(last.entries)*entryOverheadBytes < l.segmentBytes {
			return last
		}
	}
	if segmentBytes := max(l.segmentBytes, dataBytes); cap(l.spare.data) != segmentBytes {
		l.spare.data = make([]byte, 0, segmentBytes)
	}
	l.byteCount += int64(cap(l.spare.data))
	l.segments, l.spare = append(l.segments, l.spare), cacheSegment{}
	return &l.segments[len(l.segments)-1]
}

// evictEntries returns once the log is within its capacity.
func (l *cacheLog) evictEntries() {
	for l.byteCount > l.capacityBytes {
		oldest := l.segments[0]
		l.segments[0] = cacheSegment{}
		l.segments, l.firstNumber = l.segments[1:], l.firstNumber+1
		oldestBytes := int32(cap(oldest.data) + len(oldest.entries)*entryOverheadBytes)
		l.byteCount -= int64(oldestBytes)
		copyableBytes := oldestBytes - oldestBytes/minFreedDivisor
		for index := range oldest.entries {
			entry := &oldest.entries[index]
			switch entry.credit -= entry.countBytes(); {
			case entry.owner == 0:
			case entry.credit <= 0 || copyableBytes <= 0:
				l.removeEntry(entry)
			default:
				copyableBytes -= entry.countBytes()
				key, value := oldest.getData(entry)
				l.appendEntry(*entry, key, value)
			}
		}
		l.spare = cacheSegment{data: oldest.data[:0]}
		// A much longer array than the last segment needed would not be counted.
		if cap(oldest.entries) <= 2*len(oldest.entries) {
			l.spare.entries = oldest.entries[:0]
		}
	}
}
