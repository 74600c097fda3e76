package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// monitoredFS fails the engine at the first disk error, with the file's name (S6). Pebble reports the errors of its
// background work through different callbacks, through its log or not at all, and retries that work without limit.
type monitoredFS struct {
	vfs.FS
	engine *Engine
}

// reportError returns err, and first fails the engine unless err is one that a healthy disk returns too.
func (m monitoredFS) reportError(operation, path string, err error) error {
	isOpening := m.engine.isOpening.Load()
	switch {
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		return err
	case !isOpening && (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)):
		return err
	case errors.Is(err, pebble.ErrCancelledCompaction), errors.Is(err, diskspace.ErrNoSpace):
		return err // It is from tableFS, before the disk is exhausted.
	case errors.Is(err, syscall.ENOSPC) && strings.HasPrefix(path, m.engine.staging.directory):
		return err // The import fails, and frees its space.
	}
	if _, hasPath := errors.AsType[*fs.PathError](err); !hasPath {
		err = &fs.PathError{Op: operation, Path: path, Err: err}
	}
	_ = m.engine.fail(err)
	// The error path of Pebble's Open closes the file cache, but still lets compactions start, which then panic.
	if isOpening {
		m.engine.suspendBackgroundWork()
	}
	return err
}

// reportOpeningError is reportError for an operation whose other callers handle its errors.
func (m monitoredFS) reportOpeningError(operation, path string, err error) error {
	if m.engine.isOpening.Load() {
		return m.reportError(operation, path, err)
	}
	return err
}

func (m monitoredFS) Rename(oldPath, newPath string) error {
	return m.reportOpeningError("rename", oldPath, m.FS.Rename(oldPath, newPath))
}

func (m monitoredFS) List(path string) ([]string, error) {
	names, err := m.FS.List(path)
	return names, m.reportOpeningError("list", path, err)
}

func (m monitoredFS) monitorFile(operation, path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, m.reportError(operation, path, err)
	}
	monitored := monitoredFile{file, m, path}
	if strings.HasSuffix(path, blobFileSuffix) {
		return &blobFile{monitoredFile: monitored, footerOffset: -1}, nil
	}
	return &monitored, nil
}

// Create creates nothing after a failure. It then suspends a flush or a compaction, which Pebble would retry at once.
// It also suspends Pebble's Open, whose error path panics if a compaction still has a file open.
func (m monitoredFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// safeguard: S6-no-background-retry
	if err := m.engine.getFailure(); err != nil {
		if m.engine.isOpening.Load() || (isTableOrBlobFile(path) && category != vfs.WriteCategoryUnspecified) {
			m.engine.suspendBackgroundWork()
		}
		return nil, err
	}
	file, err := m.FS.Create(path, category)
	file, err = m.monitorFile("create", path, file, err)
	if number, isManifest := parseManifestNumber(m.FS, path); isManifest && err == nil {
		return m.engine.manifests.trackManifest(file, number)
	}
	return file, err
}

func (m monitoredFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(path, category, options...)
	return m.monitorFile("open", path, file, err)
}

func (m monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer m.engine.beginRead().Add(-1)
	file, err := m.FS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) && strings.HasSuffix(path, blobFileSuffix) {
		return nil, m.reportCorruption(path, err)
	}
	return m.monitorFile("open", path, file, err)
}

func (m monitoredFS) OpenDir(path string) (vfs.File, error) {
	file, err := m.FS.OpenDir(path)
	if err != nil {
		return nil, m.reportError("open", path, err)
	}
	return &monitoredDirectory{monitoredFile{file, m, path}}, nil
}

type monitoredDirectory struct{ monitoredFile }

// Sync passes its error to Options.Abort, because Pebble panics on it when it switches to a new manifest.
func (d *monitoredDirectory) Sync() error {
	err := d.monitoredFile.Sync()
	if engine := d.fs.engine; err != nil && engine.options.Abort != nil {
		engine.options.Abort(cmp.Or(engine.getFailure(), err))
	}
	return err
}

func (m monitoredFS) Remove(path string) error {
	return m.reportError("remove", path, m.FS.Remove(path))
}

// Link reports only a device error. Pebble copies the file if the file system has no hard links.
func (m monitoredFS) Link(oldPath, newPath string) error {
	err := m.FS.Link(oldPath, newPath)
	if errors.Is(err, syscall.EIO) {
		return m.reportError(fmt.Sprintf("link %s to", newPath), oldPath, err)
	}
	return err
}

type monitoredFile struct {
	vfs.File
	fs   monitoredFS
	path string
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	return byteCount, f.fs.reportError("write", f.path, err)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(data, offset)
	return byteCount, f.fs.reportError("write", f.path, err)
}

func (f *monitoredFile) Sync() error     { return f.fs.reportError("sync", f.path, f.File.Sync()) }
func (f *monitoredFile) SyncData() error { return f.fs.reportError("sync", f.path, f.File.SyncData()) }
func (f *monitoredFile) Close() error    { return f.fs.reportError("close", f.path, f.File.Close()) }

func (f *monitoredFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.fs.reportError("sync", f.path, err)
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.fs.engine.beginRead().Add(-1)
	byteCount, err := f.File.Read(buffer)
	return byteCount, f.fs.reportError("read", f.path, err)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.fs.engine.beginRead().Add(-1)
	byteCount, err := f.File.ReadAt(buffer, offset)
	return byteCount, f.fs.reportError("read", f.path, err)
}

func (f *monitoredFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.reportError("stat", f.path, err)
}
