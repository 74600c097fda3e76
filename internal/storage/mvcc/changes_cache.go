package mvcc

// A scan of changes returns the checksum of all keys that its range shows, which proves the history to its consumer.
// To avoid visiting the unchanged keys, the engine remembers the checksums that scans have computed, for segments of
// the keys. The checksum at another timestamp differs only by the keys that were written between the two.
//
// The cache is in memory, so a disk that is rolled back, which needs a restart, cannot contradict it.

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

const (
	// A new segment takes about segmentSteps to visit. It is visited again once its changes have doubled that.
	segmentSteps = maxScanSteps / 2
	// segmentOverheadBytes is the memory of a segment without its bounds.
	segmentOverheadBytes = 128
)

// checksumSegment is the checksum of a range of versions within one tenant.
type checksumSegment struct {
	keyRange
	at       hlc.Timestamp
	checksum uint64
	// stepCount counts the versions visited when the checksum was last computed from all keys, and the changed keys since.
	stepCount int
	// endsSpan is set if the scan's span ended here, as the next scan's probably will. Such a segment is not extended.
	endsSpan bool
	// sequence is the cache's when it added the segment.
	sequence uint64
}

func (s checksumSegment) measure() int64 {
	return int64(len(s.start) + len(s.end) + segmentOverheadBytes)
}

// checksumCache holds disjoint segments in key order. It is safe for concurrent use.
type checksumCache struct {
	// sequence rises, under mutex, with each change. A Reader loads it before it opens its view, which therefore has every
	// write that a segment with at most that sequence reflects.
	sequence atomic.Uint64

	mutex     sync.Mutex
	segments  []checksumSegment
	byteCount int64
	// removedAt is the sequence after the last removal of data. Older Readers add nothing.
	removedAt uint64
}

// findStart returns the index of the first segment that starts at or above key.
func (c *checksumCache) findStart(key []byte) int {
	index, _ := slices.BinarySearchFunc(c.segments, key, func(s checksumSegment, key []byte) int { return bytes.Compare(s.start, key) })
	return index
}

// findSegment returns the segment that starts with keys and lies within them. Without one, it returns only a range:
// the keys up to the start of the next segment.
func (c *checksumCache) findSegment(keys keyRange) (segment checksumSegment, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch index := c.findStart(keys.start); {
	case index == len(c.segments) || bytes.Compare(c.segments[index].end, keys.end) > 0:
	case bytes.Equal(c.segments[index].start, keys.start):
		return c.segments[index], true
	default:
		keys.end = c.segments[index].start
	}
	return checksumSegment{keyRange: keys}, false
}

// replaceRange replaces all segments that overlap keys, and returns the index of the first replacement.
func (c *checksumCache) replaceRange(keys keyRange, replacements ...checksumSegment) int {
	first, end := c.findStart(keys.start), c.findStart(keys.end)
	if first > 0 && bytes.Compare(c.segments[first-1].end, keys.start) > 0 {
		first--
	}
	for _, segment := range c.segments[first:end] {
		c.byteCount -= segment.measure()
	}
	for _, segment := range replacements {
		c.byteCount += segment.measure()
	}
	c.segments = slices.Replace(c.segments, first, end, replacements...)
	return first
}

// removeRange follows the removal or replacement of the versions in keys.
func (c *checksumCache) removeRange(keys keyRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceRange(keys)
	c.removedAt = c.sequence.Add(1)
}

// addSegments joins short segments, such as the pages of one scan. Above maxBytes it evicts those that save the fewest steps.
func (c *checksumCache) addSegments(segments []checksumSegment, readerSequence uint64, maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if readerSequence < c.removedAt {
		return
	}
	sequence := c.sequence.Add(1)
	for _, segment := range segments {
		segment.sequence = sequence
		if index := c.replaceRange(segment.keyRange, segment); index > 0 {
			if previous := c.segments[index-1]; bytes.Equal(previous.end, segment.start) && previous.at == segment.at &&
				!previous.endsSpan && previous.stepCount+segment.stepCount <= segmentSteps {
				segment.start, segment.checksum, segment.stepCount = previous.start, previous.checksum+segment.checksum, previous.stepCount+segment.stepCount
				c.replaceRange(segment.keyRange, segment)
			}
		}
	}
	for c.byteCount > maxBytes {
		c.replaceRange(slices.MinFunc(c.segments, func(a, b checksumSegment) int { return cmp.Compare(a.stepCount, b.stepCount) }).keyRange)
	}
}

// CacheChecksums lets later scans reuse checksums, which one ScanPage of r has computed. The caller must have
// established since then that the page was exact, and that no write at or below its timestamps can follow.
func (r *Reader) CacheChecksums(checksums *ScanChecksums) {
	r.engine.checksums.addSegments(checksums.segments, r.checksumSequence, r.engine.options.MemoryBytes/256)
}
