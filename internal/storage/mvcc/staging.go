package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxStagedTableBytes ends a staged table, which bounds the compaction that later rewrites it.
const maxStagedTableBytes = 16 << 20

// tableStager writes tables that replace the content of key ranges when they are ingested together.
// Each table has a range deletion over its part of a range, which hides older keys but not its own.
type tableStager struct {
	engine *Engine
	// batch, if not nil, holds the same changes instead of tables, until they exceed Options.MaxBatchedImportBytes.
	batch *pebble.Batch
	paths []string
	// writer, if not nil, holds tableBytes of the keys from keys.start on.
	writer     *sstable.Writer
	keys       keyRange
	tableBytes int
	totalBytes uint64
	// keepsStored omits that range deletion from the following tables.
	keepsStored bool
}

// startRange finishes the current range, if any, and starts keys.
func (s *tableStager) startRange(keys keyRange) error {
	if s.batch != nil {
		return s.batch.DeleteRange(keys.start, keys.end, nil)
	}
	if err := s.finishRange(); err != nil {
		return err
	}
	e := s.engine
	path := e.staging.makeTablePath()
	file, err := e.pebbleOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Periodic writeback keeps the final sync from delaying the syncs of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.pebbleOptions.BytesPerSync})
	s.paths = append(s.paths, path)
	options := e.pebbleOptions.MakeWriterOptions(0, e.db.TableFormat())
	options.DisableValueBlocks = true // They would keep every old version on the Go heap, at eight times its size.
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	s.keys, s.tableBytes = keys, 0
	return nil
}

// add appends an entry of the current range, in key order.
func (s *tableStager) add(key, value []byte) error {
	if s.batch != nil {
		if int64(s.batch.Len()+len(key)+len(value)) <= s.engine.options.MaxBatchedImportBytes {
			s.totalBytes += uint64(len(key) + len(value))
			return s.batch.Set(key, value, nil)
		}
		if err := s.convertBatchToTables(); err != nil {
			return err
		}
	}
	if err := s.prepareEntry(key, len(value)); err != nil {
		return err
	}
	return s.writer.Set(key, value)
}

func (s *tableStager) convertBatchToTables() error {
	batch := s.batch
	s.batch, s.totalBytes = nil, 0
	for reader := batch.Reader(); ; {
		kind, key, value, isValid, err := reader.Next()
		if isValid && kind == pebble.InternalKeyKindRangeDelete {
			err = s.startRange(keyRange{bytes.Clone(key), bytes.Clone(value)})
		} else if isValid {
			err = s.add(key, value)
		}
		if err != nil || !isValid {
			return errors.Join(err, batch.Close())
		}
	}
}

// deleteRange is add for the deletion of keys. It requires keepsStored, and no later entry may be below keys.end.
func (s *tableStager) deleteRange(keys keyRange) error {
	if err := s.prepareEntry(keys.start, len(keys.end)); err != nil {
		return err
	}
	return s.writer.DeleteRange(keys.start, keys.end)
}

// prepareEntry starts a new table at key if the current one is full.
func (s *tableStager) prepareEntry(key []byte, valueBytes int) error {
	if s.tableBytes >= maxStagedTableBytes {
		remainder := keyRange{bytes.Clone(key), s.keys.end}
		s.keys.end = remainder.start
		if err := s.startRange(remainder); err != nil {
			return err
		}
	}
	s.tableBytes += len(key) + valueBytes
	s.totalBytes += uint64(len(key) + valueBytes)
	return nil
}

// finishRange closes and syncs the current table.
func (s *tableStager) finishRange() error {
	if s.writer == nil {
		return nil
	}
	writer := s.writer
	s.writer = nil
	if !s.keepsStored {
		return errors.Join(writer.DeleteRange(s.keys.start, s.keys.end), writer.Close())
	}
	if err := writer.Close(); err != nil || s.tableBytes > 0 {
		return err
	}
	// An ingestion would leave an empty table behind.
	path := s.paths[len(s.paths)-1]
	s.paths = s.paths[:len(s.paths)-1]
	return s.engine.options.FS.Remove(path)
}

func (s *tableStager) removeFiles() error {
	err := s.finishRange()
	if s.batch != nil {
		err, s.batch = s.batch.Close(), nil
	}
	for _, path := range s.paths {
		err = errors.Join(err, s.engine.options.FS.Remove(path))
	}
	s.paths = nil
	return err
}

// stagingArea is the directory of unfinished files, none of which outlives a restart.
type stagingArea struct {
	fs         vfs.FS
	directory  string
	tableCount atomic.Uint64
}

func (a *stagingArea) reset() error {
	if err := a.fs.RemoveAll(a.directory); err != nil {
		return err
	}
	return a.fs.MkdirAll(a.directory, 0o755)
}

func (a *stagingArea) makeTablePath() string {
	return a.fs.PathJoin(a.directory, fmt.Sprintf("%d.sst", a.tableCount.Add(1)))
}
