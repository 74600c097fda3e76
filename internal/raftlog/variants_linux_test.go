package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The write paths that journal/raft-log.md compares with the segment log.

// pebbleLog keeps entries and hard states in a Pebble database of their own, with its WAL on.
type pebbleLog struct {
	database    *pebble.DB
	batch       *pebble.Batch
	lastIndexes map[GroupID]uint64
	key, value  []byte
}

func appendPebbleKey(buffer []byte, id GroupID, index uint64) []byte {
	for _, part := range [...]uint64{uint64(id.Shard), uint64(id.Replica), index} {
		buffer = binary.BigEndian.AppendUint64(buffer, part)
	}
	return buffer
}

func (p *pebbleLog) appendEntries(id GroupID, state HardState, entries []*raftpb.Entry) {
	for _, entry := range entries {
		p.key, p.value = appendPebbleKey(p.key[:0], id, entry.GetIndex()), appendEntryPrefix(p.value[:0], entry)
		operation := p.batch.SetDeferred(len(p.key), len(p.value)+len(entry.Data))
		copy(operation.Key, p.key)
		copy(operation.Value[copy(operation.Value, p.value):], entry.Data)
		_ = operation.Finish() // Only an indexed batch can fail.
		p.lastIndexes[id] = entry.GetIndex()
	}
	p.value = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(p.value[:0], state.Term), state.Vote), state.Commit)
	_ = p.batch.Set(appendPebbleKey(p.key[:0], id, math.MaxUint64), p.value, nil)
}

func (p *pebbleLog) sync() error {
	defer p.batch.Reset()
	return p.batch.Commit(pebble.Sync)
}

func (p *pebbleLog) truncate() (err error) {
	for id, lastIndex := range p.lastIndexes {
		err = errors.Join(err, p.batch.DeleteRange(appendPebbleKey(nil, id, 0), appendPebbleKey(nil, id, lastIndex+1), nil))
	}
	return err
}

func BenchmarkPebble(b *testing.B) {
	runBatchSizes(b, func(b *testing.B) benchmarkedLog {
		options := &pebble.Options{MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		database, err := pebble.Open(b.TempDir(), options)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, database.Close()) })
		log := &pebbleLog{database: database, batch: database.NewBatch(), lastIndexes: map[GroupID]uint64{}}
		// Fill a few memtables, so that Pebble recycles its WAL files too.
		for range 12 {
			require.NoError(b, log.batch.LogData(make([]byte, 1<<20), nil))
			for index := range uint64(20 << 10) {
				log.appendEntries(GroupID{Shard: 1000}, HardState{}, []*raftpb.Entry{{Index: &index, Data: zeroBlock[:benchmarkEntryBytes]}})
			}
			require.NoError(b, errors.Join(log.truncate(), log.sync()))
		}
		clear(log.lastIndexes)
		return log
	})
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// rewritingFS replaces the WriteAt method of segment files.
type rewritingFS struct {
	vfs.FS
	wrap func(path string, file vfs.File) (vfs.File, error)
}

func (fs rewritingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil || !strings.HasSuffix(path, segmentSuffix) {
		return file, err
	}
	return fs.wrap(path, file)
}

// unpaddedFile drops the zeros that follow a frame and, unless isSparse, the write that sets the file's size.
type unpaddedFile struct {
	vfs.File
	isSparse bool
}

func (f unpaddedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.isSparse && bytes.Equal(data, zeroBlock[:]) {
		return f.File.WriteAt(data, offset)
	}
	header, _ := parseSector(data, offset)
	return f.File.WriteAt(data[:header.countFrameBytes()], offset)
}

func runUnpadded(b *testing.B, isSparse bool) {
	fs := rewritingFS{vfs.Default, func(_ string, file vfs.File) (vfs.File, error) { return unpaddedFile{file, isSparse}, nil }}
	runBatchSizes(b, func(b *testing.B) benchmarkedLog { return openSegmentLog(b, fs, false) })
}

func BenchmarkGrowingSegments(b *testing.B) { runUnpadded(b, false) }
func BenchmarkSparseSegments(b *testing.B)  { runUnpadded(b, true) }

// directFile writes through a second descriptor that bypasses the page cache.
type directFile struct {
	vfs.File
	direct *os.File
}

func (f directFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.direct.WriteAt(data, offset)
}
func (f directFile) Close() error { return errors.Join(f.direct.Close(), f.File.Close()) }

func runDirect(b *testing.B, isRecycled bool) {
	fs := rewritingFS{vfs.Default, func(path string, file vfs.File) (vfs.File, error) {
		direct, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT, 0)
		return directFile{file, direct}, err
	}}
	runBatchSizes(b, func(b *testing.B) benchmarkedLog {
		opened := openSegmentLog(b, fs, isRecycled)
		// Go aligns large allocations to pages.
		opened.log.pending.data, opened.log.freeBuffer = make([]byte, 0, 1<<20), make([]byte, 0, 1<<20)
		return opened
	})
}

func BenchmarkDirectRecycledSegments(b *testing.B) { runDirect(b, true) }
func BenchmarkDirectNewSegments(b *testing.B)      { runDirect(b, false) }
