package mvcc

import (
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/golang/snappy"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// A separated value is in a value file. Its version's key has its length, and Pebble's value is a pointer.
// Each replica decides for itself, so no answer may depend on which values are separated.
const (
	// minSeparatedBytes is measured in journal/decisions/value-files.md.
	minSeparatedBytes, minEagerlySeparatedBytes = minBlobValueBytes, 64
	// A segment with less than minSeparatedShare of such values would be due for cleaning as soon as it is sealed.
	minSeparatedShare = 0.67
	// compressionSampleBytes of a value show whether Pebble, which compresses blocks of that size, would store it in less space.
	compressionSampleBytes = 4 << 10
)

// valueCounters count the bytes of separated values.
type valueCounters struct {
	// unflushedBytes counts the values that got pointers since the last flush began. The Raft log keeps them until the next.
	unflushedBytes atomic.Int64
	// removedBytes were swept or purged since the last measurement of the live bytes.
	removedBytes atomic.Int64
}

// GetValueFiles returns the store for raftlog.Options.ValueFiles.
func (e *Engine) GetValueFiles() *valuefile.Store { return e.valueFiles }

// separateValue returns what Pebble stores for version, and the length of its value if that is a pointer.
func (b *Batch) separateValue(version Version, location valuefile.Location) (stored []byte, separatedBytes uint32) {
	if !b.isWorthSeparating(version.Value, location) || location.Segment == nil {
		return version.Value, 0
	}
	pointer, isLinked := b.fileReferences.MakePointer(location, version.Value)
	if !isLinked {
		return version.Value, 0
	}
	b.separatedBytes += uint64(pointer.Length)
	b.scratch = pointer.AppendTo(b.scratch[:0])
	return b.scratch, pointer.Length
}

// isWorthSeparating ignores the share of large values in a recovered segment, so that a replay takes no more space than the first application did.
func (b *Batch) isWorthSeparating(value []byte, location valuefile.Location) bool {
	if b.engine.options.SeparatesEagerly {
		return len(value) >= minEagerlySeparatedBytes && !b.isCompressible(value)
	}
	return len(value) >= minSeparatedBytes && !b.isCompressible(value) &&
		(location.IsRecovered() || b.engine.valueFiles.CountCandidate(len(value)) >= minSeparatedShare)
}

// isCompressible reports whether the start of value shrinks by a third, which outweighs the larger share of garbage in Pebble's files.
func (b *Batch) isCompressible(value []byte) bool {
	sample := value[:min(len(value), compressionSampleBytes)]
	if looksRandom(sample) {
		return false
	}
	b.scratch = snappy.Encode(b.scratch[:cap(b.scratch)], sample)
	return 3*len(b.scratch) < 2*len(sample)
}

// looksRandom reports whether 64 evenly spaced bytes of data are about as diverse as random ones. Those have 57 distinct
// values on average, base64 has 41, and text has about 25.
func looksRandom(data []byte) bool {
	const sampleCount, minDistinctCount = 64, 50
	var seen [256 / 64]uint64
	for index := range sampleCount {
		value := data[index*len(data)/sampleCount]
		seen[value/64] |= 1 << (value % 64)
	}
	distinctCount := 0
	for _, word := range seen {
		distinctCount += bits.OnesCount64(word)
	}
	return distinctCount >= minDistinctCount
}

// getValueLength returns the length of the current version's value without fetching it.
func getValueLength(iterator *pebble.Iterator) int {
	if length := getSeparatedBytes(iterator.Key()); length > 0 {
		return int(length)
	}
	value := iterator.LazyValue()
	return value.Len()
}

// readSeparated returns a separated value in a new buffer.
func (r *Reader) readSeparated(pointer valuefile.Pointer) ([]byte, error) {
	defer r.admitValue(int(pointer.Length))()
	return r.engine.valueFiles.Read(pointer)
}
