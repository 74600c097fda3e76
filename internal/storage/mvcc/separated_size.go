package mvcc

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A table's sizeProperty spreads the bytes of its separated values over its keys, since a few blocks of pointers can
// stand for most of the data. It is a list of samples: a length-prefixed key prefix, and as a varint the bytes since the previous one.
const (
	sizeProperty = "driftproof.separated-bytes"
	// A sample covers at most maxSampleBytes, and at most the bytes before it divided by sampleDivisor, plus one value.
	maxSampleBytes, sampleDivisor = 4 << 20, 32
)

// sizeCollector computes sizeProperty. It has no property for blocks.
type sizeCollector struct {
	samples, lastPrefix []byte
	// pendingBytes is the net size since the last sample. The volumes count deletions as positive.
	pendingBytes, pendingVolume, totalVolume int64
}

func newSizeCollector() pebble.BlockPropertyCollector { return new(sizeCollector) }

func (c *sizeCollector) AddPointKey(key pebble.InternalKey, value []byte) error {
	length := int64(getSeparatedBytes(key.UserKey))
	switch kind := key.Kind(); {
	case length == 0:
		return nil
	case kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete:
		c.pendingBytes += length
	case kind == pebble.InternalKeyKindDeleteSized && len(value) > 0: // Pebble empties the value once it has dropped the pointer.
		c.pendingBytes -= length
	default:
		return nil
	}
	c.lastPrefix = append(c.lastPrefix[:0], getPrefix(key.UserKey)...)
	c.pendingVolume += length
	if c.pendingVolume >= min(c.totalVolume/sampleDivisor, maxSampleBytes) {
		c.addSample()
	}
	return nil
}

func (c *sizeCollector) addSample() {
	if c.pendingBytes != 0 {
		c.samples = binary.AppendVarint(appendField(c.samples, c.lastPrefix), c.pendingBytes)
	}
	c.pendingBytes, c.pendingVolume, c.totalVolume = 0, 0, c.totalVolume+c.pendingVolume
}

func (c *sizeCollector) FinishTable(buffer []byte) ([]byte, error) {
	c.addSample()
	return append(buffer, c.samples...), nil
}

func (*sizeCollector) Name() string                                           { return sizeProperty }
func (*sizeCollector) AddRangeKeys(sstable.Span) error                        { return nil }
func (*sizeCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (*sizeCollector) SupportsSuffixReplacement() bool                        { return false }
func (*sizeCollector) FinishDataBlock(buffer []byte) ([]byte, error)          { return buffer, nil }
func (*sizeCollector) AddPrevDataBlockToIndexBlock()                          {}
func (*sizeCollector) FinishIndexBlock(buffer []byte) ([]byte, error)         { return buffer, nil }

// sumSeparatedBytes returns the bytes of the separated values in keys that table adds, less those that it deletes.
func sumSeparatedBytes(table pebble.SSTableInfo, keys keyRange) (totalBytes int64) {
	samples := []byte(table.Properties.UserProperties[sizeProperty])
	// Pebble prepends one byte.
	for samples = samples[min(1, len(samples)):]; len(samples) > 0; {
		prefix, rest, _ := cutField(samples)
		byteCount, length := binary.Varint(rest)
		samples = rest[length:]
		if keys.contains(prefix) {
			totalBytes += byteCount
		}
	}
	return totalBytes
}
