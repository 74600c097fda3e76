package mvcc

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes replaces Pebble's system call for each 4 KiB block (journal/measurements/storage-write-cost.md).
const tableBufferBytes = 256 << 10

// tableFS buffers the writes of tables and blob files. It calls pace for each block, since
// filling the buffer takes a compaction several milliseconds.
type tableFS struct {
	vfs.FS
	pace      func(vfs.DiskWriteCategory)
	compactor *compactor
}

func (fs *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// The free space already excludes this rewrite's input size.
	if category == rewriteCategory && !fs.compactor.waitForFreeBytes(0) {
		return nil, pebble.ErrCancelledCompaction
	}
	if category == flushCategory && fs.compactor.isFlushStarting.Swap(false) {
		fs.compactor.waitForUnusedOutput() // A flush cannot be refused.
		if err := fs.compactor.updateLimits(); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTableOrBlobFile(name) {
		return file, err
	}
	buffered := &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes), pace: func() { fs.pace(category) }}
	if category == compactionCategory {
		return &compactionFile{
			tableFile: buffered, compactor: fs.compactor, isBlobFile: strings.HasSuffix(name, blobFileSuffix), initialDiscardCount: fs.compactor.discardCount.Load(),
		}, nil
	}
	return buffered, nil
}

func isTableOrBlobFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, blobFileSuffix)
}

// tableFile is only appended to, by one goroutine at a time.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
	pace   func()
}

func (f *tableFile) Write(data []byte) (int, error) {
	f.pace()
	return f.buffer.Write(data)
}

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
