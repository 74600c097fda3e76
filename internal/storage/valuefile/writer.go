package valuefile

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// packedFileBytes ends a packed file after the value that reaches it. It is the default size of a segment.
	packedFileBytes = 16 << 20
	// writeBufferBytes keeps one write, which allocates pages of the cache, within a quantum of background work.
	writeBufferBytes = 64 << 10
	// writebackBytes keeps the final sync from delaying those of the Raft log.
	writebackBytes = 512 << 10
)

// Writer packs values into new files, for one goroutine at a time. It ends with Release or Abort.
type Writer struct {
	// FileReferences has the finished files.
	FileReferences
	store *Store
	// unfinished, if not nil, is in the staging directory. output is nil once it is closed.
	unfinished *file
	output     vfs.File
	buffer     *bufio.Writer
}

// NewWriter returns a Writer without a file.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

func (w *Writer) getStagingPath() string {
	return w.store.config.FS.PathJoin(w.store.config.StagingDirectory, w.unfinished.formatName())
}

// Append returns a pointer to a copy of value. It may be committed only after Finish.
func (w *Writer) Append(value []byte) (Pointer, error) {
	if w.unfinished == nil {
		w.unfinished = w.store.newHeldFile(false)
		output, err := w.store.config.FS.Create(w.getStagingPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			w.unfinished = nil
			return Pointer{}, err
		}
		// safeguard: cleaner-sync
		w.output = vfs.NewSyncingFile(output, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
		w.buffer = bufio.NewWriterSize(w.output, writeBufferBytes)
	}
	pointer := w.unfinished.makePointer(w.unfinished.size, value)
	w.unfinished.size += int64(len(value))
	_, err := w.buffer.Write(value)
	if err == nil && w.unfinished.size >= packedFileBytes {
		err = w.Finish()
	}
	return pointer, err
}

// Finish makes the values so far durable and readable.
func (w *Writer) Finish() error {
	if w.unfinished == nil {
		return nil
	}
	output := w.output
	w.output = nil
	// safeguard: cleaner-sync
	if err := errors.Join(w.buffer.Flush(), output.Sync(), output.Close()); err != nil {
		return err
	}
	if err := w.store.config.FS.Rename(w.getStagingPath(), w.store.getPath(w.unfinished)); err != nil {
		return err
	}
	w.store.addFile(w.unfinished)
	w.files, w.unfinished = append(w.files, w.unfinished), nil
	return nil
}

// Abort deletes the files that were not released. No pointer to them may have been committed.
func (w *Writer) Abort() (err error) {
	if w.output != nil {
		err = w.output.Close()
	}
	if w.unfinished != nil {
		err = errors.Join(err, w.store.config.FS.Remove(w.getStagingPath()))
	}
	for _, finished := range w.files {
		w.store.mutex.Lock()
		delete(w.store.files, finished.id)
		w.store.mutex.Unlock()
		err = errors.Join(err, w.store.deleteFile(finished))
	}
	*w = Writer{store: w.store}
	return err
}
