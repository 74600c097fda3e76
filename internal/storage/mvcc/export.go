package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// Export streams one consistent view of a shard, for one goroutine at a time.
type Export struct {
	// Shard is read from the same view as the chunks.
	Shard StoredShard

	reader *Reader
	view   *exportView
	// number is from exportOrder.
	number uint64
	// ranges are the keys not yet exported. If isStarted, the iterator is at the next entry of ranges[0].
	ranges     []keyRange
	isStarted  bool
	chunkCount uint32
	// chunk is the result of the last Next.
	chunk []byte
}

// NewExport pins the current view of shard. The caller must close the Export.
func (e *Engine) NewExport(shard keyspace.ShardID) (*Export, error) {
	reader := e.NewReader()
	if reader.err != nil {
		return nil, reader.err
	}
	shards, err := readShards(reader.iterator, makeShardRange(tagState, shard))
	if err = e.fail(err); err == nil && len(shards) == 0 {
		err = fmt.Errorf("export shard %d: it has no stored state", shard)
	}
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	versions := makeSpanRange(tagVersion, shards[0].State.Shard.Span())
	view := &exportView{pin: &reader.pin}
	if view.iterator, err = reader.iterator.Clone(pebble.CloneOptions{IterOptions: versions.makeIteratorOptions()}); err != nil {
		return nil, errors.Join(e.fail(err), reader.Close())
	}
	e.exports.addView(view)
	reader.deferred.reusesBuffer = true
	return &Export{Shard: shards[0], reader: reader, view: view, number: e.exportOrder.issueNumber(), ranges: makeDataRanges(shards[0].State.Shard.Span())}, nil
}

// Next returns a chunk, which is valid until the next call, or io.EOF after the last one. There is at least one chunk.
func (x *Export) Next() ([]byte, error) {
	if err := x.reader.getError(); err != nil {
		return nil, err
	}
	if len(x.ranges) == 0 {
		return nil, io.EOF
	}
	order, startedAt := &x.reader.engine.exportOrder, x.reader.engine.options.Now()
	order.beginChunk(x.number)
	defer order.endChunk(x.number)
	x.chunk = append(x.chunk[:0], make([]byte, chunkHeaderBytes)...)
	for len(x.ranges) > 0 && len(x.chunk) < targetChunkBytes {
		x.reader.urgency = x.getUrgency(startedAt)
		x.reader.engine.options.Pace(x.reader.urgency)
		if err := x.appendEntry(x.reader.iterator); err != nil {
			return nil, x.reader.engine.fail(err)
		}
	}
	if err := x.reader.completeReads(); err != nil {
		return nil, x.reader.engine.fail(err)
	}
	x.chunk = sealChunk(x.chunk, chunkHeader{index: x.chunkCount, isLast: len(x.ranges) == 0})
	x.chunkCount++
	return x.chunk, nil
}

// appendEntry appends the next entry of the current range, with its value in place of a pointer, or finishes that range.
func (x *Export) appendEntry(iterator *pebble.Iterator) error {
	if !x.isStarted {
		x.isStarted = true
		iterator.SetBounds(x.ranges[0].start, x.ranges[0].end)
		iterator.First()
	}
	if !iterator.Valid() {
		x.ranges, x.isStarted = x.ranges[1:], false
		return iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	defer iterator.Next()
	x.chunk = appendField(x.chunk, iterator.Key())
	length := int(getSeparatedBytes(iterator.Key()))
	if length == 0 {
		x.chunk = appendField(x.chunk, value)
		return nil
	}
	x.chunk = append(binary.AppendUvarint(x.chunk, uint64(length)), make([]byte, length)...)
	offset := len(x.chunk) - length
	return x.reader.deferRead(value, func(separated []byte) { copy(x.chunk[offset:], separated) })
}

// Close releases the view.
func (x *Export) Close() error {
	var err error
	if e := x.reader.engine; e.exports.takeView(x.view) {
		err = e.fail(x.view.iterator.Close())
	}
	return errors.Join(err, x.reader.Close())
}
