package mvcc

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// OpenExisting is Open for an engine that has been created and flushed. It refuses an incomplete directory, and leaves that unchanged.
// Open would take a directory without Pebble's empty marker files for a new one, and delete its tables as obsolete.
func OpenExisting(directory string, options Options) (*Engine, error) {
	e := newEngine(directory, options)
	e.pebbleOptions.ReadOnly, e.pebbleOptions.DisableTableStats = true, true
	err := verifyManifest(e.options.FS, directory)
	if err == nil {
		e.db, err = pebble.Open(directory, e.pebbleOptions)
	}
	if err == nil {
		err = errors.Join(verifyFiles(e), verifyValueFiles(e), e.db.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("verify the storage engine in %s: %w", directory, err)
	}
	return Open(directory, options)
}

// verifyFiles checks the format key and the sizes of the blob files. Pebble has checked those of the tables.
func verifyFiles(e *Engine) error {
	for blob := range e.db.DebugCurrentVersion().BlobFiles.All() {
		name := blob.Physical.FileNum.String() + ".blob"
		info, err := e.options.FS.Stat(e.options.FS.PathJoin(e.directory, name))
		if err != nil {
			return err
		}
		if uint64(info.Size()) != blob.Physical.Size {
			return fmt.Errorf("%s has %d bytes, expected %d", name, info.Size(), blob.Physical.Size)
		}
	}
	_, closer, err := e.db.Get(makeMetadataKey(tagFormat))
	if err != nil {
		return fmt.Errorf("read the storage format version: %w", err)
	}
	return closer.Close()
}

// verifyValueFiles checks that no pointer's file is missing or too short. It scans the keys only if the files differ from their inventory.
func verifyValueFiles(e *Engine) error {
	if err := e.openValueFiles(); err != nil {
		return err
	}
	if isComplete, err := e.valueFiles.MatchesInventory(); err != nil || isComplete {
		return err
	}
	iterator, err := e.db.NewIter(makeTagRange(tagVersion).makeIteratorOptions())
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		if getSeparatedBytes(iterator.Key()) > 0 {
			pointer, readErr := readPointer(iterator)
			err = cmp.Or(readErr, e.valueFiles.CheckBounds(pointer))
		}
	}
	return errors.Join(err, iterator.Close())
}
