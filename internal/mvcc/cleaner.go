package mvcc

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/valuefile"
)

// The cleaner returns the space of deleted values in value files (G7). It does not decide what is garbage: a value
// is live exactly while Pebble has a pointer to it, however that is removed. One cycle has these steps:
//
//  1. List the sealed files. No pointer to them can appear later, so a later scan of the keys sees all that matter.
//  2. Scan the keys for each file's live bytes, and choose the emptiest files.
//  3. Scan the keys for the pointers to those. Copy their values to new files, and sync these.
//  4. Replace each pointer that still exists.
//  5. Flush, which also makes the deletions durable that the scan has relied on, and retire the files.
//
// Counts of live bytes only schedule this. Stored counts would have to follow range deletions and imports, and one
// wrong count would lose data. A cycle waits for garbage in proportion to the data, so its scans cost a constant for each write.
type cleaning struct {
	engine       *Engine
	ctx          context.Context
	isDiskFull   func() bool
	urgency      float64
	retiredCount int
}

// cleaningRatios are the shares of garbage in the sealed files at which a cycle starts and ends.
// Each is above the share of the log's headers and keys, or every file would be copied.
type cleaningRatios struct{ start, end float64 }

var busyCleaning, idleCleaning = cleaningRatios{0.33, 0.23}, cleaningRatios{0.16, 0.12}

// maxUnflushedSeparatedBytes bounds the log that a restart replays. Pointers alone would fill a memtable only after gigabytes.
const maxUnflushedSeparatedBytes = 512 << 20

// fileUsage is a sealed file with its live values.
type fileUsage struct {
	valuefile.SealedFile
	liveBytes int64
	// indexBytes is the memory that their relocation takes.
	indexBytes  int64
	lastPointer valuefile.Pointer
}

// CleanValues runs a cycle of the cleaner if one is due. One task calls it about once a second.
func (e *Engine) CleanValues(ctx context.Context, isDiskFull func() bool) (retiredCount int, err error) {
	if e.separated.unflushedBytes.Load() >= maxUnflushedSeparatedBytes {
		if err := e.Flush(); err != nil {
			return 0, err
		}
	}
	c := &cleaning{engine: e, ctx: ctx, isDiskFull: isDiskFull}
	if mayCopy, err := c.freeRetired(); err != nil || !mayCopy {
		return 0, err
	}
	ratios := busyCleaning
	if c.prefersSpace() {
		ratios = idleCleaning
	}
	sealed := e.valueFiles.ListSealed()
	if e.estimateGarbageRatio(sealed, c.prefersSpace()) <= ratios.start {
		return 0, nil
	}
	files, err := c.measureFiles(sealed)
	if err == nil {
		err = c.cleanFiles(chooseVictims(files, ratios.end))
	}
	return c.retiredCount, err
}

// SetDiskHeadroom takes the bytes that can be written until puts are refused.
func (e *Engine) SetDiskHeadroom(byteCount uint64) {
	e.space.isHeadroomLow.Store(byteCount < uint64(e.estimateBytesBetweenCycles()))
}

// estimateBytesBetweenCycles returns how much the value files of a busy node grow from one cycle to the next.
func (e *Engine) estimateBytesBetweenCycles() int64 {
	return int64(float64(e.valueFiles.Size()) * (busyCleaning.start - busyCleaning.end) / (1 - busyCleaning.end))
}

func (c *cleaning) prefersSpace() bool {
	return c.engine.space.isIdle.Load() || c.engine.space.isHeadroomLow.Load() || c.isDiskFull()
}

// freeRetired reports false while open views keep retired files on a full disk, where more copies would use up the reserve.
func (c *cleaning) freeRetired() (mayCopy bool, err error) {
	files, keepBytes := c.engine.valueFiles, int64(0)
	if !c.prefersSpace() {
		// The log takes about this much before the next cycle, so keeping it does not raise the peak.
		keepBytes = c.engine.estimateBytesBetweenCycles()
	}
	hasPinnedFiles, err := files.FreeRetired(keepBytes)
	return !hasPinnedFiles || !c.isDiskFull(), c.engine.fail(err)
}

// estimateGarbageRatio returns the share of garbage in sealed.
//
// The counters miss values that were removed before their flush or before their file was sealed. Files that were
// never measured therefore count as garbage too: wholly if isThorough, and otherwise by a third.
func (e *Engine) estimateGarbageRatio(sealed []valuefile.SealedFile, isThorough bool) float64 {
	var totalBytes, unmeasuredBytes int64
	garbageBytes := e.separated.removedBytes.Load()
	for _, file := range sealed {
		liveBytes, isMeasured := e.liveBytesByFile[file.ID]
		if !isMeasured {
			liveBytes, unmeasuredBytes = file.ReferencedBytes, unmeasuredBytes+file.Size
		}
		totalBytes, garbageBytes = totalBytes+file.Size, garbageBytes+file.Size-liveBytes
	}
	if !isThorough {
		unmeasuredBytes /= 3
	}
	return float64(min(max(garbageBytes, unmeasuredBytes), totalBytes)) / float64(max(totalBytes, 1))
}

// updateUrgency rises to 1 when the garbage is twice what starts a cycle.
func (c *cleaning) updateUrgency() {
	c.urgency = computeUrgency(c.engine.estimateGarbageRatio(c.engine.valueFiles.ListSealed(), false), busyCleaning.start, 2*busyCleaning.start)
}

// visitPointers calls visit for each pointer in a new view. key is valid only during the call.
func (c *cleaning) visitPointers(visit func(key []byte, pointer valuefile.Pointer)) error {
	const keysPerPace = 64
	c.updateUrgency()
	err := c.engine.withIterator(makeTagRange(tagVersion).makeIteratorOptions(), func(iterator *pebble.Iterator) error {
		for keyCount, isValid := 0, iterator.First(); isValid; keyCount, isValid = keyCount+1, iterator.Next() {
			if keyCount%keysPerPace == 0 {
				c.engine.options.Pace(c.urgency)
				if c.ctx.Err() != nil {
					return nil
				}
			}
			if getSeparatedBytes(iterator.Key()) > 0 {
				pointer, err := readPointer(iterator)
				if err != nil {
					return err
				}
				visit(iterator.Key(), pointer)
			}
		}
		return iterator.Error()
	})
	return cmp.Or(err, c.ctx.Err())
}

func readPointer(iterator *pebble.Iterator) (valuefile.Pointer, error) {
	encoded, err := iterator.ValueAndErr()
	if err != nil {
		return valuefile.Pointer{}, err
	}
	return valuefile.DecodePointer(encoded)
}

// measureFiles also fails the engine if a pointer's file is missing or too short.
func (c *cleaning) measureFiles(sealed []valuefile.SealedFile) ([]fileUsage, error) {
	e, usageByFile := c.engine, map[valuefile.ID]fileUsage{}
	removedBytes := e.separated.removedBytes.Load()
	err := c.visitPointers(func(key []byte, pointer valuefile.Pointer) {
		usage := usageByFile[pointer.File]
		usage.liveBytes += int64(pointer.Length)
		usage.indexBytes += relocationBytes + int64(len(key))
		if pointer.Offset >= usage.lastPointer.Offset {
			usage.lastPointer = pointer
		}
		usageByFile[pointer.File] = usage
	})
	for _, id := range slices.Sorted(maps.Keys(usageByFile)) {
		err = cmp.Or(err, e.fail(e.valueFiles.CheckBounds(usageByFile[id].lastPointer)))
	}
	if err != nil {
		return nil, err
	}
	e.separated.removedBytes.Add(-removedBytes)
	e.liveBytesByFile = make(map[valuefile.ID]int64, len(sealed))
	files := make([]fileUsage, len(sealed))
	for index, file := range sealed {
		files[index] = usageByFile[file.ID]
		files[index].SealedFile, e.liveBytesByFile[file.ID] = file, files[index].liveBytes
	}
	return files, nil
}

// chooseVictims returns the files without a live value, followed by the emptiest others that leave garbageRatio.
func chooseVictims(files []fileUsage, garbageRatio float64) []fileUsage {
	var totalBytes, garbageBytes int64
	for _, file := range files {
		totalBytes, garbageBytes = totalBytes+file.Size, garbageBytes+file.Size-file.liveBytes
	}
	slices.SortStableFunc(files, func(a, b fileUsage) int {
		return cmp.Compare(float64(a.liveBytes)*float64(b.Size), float64(b.liveBytes)*float64(a.Size))
	})
	for count, file := range files {
		if file.liveBytes > 0 && float64(garbageBytes) <= garbageRatio*float64(totalBytes) {
			return files[:count]
		}
		totalBytes, garbageBytes = totalBytes-file.Size+file.liveBytes, garbageBytes-file.Size+file.liveBytes
	}
	return files
}
