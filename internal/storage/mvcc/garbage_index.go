package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// A shard's garbage index is a queue of the writes that no sweep has examined, numbered in apply
// order. One Pebble key holds a record of consecutive writes:
//
//	key    'g' shard, sequence number of the first write
//	value  highest timestamp, then for each write its length-prefixed seek key and predecessor
//
// A batch has few writes of each shard, so it extends the last record while that is small. The flush drops the
// shorter forms, and compactions and sweeps handle one key for several writes.
//
// A rescan record replaces the writes that a split or merge left in another shard's queue, or covers the held index
// of a hold that has ended. It counts as one write:
//
//	value  highest timestamp, rescanMarker, length-prefixed start and end of the stored keys still to visit
const (
	rescanMarker      = 0
	recordHeaderBytes = 8
	// maxRecordBytes ends a record, so that a large batch is swept in several steps.
	maxRecordBytes = 8 << 10
	// maxOpenRecordBytes bounds a record that batches extend. Each of them copies all of it into the memtable.
	maxOpenRecordBytes = 512
)

// garbageIndex holds the bounds of one shard's queue, so that a sweep never iterates over the
// Pebble tombstones of consumed records. head <= tail <= reserved.
type garbageIndex struct {
	// The committed records that remain are those in [head, tail).
	head, tail atomic.Uint64
	// reserved also counts the writes of a batch that is being committed.
	reserved atomic.Uint64

	// lastRecord is the value of the record at lastSequence if isOpen is set. Both belong to the shard's writer.
	lastRecord   []byte
	lastSequence uint64

	mutex sync.Mutex
	// isOpen permits the next batch to extend the last record. isExtending is set until that batch is committed.
	isOpen, isExtending bool
}

// closeRecords returns the end of the records that no batch will change.
func (i *garbageIndex) closeRecords() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isOpen = false
	// safeguard: G6-sweep-skips-open-record
	if i.isExtending {
		return i.lastSequence
	}
	return i.tail.Load()
}

// extendLastRecord appends the writes of record to lastRecord, if that is open and has space for them.
func (i *garbageIndex) extendLastRecord(record []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	fits := i.isOpen && record[recordHeaderBytes] != rescanMarker && len(i.lastRecord)+len(record)-recordHeaderBytes <= maxOpenRecordBytes
	if i.isOpen = false; fits {
		i.lastRecord, i.isExtending = append(i.lastRecord, record[recordHeaderBytes:]...), true
		raiseHighest(i.lastRecord, binary.BigEndian.Uint64(record))
	}
	return fits
}

// publishRecord offers a committed record, which has the writes [sequence, tail), to sweeps and to the next batch.
func (i *garbageIndex) publishRecord(record []byte, sequence, tail uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.tail.Store(tail)
	i.isOpen, i.isExtending = record[recordHeaderBytes] != rescanMarker && len(record) < maxOpenRecordBytes, false
	if i.isOpen {
		i.lastRecord, i.lastSequence = append(i.lastRecord[:0], record...), sequence
	}
}

func raiseHighest(record []byte, timestamp uint64) {
	binary.BigEndian.PutUint64(record, max(binary.BigEndian.Uint64(record), timestamp))
}

// garbageIndexes maps shards to their queues. Replacing a shard's data replaces its garbageIndex,
// which invalidates the sweeps planned before (G4).
type garbageIndexes struct {
	mutex   sync.Mutex
	byShard map[keyspace.ShardID]*garbageIndex
}

func (g *garbageIndexes) getOrCreate(shard keyspace.ShardID) *garbageIndex {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := g.byShard[shard]
	if index == nil {
		if g.byShard == nil {
			g.byShard = map[keyspace.ShardID]*garbageIndex{}
		}
		index = new(garbageIndex)
		g.byShard[shard] = index
	}
	return index
}

// find returns nil if shard has no queue.
func (g *garbageIndexes) find(shard keyspace.ShardID) *garbageIndex {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.byShard[shard]
}

func (g *garbageIndexes) remove(shard keyspace.ShardID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.byShard, shard)
}

// EstimateUnsweptWrites returns the number of shard's versions and retry records that no sweep has examined.
func (e *Engine) EstimateUnsweptWrites(shard keyspace.ShardID) (writeCount uint64) {
	index := e.garbage.find(shard)
	if index == nil {
		return 0
	}
	head := index.head.Load()
	return max(index.tail.Load(), head) - head
}

func makeRecordKey(shard keyspace.ShardID, sequence uint64) []byte {
	return makeMetadataKey(tagGarbage, uint64(shard), sequence)
}

// loadGarbageIndexes reads the bounds of the queues in keys, with two seeks for each shard.
func (e *Engine) loadGarbageIndexes(keys keyRange) error {
	return e.withIterator(keys.makeIteratorOptions(), func(iterator *pebble.Iterator) error {
		for start := keys.start; iterator.SeekGE(start); {
			shard, head := keyspace.ShardID(decodeMetadataField(iterator.Key(), 0)), decodeMetadataField(iterator.Key(), 1)
			start = makeShardRange(tagGarbage, shard).end
			if !iterator.SeekLT(start) {
				break
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			record, err := decodeRecord(value, nil)
			if err != nil {
				return err
			}
			tail := decodeMetadataField(iterator.Key(), 1) + uint64(max(len(record.writes), 1))
			index := e.garbage.getOrCreate(shard)
			index.reserved.Store(tail)
			index.head.Store(head)
			index.tail.Store(tail)
		}
		return iterator.Error()
	})
}

// garbageRecord is a decoded record. It has either writes or rescan.
type garbageRecord struct {
	highest hlc.Timestamp
	writes  []indexedWrite
	rescan  *keyRange
}

type indexedWrite struct {
	seekKey  []byte
	previous predecessor
}

// decodeRecord returns a record that aliases value. Its own writes are appended to writes.
func decodeRecord(value []byte, writes []indexedWrite) (garbageRecord, error) {
	if len(value) <= recordHeaderBytes {
		return garbageRecord{}, fmt.Errorf("garbage index record has %d bytes, expected more than %d", len(value), recordHeaderBytes)
	}
	record := garbageRecord{highest: hlc.Timestamp(binary.BigEndian.Uint64(value)), writes: writes}
	rest := value[recordHeaderBytes:]
	if rest[0] == rescanMarker {
		start, afterStart, _ := cutField(rest[1:])
		end, _, _ := cutField(afterStart)
		if len(start) == 0 || (start[0] != tagRetry && start[0] != tagVersion && start[0] != tagHeld) || len(end) == 0 {
			return garbageRecord{}, fmt.Errorf("garbage index record has the malformed range [%.64q, %.64q)", start, end)
		}
		record.rescan = &keyRange{start, end}
		return record, nil
	}
	for len(rest) > 0 {
		key, afterKey, _ := cutField(rest)
		encoded, remainder, isComplete := cutField(afterKey)
		write := indexedWrite{key, decodePredecessor(encoded)}
		if !isComplete || !write.isValid(record.highest) {
			return garbageRecord{}, fmt.Errorf("garbage index record has a malformed entry at offset %d", len(value)-len(rest))
		}
		record.writes, rest = append(record.writes, write), remainder
	}
	return record, nil
}

// removePredecessors returns the record in value with unknown predecessors, so that its sweep seeks the stored versions.
func removePredecessors(value []byte) ([]byte, error) {
	record, err := decodeRecord(value, nil)
	if err != nil || record.rescan != nil {
		return value, err
	}
	for index := range record.writes {
		record.writes[index].previous = predecessor{}
	}
	return encodeRecord(record.highest, record.writes), nil
}

func encodeRecord(highest hlc.Timestamp, writes []indexedWrite) []byte {
	value := binary.BigEndian.AppendUint64(nil, uint64(highest))
	for _, write := range writes {
		value = write.previous.appendField(appendField(value, write.seekKey))
	}
	return value
}

// isValid also checks the timestamps, which could otherwise make a sweep delete a version that a read needs.
func (w indexedWrite) isValid(highest hlc.Timestamp) bool {
	prefix := getPrefix(w.seekKey)
	if len(w.seekKey)-len(prefix) != seekSuffixBytes || !isValidPrefix(prefix) {
		return false
	}
	timestamp := decodeTimestamp(w.seekKey)
	return timestamp <= highest && (w.previous.timestamp == 0 || w.previous.timestamp < timestamp)
}

// garbageBuilder collects the index records of one Batch.
type garbageBuilder struct {
	records []pendingRecord
	// values holds the records' values, in order.
	values []byte
}

type pendingRecord struct {
	shard      keyspace.ShardID
	start, end int
	writeCount uint64
	isRescan   bool
	// writeRecords sets these. The stored value has the writes [sequence, tail).
	index          *garbageIndex
	value          []byte
	sequence, tail uint64
}

func (g *garbageBuilder) add(shard keyspace.ShardID, prefix []byte, timestamp hlc.Timestamp, previous predecessor) {
	last := len(g.records) - 1
	if last < 0 || g.records[last].shard != shard || g.records[last].isRescan || len(g.values)-g.records[last].start >= maxRecordBytes {
		g.records = append(g.records, pendingRecord{shard: shard, start: len(g.values)})
		g.values = binary.BigEndian.AppendUint64(g.values, 0)
		last++
	}
	record := &g.records[last]
	g.values = binary.AppendUvarint(g.values, uint64(len(prefix)+seekSuffixBytes))
	g.values = previous.appendField(appendSeekSuffix(append(g.values, prefix...), timestamp))
	raiseHighest(g.values[record.start:], uint64(timestamp))
	record.end = len(g.values)
	record.writeCount++
}

// writeRecords numbers the records and adds them to batch.
func (g *garbageBuilder) writeRecords(batch *Batch) {
	for i := range g.records {
		record := &g.records[i]
		record.index = batch.engine.garbage.getOrCreate(record.shard)
		record.tail = record.index.reserved.Add(record.writeCount)
		record.sequence, record.value = record.tail-record.writeCount, g.values[record.start:record.end]
		if record.index.extendLastRecord(record.value) {
			record.sequence, record.value = record.index.lastSequence, record.index.lastRecord
		}
		batch.key = appendMetadataKey(batch.key[:0], tagGarbage, uint64(record.shard), record.sequence)
		batch.set(batch.key, record.value)
	}
}

// publishRecords offers the committed records to sweeps.
func (g *garbageBuilder) publishRecords() (writeCount int64) {
	for _, record := range g.records {
		record.index.publishRecord(record.value, record.sequence, record.tail)
		writeCount += int64(record.writeCount)
	}
	return writeCount
}

func (g *garbageBuilder) reset() {
	clear(g.records)
	g.records, g.values = g.records[:0], g.values[:0]
}

func cloneSpan(span keyspace.Span) keyspace.Span {
	return keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
}
