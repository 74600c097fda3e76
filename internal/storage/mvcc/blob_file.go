package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	blobFileSuffix = ".blob"
	// The footer is a checksum followed by the bytes that it covers. Every other read of a blob file is one block.
	blobFooterBytes, checksumBytes = 38, 4
)

// blobFile keeps three errors from Pebble 2.1.7, which panics on them without naming the cause: one in
// finishing a blob file, a damaged footer, and a block that a rewrite cannot read.
type blobFile struct {
	monitoredFile
	// footerOffset is -1 until Stat, which Pebble calls before it reads the footer.
	footerOffset int64
}

// suspendOnError returns only if err is nil. Only background work writes blob files.
func (f *blobFile) suspendOnError(err error) error {
	if f.fs.engine.fail(err) != nil {
		f.fs.engine.suspendBackgroundWork()
	}
	return nil
}

func (f *blobFile) Write(data []byte) (int, error) {
	byteCount, err := f.monitoredFile.Write(data)
	return byteCount, f.suspendOnError(err)
}

func (f *blobFile) Sync() error     { return f.suspendOnError(f.monitoredFile.Sync()) }
func (f *blobFile) SyncData() error { return f.suspendOnError(f.monitoredFile.SyncData()) }
func (f *blobFile) Close() error    { return f.suspendOnError(f.monitoredFile.Close()) }

func (f *blobFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.monitoredFile.SyncTo(length)
	return isFullSync, f.suspendOnError(err)
}

func (f *blobFile) Stat() (vfs.FileInfo, error) {
	info, err := f.monitoredFile.Stat()
	if err != nil {
		return nil, err
	}
	f.footerOffset = info.Size() - blobFooterBytes
	if f.footerOffset < 0 {
		return nil, f.fs.reportCorruption(f.path, fmt.Errorf("the file has %d bytes, less than its footer", info.Size()))
	}
	return info, nil
}

func (f *blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.readVerified(buffer, offset)
	// Requests read through the same file, so only the stack identifies a rewrite. They may be waiting for its read of the footer.
	if err != nil && offset != f.footerOffset && bytes.Contains(debug.Stack(), []byte("blobFileRewriter")) {
		err = f.suspendOnError(fmt.Errorf("read %s: %w", f.path, err))
	}
	return byteCount, err
}

// readVerified verifies a checksum before Pebble does: always that of the footer, and those of blocks while a rewrite runs.
func (f *blobFile) readVerified(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.monitoredFile.ReadAt(buffer, offset)
	switch {
	case err != nil || byteCount < block.TrailerLen:
		return byteCount, err
	case offset == f.footerOffset:
		buffer = slices.Concat(buffer[checksumBytes:], buffer[:checksumBytes])
	case f.fs.engine.rewrites.runningCount.Load() == 0:
		return byteCount, nil
	}
	handle := block.Handle{Offset: uint64(offset), Length: uint64(byteCount - block.TrailerLen)}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, buffer, handle); err != nil {
		return 0, f.fs.reportCorruption(f.path, err)
	}
	return byteCount, nil
}

// reportCorruption fails the engine, and returns an error that Pebble does not recognize as corruption.
func (m monitoredFS) reportCorruption(path string, err error) error {
	return m.reportError("read", path, errors.New(err.Error()))
}

// blobRewrites follows Pebble's rewrites of blob files.
type blobRewrites struct {
	engine       *Engine
	runningCount atomic.Int32
}

func (r *blobRewrites) beginRewrite(info pebble.BlobFileRewriteInfo) {
	r.runningCount.Add(1)
	r.engine.compactor.copyingBytes.Add(int64(info.Input.Size))
}

// finishRewrite receives the errors of a rewrite, which reach no other callback.
func (r *blobRewrites) finishRewrite(info pebble.BlobFileRewriteInfo) {
	r.runningCount.Add(-1)
	r.engine.compactor.copyingBytes.Add(-int64(info.Input.Size))
	path := r.engine.options.FS.PathJoin(r.engine.directory, info.Input.DiskFileNum.String()+blobFileSuffix)
	if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		_ = r.engine.fail(fmt.Errorf("rewrite %s: %w", path, info.Err))
	}
}
