package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
	"github.com/driftproof/driftproof/internal/wire"
)

// Import stages the chunks of an Export and installs them, for one goroutine at a time. It ends with
// Install or Abort. After an error, every later step fails. Invalid chunks never harm the engine.
type Import struct {
	// Space may be nil.
	Space ImportSpace

	engine *Engine
	shard  *wire.Descriptor
	// appliedTimestamp is that of the shard's state.
	appliedTimestamp hlc.Timestamp
	tables           tableStager
	values           *valuefile.Writer
	runs             runFinder
	// base is nil unless the import is differential.
	base *importBase
	// ranges[0] is being staged, and lastKey is the last key staged.
	ranges         []keyRange
	lastKey        []byte
	chunkCount     uint32
	separatedBytes uint64
	phase          importPhase
}

// ImportSpace accounts for the disk space of the entries that an Import has yet to write.
type ImportSpace interface {
	// Allocate precedes each entry that Write stages. Its error ends the import.
	Allocate(byteCount int64) error
	// Release follows the last write, and may be repeated.
	Release()
}

type importPhase string

const (
	phaseReceiving importPhase = "waiting for chunks"
	phaseReceived  importPhase = "waiting for Finish"
	phaseStaged    importPhase = "waiting for Install"
	phaseClosed    importPhase = "closed"
)

// importMode is the way in which an import stages its entries.
type importMode int

const (
	importTables importMode = iota
	// importBatched changes to importTables at Options.MaxBatchedImportBytes. An ingestion writes and syncs a table for each
	// of a shard's ranges, needs a flush first, and deepens level 0, however small the shard is.
	importBatched
	importDifferential
)

// A batch takes no disk space until it is committed, so the free space must fit batchedImportCount of them, which is more than a node stages at once.
const batchedImportCount = 64

// NewImport starts to stage a replacement of shard in tables.
func (e *Engine) NewImport(shard StoredShard) (*Import, error) {
	return e.startImport(shard, importTables)
}

// NewFittingImport stages a whole copy, and a small one in memory, if the disk has room for several copies of the stored data, as other imports need some too.
// Otherwise, or with prefersDifferential, it needs space only for the versions that are not stored yet.
func (e *Engine) NewFittingImport(shard StoredShard, prefersDifferential bool) (*Import, error) {
	const copyCount = 4
	var storedBytes uint64
	// startImport reports an invalid shard.
	if descriptor := shard.State.GetShard(); descriptor != nil && validateSpan(descriptor.Span()) == nil {
		var err error
		if storedBytes, err = e.EstimateFlushedSize(descriptor.Span()); err != nil {
			return nil, err
		}
	}
	switch freeBytes := e.options.Space.ReadFreeBytes(diskspace.Optional); {
	case prefersDifferential || freeBytes <= copyCount*storedBytes:
		return e.startImport(shard, importDifferential)
	case freeBytes <= batchedImportCount*uint64(e.options.MaxBatchedImportBytes):
		return e.NewImport(shard)
	default:
		return e.startImport(shard, importBatched)
	}
}

func (e *Engine) startImport(shard StoredShard, mode importMode) (*Import, error) {
	descriptor := shard.State.GetShard().CloneVT()
	if descriptor == nil {
		return nil, errors.New("import: the shard state has no descriptor")
	}
	i := &Import{engine: e, shard: descriptor, tables: tableStager{engine: e}, values: e.valueFiles.NewWriter(), phase: phaseReceiving}
	if mode == importBatched {
		i.tables.batch = e.db.NewBatch()
	}
	err := i.runStep(phaseReceiving, func() error {
		if err := validateSpan(descriptor.Span()); err != nil {
			return err
		}
		if err := i.stageMetadata(shard); err != nil {
			return err
		}
		i.ranges, i.appliedTimestamp = makeDataRanges(descriptor.Span()), hlc.Timestamp(shard.State.AppliedTimestamp)
		if mode == importDifferential {
			i.base = e.imports.addBase(makeSpanRange(tagVersion, descriptor.Span()))
		}
		return i.tables.startRange(i.ranges[0])
	})
	if err != nil {
		return nil, err
	}
	return i, nil
}

// runStep calls step if the import is in the expected phase, and aborts the import on any error.
func (i *Import) runStep(expected importPhase, step func() error) error {
	var err error
	if i.phase != expected {
		err = fmt.Errorf("the import is %s, expected it to be %s", i.phase, expected)
	} else if err = errors.Join(step(), i.closeBaseReader(), i.CheckBase()); err == nil {
		return nil
	}
	i.Abort()
	return fmt.Errorf("import shard %d: %w", i.shard.ID(), err)
}

func (i *Import) stageMetadata(shard StoredShard) error {
	if err := i.tables.startRange(makeShardRange(tagHold, i.shard.ID())); err != nil {
		return err
	}
	for _, hold := range shard.Holds {
		if err := i.tables.add(makeHoldKey(i.shard.ID(), hold), nil); err != nil {
			return err
		}
	}
	if err := i.tables.startRange(makeShardRange(tagFence, i.shard.ID())); err != nil {
		return err
	}
	fences := slices.SortedFunc(slices.Values(shard.Fences), func(a, b *wire.Fence) int {
		return cmp.Compare(a.GetTenantId(), b.GetTenantId())
	})
	for _, fence := range fences {
		if err := i.stageMessage(makeFenceKey(i.shard.ID(), fence), fence); err != nil {
			return err
		}
	}
	if err := i.stageLineages(shard.Lineages); err != nil {
		return err
	}
	if err := i.stageTransactionRecords(shard.TransactionRecords); err != nil {
		return err
	}
	// safeguard: G6-import-resets-progress
	if err := i.tables.startRange(makeShardRange(tagProgress, i.shard.ID())); err != nil {
		return err
	}
	if err := i.tables.startRange(makeShardRange(tagState, i.shard.ID())); err != nil {
		return err
	}
	return i.stageMessage(makeStateKey(shard.State), shard.State)
}

func (i *Import) stageMessage(key []byte, value message) error {
	encoded := make([]byte, value.SizeVT())
	if _, err := value.MarshalToSizedBufferVT(encoded); err != nil {
		return err
	}
	return i.tables.add(key, encoded)
}

// Write stages the next chunk. It does not keep chunk.
func (i *Import) Write(chunk []byte) error {
	return i.runStep(phaseReceiving, func() error {
		header, entries, err := openChunk(chunk)
		if err != nil {
			return err
		}
		if header.index != i.chunkCount {
			return fmt.Errorf("chunk index is %d, expected %d", header.index, i.chunkCount)
		}
		for len(entries) > 0 {
			key, afterKey, _ := cutField(entries)
			value, rest, isComplete := cutField(afterKey)
			if !isComplete {
				return fmt.Errorf("chunk %d ends with an incomplete entry of %d bytes", header.index, len(entries))
			}
			if err := i.stageEntry(key, value); err != nil {
				return err
			}
			entries = rest
		}
		i.chunkCount++
		if header.isLast {
			i.phase = phaseReceived
		}
		return nil
	})
}

func (i *Import) stageEntry(key, value []byte) error {
	if bytes.Compare(key, i.lastKey) <= 0 {
		return fmt.Errorf("key %.64q is not above the previous key %.64q", key, i.lastKey)
	}
	i.lastKey = append(i.lastKey[:0], key...)
	if legacyIndexKeys.contains(key) {
		return nil
	}
	rangeIndex := slices.IndexFunc(i.ranges, func(keys keyRange) bool { return keys.contains(key) })
	if rangeIndex < 0 {
		return fmt.Errorf("key %.64q is outside the shard", key)
	}
	if err := validateEntry(key, value); err != nil {
		return err
	}
	if err := i.skipRanges(rangeIndex); err != nil {
		return err
	}
	i.runs.recordEntry(key)
	if i.tables.keepsStored {
		if isStored, err := i.compareVersion(key, value); isStored || err != nil {
			return err
		}
	}
	if i.Space != nil {
		if err := i.Space.Allocate(int64(len(key) + len(value))); err != nil {
			return err
		}
	}
	if getSeparatedBytes(key) > 0 {
		i.engine.options.Pace(0)
		pointer, err := i.values.Append(value)
		if err != nil {
			return err
		}
		value, i.separatedBytes = pointer.AppendTo(nil), i.separatedBytes+uint64(len(value))
	}
	return i.tables.add(key, value)
}

func validateEntry(key, value []byte) error {
	if expected := int(getSeparatedBytes(key)); expected > 0 && len(value) != expected {
		return fmt.Errorf("the value of key %.64q has %d bytes, expected %d", key, len(value), expected)
	}
	return validateEntryKey(key)
}

// skipRanges starts each of the next count ranges, so that even one without entries is cleared.
func (i *Import) skipRanges(count int) error {
	for range count {
		i.ranges = i.ranges[1:]
		if err := i.tables.startRange(i.ranges[0]); err != nil {
			return err
		}
		// The versions are the last range.
		i.tables.keepsStored = i.base != nil && i.ranges[0].start[0] == tagVersion
	}
	return nil
}

// GetStagedBytes returns the size of the entries that Write has staged, before compression.
func (i *Import) GetStagedBytes() uint64 { return i.tables.totalBytes + i.separatedBytes }

// IsBatched reports whether the entries so far are staged in memory.
func (i *Import) IsBatched() bool { return i.tables.batch != nil }

// Finish checks that the last chunk has arrived and syncs the staged files. Nothing is visible yet.
func (i *Import) Finish() error {
	defer i.releaseSpace()
	return i.runStep(phaseReceived, func() error {
		if err := i.skipRanges(len(i.ranges) - 1); err != nil {
			return err
		}
		if i.base != nil {
			if err := i.deleteStoredBefore(i.base.keys.end); err != nil {
				return err
			}
		}
		err := errors.Join(i.tables.finishRange(), i.values.Finish())
		i.phase, i.tables.keepsStored = phaseStaged, false
		return err
	})
}

// StageTables follows Finish, and moves a batched import to tables. Its installation is then durable before it is visible.
func (i *Import) StageTables() error {
	return i.runStep(phaseStaged, func() error {
		if !i.IsBatched() {
			return nil
		}
		return errors.Join(i.tables.convertBatchToTables(), i.tables.finishRange())
	})
}

// Install atomically and durably replaces the data in the shard's span, and its state, fences and holds.
// It also clears the part of replaced, a span with the same start, that lies beyond the shard's end.
//
// The staged tables clear the old data with range deletions. An excise would cover only one of the
// ranges, and would take effect for a new Reader before the ingested keys do.
func (i *Import) Install(replaced keyspace.Span) error {
	return i.InstallWithFlush(replaced, i.engine.Flush)
}

// InstallWithFlush is Install with a function in place of Engine.Flush, through which installations can share their flushes.
// A batched import is visible before that call, and durable after it.
func (i *Import) InstallWithFlush(replaced keyspace.Span, flush func() error) error {
	return i.runStep(phaseStaged, func() error {
		e, isBatched := i.engine, i.IsBatched()
		if err := i.stageExcess(replaced); err != nil {
			return err
		}
		write := i.commitBatch // A crash keeps a prefix of the batches, so this one needs no flush before it.
		if !isBatched {
			if err := i.flushReplacedShards(replaced, flush); err != nil {
				return err
			}
			write = func() error { return i.ingestTables(replaced) }
		}
		if err := i.CheckBase(); err != nil {
			return err
		}
		i.releaseBase()
		if _, err := e.reclaimer.recordRemovedSpan(cloneSpan(replaced)); err != nil {
			return err
		}
		e.backlogs.remove(i.shard.ID())
		if err := write(); err != nil {
			return e.fail(err)
		}
		e.options.SimulateLatency()
		e.deleted.excludeRange(makeSpanRange(tagVersion, i.shard.Span()))
		e.checksums.removeRange(makeSpanRange(tagVersion, i.shard.Span()))
		e.checksums.removeRange(makeSpanRange(tagVersion, replaced))
		i.runs.finishRun()
		e.runHints.addHints(i.runs.hints...)
		i.tables.paths, i.phase = nil, phaseClosed // Ingest has removed the files.
		e.backlogs.replace(i.shard.ID(), newBacklog(0, i.appliedTimestamp))
		if isBatched {
			return flush()
		}
		return nil
	})
}

func (i *Import) commitBatch() error {
	defer i.values.Release()
	batch := i.tables.batch
	i.tables.batch = nil
	return i.engine.commitRemoval(batch)
}

func (i *Import) releaseSpace() {
	if i.Space != nil {
		i.Space.Release()
	}
}

func (i *Import) releaseBase() {
	if i.base != nil {
		i.engine.imports.removeBase(i.base)
		i.base = nil
	}
}

func (i *Import) ingestTables(replaced keyspace.Span) error {
	// Even an ingestion that fails may be durable, so Abort must not delete the values.
	defer i.values.Release()
	i.engine.removalMutex.RLock()
	defer i.engine.removalMutex.RUnlock()
	imports := &i.engine.imports
	// The ingestion may wait for a flush, during which a new base and then all commits would wait for a shared lock.
	// So it marks the bases afterwards too, before its caller gives up its claim on these keys.
	markBases := func() {
		imports.mutex.RLock()
		defer imports.mutex.RUnlock()
		imports.markRange(makeSpanRange(tagVersion, i.shard.Span()))
		imports.markRange(makeSpanRange(tagVersion, replaced))
	}
	markBases()
	defer markBases()
	return i.engine.db.Ingest(context.Background(), i.tables.paths)
}

// stageExcess stages the deletion of replaced's data beyond the shard's end.
func (i *Import) stageExcess(replaced keyspace.Span) error {
	span := i.shard.Span()
	if !bytes.Equal(replaced.Start, span.Start) {
		return fmt.Errorf("the replaced span starts at %.64q, expected %.64q", replaced.Start, span.Start)
	}
	excess := keyspace.Span{Start: span.End, End: replaced.End}
	if len(span.End) == 0 || excess.IsEmpty() {
		return nil
	}
	for _, keys := range makeDataRanges(excess) {
		if err := i.tables.startRange(keys); err != nil {
			return err
		}
	}
	return i.tables.finishRange()
}

// flushReplacedShards flushes the engine if it holds the shard, or another one in its span or in replaced. An ingestion that
// overlaps a memtable blocks all commits during the flush, and one that does not would be durable without the batches before it.
//
// Otherwise no unflushed batch concerns these keys: a shard gets keys only together with its state, or from a shard that has them.
func (i *Import) flushReplacedShards(replaced keyspace.Span, flush func() error) error {
	if i.base != nil { // The versions that the import has omitted must be durable.
		return flush()
	}
	isReplaced := func(state *wire.ShardState) bool {
		span := state.Shard.Span()
		return state.Shard.ID() == i.shard.ID() || span.Overlaps(i.shard.Span()) || span.Overlaps(replaced)
	}
	// The shard's own state comes first, so that replacing every shard does not decode all states for each.
	for _, search := range []struct {
		keys      keyRange
		isDurable bool
	}{{makeShardRange(tagState, i.shard.ID()), false}, {makeTagRange(tagState), false}, {makeTagRange(tagState), true}} {
		var states []*wire.ShardState
		err := i.engine.withIterator(&pebble.IterOptions{OnlyReadGuaranteedDurable: search.isDurable}, func(iterator *pebble.Iterator) (err error) {
			states, err = readStates(iterator, search.keys)
			return err
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(states, isReplaced) {
			return flush()
		}
	}
	return i.engine.getFailure()
}

// Abort removes the staged files. It does nothing after Install or another Abort.
func (i *Import) Abort() {
	defer i.releaseSpace()
	i.phase = phaseClosed
	i.releaseBase()
	// The next Open clears the staging directory, and the cleaner finds a value file.
	if err := errors.Join(i.tables.removeFiles(), i.values.Abort()); err != nil {
		i.engine.options.Logger.Warn("cannot discard the staged files of an import", "error", err)
	}
}
