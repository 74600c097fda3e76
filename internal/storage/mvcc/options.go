package mvcc

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// DefaultMemoryBytes is the default of Options.MemoryBytes.
const DefaultMemoryBytes = 512 << 20

// Gets use the last level's filters while the tables are at most maxFilteredTableFactor times the memory. Filters are about 1%
// of the tables, and a filter that misses the cache costs far more than the block that it may save (journal/measurements/storage-cpu.md).
const maxFilteredTableFactor = 16

// minBlobValueBytes is the size from which a value is not worth its copies in the compactions of keys.
const minBlobValueBytes = 256

// Options configures an Engine. The zero value is valid.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// MemoryBytes is shared by the memtables and the block cache.
	MemoryBytes int64
	// MaxOpenFiles bounds the cache of open files. The default and the maximum are 10,000.
	MaxOpenFiles int
	// Space defaults to an allocator of the volume that is never sampled, and so never full.
	Space DiskSpace
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// OnFatal receives the first I/O error or checksum mismatch, on any goroutine. It must stop the
	// node (S6), and must neither block nor call the Engine.
	OnFatal func(error)
	// Abort, if set, follows OnFatal where Pebble cannot continue, and may end the process. If it returns, the goroutine panics.
	Abort func(error)
	// Pace, if set, is called often by flushes, compactions, sweeps, scans and exports. It may block to let requests run.
	// urgency rises from 0 to 1 as that kind of work falls behind the writes. It is down to -1 for work that can wait.
	Pace func(urgency float64)
	// pacesShortScans lets a test count, through Pace, every key that a scan visits.
	pacesShortScans bool
	// AdmitLargeValue, if set, is called before a Reader fetches a large value, and release afterwards. It may block.
	AdmitLargeValue func(byteCount int64) (release func())
	// Now, if set, times the reads of value files, so that a scan prefetches them only once it has waited for the disk.
	Now func() time.Time
	// PermitsEarlierBuild, if set, reports whether a build without cluster version 4 may still open the directory.
	PermitsEarlierBuild func() bool
	// ManualFlush turns off background flushes and compactions, so that the durable state depends only
	// on the calls made, as long as less than 128 MiB is written between flushes. It is for the
	// simulator: without compactions, reads slow down with every flush (journal/measurements/storage-tuning.md).
	ManualFlush bool
	// SeparatesEagerly separates values from 64 bytes on, however small their share of the log, and keeps no more garbage on a spacious disk.
	// The cleaner then copies nearly all of them, so it is for tests, which reach the cleaner with little data (journal/decisions/value-files.md).
	SeparatesEagerly bool
	// MaxBatchedImportBytes is the size up to which an Import is installed as a batch instead of tables. The default is a 32nd of a memtable.
	MaxBatchedImportBytes int64
	// SimulateLatency, if set, is called before and after each Flush, after each ingestion and before the cleaner commits, on the
	// caller's goroutine and without a lock. The simulator lets virtual time pass in it.
	SimulateLatency func()
}

func (o Options) withDefaults(directory string) Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Space == nil {
		o.Space = diskspace.New(o.FS, directory)
	}
	if o.Pace == nil {
		o.Pace = func(float64) {}
	}
	if o.Now == nil {
		o.Now = func() time.Time { return time.Time{} }
	}
	if o.SimulateLatency == nil {
		o.SimulateLatency = func() {}
	}
	if o.PermitsEarlierBuild == nil {
		o.PermitsEarlierBuild = func() bool { return false }
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.MemoryBytes = cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	o.MaxBatchedImportBytes = cmp.Or(o.MaxBatchedImportBytes, o.getMemtableBytes()/32)
	o.MaxOpenFiles = min(cmp.Or(o.MaxOpenFiles, math.MaxInt), 10_000)
	return o
}

func (o Options) getOpenValueFileCount() int { return o.MaxOpenFiles / 3 }

func (o Options) getRelocationBytes() int64 { return o.MemoryBytes / 16 }

// getMemtableBytes returns a sixth of the memory, since up to five memtables exist while flushes are behind.
// A small budget gets up to a quarter, because flushes of less than 32 MiB cost much more CPU.
func (o Options) getMemtableBytes() int64 {
	return min(max(o.MemoryBytes/6, min(o.MemoryBytes/4, 32<<20), 256<<10), 128<<20)
}

// makePebbleOptions returns the settings that storage-tuning.md, storage-write-cost.md and storage-structure.md in journal/measurements measure.
func (e *Engine) makePebbleOptions() *pebble.Options {
	memtableBytes := e.options.getMemtableBytes()
	e.compactor.limits.Store(new(compactionLimits))
	options := &pebble.Options{
		FS:                          monitoredFS{&tableFS{e.options.FS, e.pendingWork.paceTableWrite, &e.compactor}, e},
		Comparer:                    comparer,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   e.options.MemoryBytes,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		LBaseMaxBytes:               2 * memtableBytes,
		L0StopWritesThreshold:       100,
		MaxManifestFileSize:         int64(e.options.Space.ReadCleanupBytes() / manifestSpaceDivisor),
		MaxOpenFiles:                e.options.MaxOpenFiles - e.options.getOpenValueFileCount(),
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{newSizeCollector, newTimestampCollector, newExpiryCollector},
		CompactionConcurrencyRange:  e.compactor.getConcurrency,
		Logger:                      pebbleLogger{e},
		EventListener: &pebble.EventListener{
			FlushBegin: func(pebble.FlushInfo) {
				e.reclaimer.unflushedBytes.Store(0)
				e.separated.unflushedBytes.Store(0)
				e.compactor.isFlushStarting.Store(!e.isOpening.Load())
				e.pendingWork.beginFlush()
				e.pendingWork.indexes.beginFlush()
			},
			FlushEnd: func(pebble.FlushInfo) {
				e.pendingWork.endFlush()
				e.pendingWork.indexes.endFlush()
			},
			CompactionEnd:        e.compactor.finishCompaction,
			ManifestCreated:      e.manifests.activateManifest,
			BlobFileRewriteBegin: e.rewrites.beginRewrite,
			BlobFileRewriteEnd:   e.rewrites.finishRewrite,
			BackgroundError:      func(err error) { _ = e.fail(ignoreNoSpace(err)) },
			DataCorruption:       func(info pebble.DataCorruptionInfo) { _ = e.fail(fmt.Errorf("file %s: %w", info.Path, info.Details)) },
		},
	}
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy:   bloom.FilterPolicy(10),
		IndexBlockSize: 32 << 10,
		// A block that ends between two versions of a key repeats that key twice, in the next block and in the index. So a block
		// has room for several versions of the longest key, and ends before a key that does not fit, however little it holds.
		BlockSize: keyspace.MaxKeyBytes + 256, BlockSizeThreshold: 10,
	}
	options.TargetFileSizes[0] = memtableBytes / 4
	// An ingestion that is queued as a memtable returns before it is durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// An excise would hide a table's sizeProperty.
	options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	// Reads of hot keys must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = e.getValueSeparationPolicy
	options.Experimental.SpanPolicyFunc = e.compactor.getSpanPolicy
	if e.options.ManualFlush {
		// Memtables start at 256 KiB and double, and Pebble flushes them at half of this size.
		options.MemTableSize = 512 << 20
		options.L0StopWritesThreshold = math.MaxInt32
		options.DisableAutomaticCompactions = true
		options.DisableTableStats = true
		options.Experimental.FileCacheShards = 1
	}
	options.EnsureDefaults()
	e.compactor.limitTableSizes(options)
	return options
}

// getValueSeparationPolicy keeps large values in blob files, which compactions of keys do not rewrite.
// At a limited depth they would rewrite live values, only to put them in key order.
func (e *Engine) getValueSeparationPolicy() pebble.ValueSeparationPolicy {
	policy := pebble.ValueSeparationPolicy{
		Enabled: true, MinimumSize: minBlobValueBytes, MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: busyGarbageRatio,
	}
	if e.reclaimer.isThorough() || e.reclaimer.isRewritingPurged.Load() {
		policy.TargetGarbageRatio = e.reclaimer.getThoroughGarbageRatio()
	}
	return policy
}

type pebbleLogger struct {
	engine *Engine
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.engine.options.Logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.engine.options.Logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: after a failed manifest write, Pebble would delete files that the manifest may name.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = l.engine.fail(fmt.Errorf(format, arguments...))
	l.engine.abort()
}
