package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

const (
	// A round copies at most maxRoundBytes, an eighth of the value files and a quarter of the disk's headroom before it frees any,
	// but at least one file. The log, compactions and imports use the same headroom meanwhile.
	maxRoundBytes, roundDivisor, roundHeadroomDivisor = 256 << 20, 8, 4
	// readAheadBytes makes a few large reads of a file. One for each value would fill the queue that the log's syncs use.
	readAheadBytes = 512 << 10
	// relocationsPerCommit bounds the time for which removals wait.
	relocationsPerCommit = 64
	relocationBytes      = int64(unsafe.Sizeof(relocation{}))
)

// relocation moves the value of one version.
type relocation struct {
	key      []byte
	from, to valuefile.Pointer
}

// countWithinBudget returns the length of the longest prefix of files whose cost is at most budget, and at least 1.
func countWithinBudget(files []fileUsage, budget int64, getCost func(fileUsage) int64) int {
	for count, file := range files {
		budget -= getCost(file)
		if budget < 0 {
			return max(count, 1)
		}
	}
	return len(files)
}

// cleanFiles retires victims, in order. It scans the keys once for as many as fit in memory.
// A thorough cycle ends when puts resume, as after a restart.
func (c *cleaning) cleanFiles(victims []fileUsage) error {
	e := c.engine
	relocationsByFile := map[valuefile.ID][]relocation{}
	for len(victims) > 0 && c.shouldContinue(victims[0]) {
		// The cleaner survives ENOSPC, but a concurrent write of the log or the engine does not.
		if uint64(victims[0].liveBytes) > e.compactor.readFreeBytes() {
			delete(relocationsByFile, victims[0].ID)
			victims = victims[1:] // A later file may have fewer live bytes.
			continue
		}
		if len(relocationsByFile) == 0 {
			for _, victim := range victims[:countWithinBudget(victims, e.options.getRelocationBytes(), func(f fileUsage) int64 { return f.indexBytes })] {
				relocationsByFile[victim.ID] = nil
			}
			if err := c.collectRelocations(relocationsByFile, victims); err != nil {
				return err
			}
		}
		roundBytes := int64(min(maxRoundBytes, uint64(e.valueFiles.Size()/roundDivisor), c.GetDiskHeadroom()/roundHeadroomDivisor))
		if c.IsDiskFull() {
			roundBytes = 0
		}
		count := countWithinBudget(victims[:len(relocationsByFile)], roundBytes, func(f fileUsage) int64 { return f.liveBytes })
		if err := c.runRound(victims[:count], relocationsByFile); errors.Is(err, syscall.ENOSPC) && e.getFailure() == nil {
			return nil // The copies are deleted, and a later cycle tries again.
		} else if err != nil {
			return err
		}
		if mayCopy, err := c.freeRetired(); err != nil || !mayCopy {
			return err
		}
		victims = victims[count:]
	}
	return nil
}

// collectRelocations fills relocationsByFile, whose keys are the first of victims.
func (c *cleaning) collectRelocations(relocationsByFile map[valuefile.ID][]relocation, victims []fileUsage) error {
	if !slices.ContainsFunc(victims[:len(relocationsByFile)], func(victim fileUsage) bool { return victim.liveBytes > 0 }) {
		return nil
	}
	_, err := c.visitPointers(func(key []byte, pointer valuefile.Pointer, _ bool) {
		if relocations, isVictim := relocationsByFile[pointer.File]; isVictim {
			relocationsByFile[pointer.File] = append(relocations, relocation{key: bytes.Clone(key), from: pointer})
		}
	})
	return err
}

// runRound retires victims, and removes them from relocationsByFile.
func (c *cleaning) runRound(victims []fileUsage, relocationsByFile map[valuefile.ID][]relocation) error {
	e := c.engine
	var ids []valuefile.ID
	var relocations []relocation
	for _, victim := range victims {
		ordered := relocationsByFile[victim.ID]
		slices.SortFunc(ordered, func(a, b relocation) int { return cmp.Compare(a.from.Offset, b.from.Offset) })
		ids, relocations = append(ids, victim.ID), append(relocations, ordered...)
		delete(relocationsByFile, victim.ID)
	}
	c.updateUrgency()
	costFactor := computeCostFactor(victims, len(relocations))
	writer := e.valueFiles.NewWriter()
	totalBytes, garbageBytes := sumUsage(victims)
	e.compactor.copyingBytes.Add(totalBytes - garbageBytes)
	err := c.copyValues(relocations, writer, costFactor)
	e.compactor.copyingBytes.Add(garbageBytes - totalBytes)
	if err != nil {
		return errors.Join(err, writer.Abort())
	}
	defer writer.Release()
	slices.SortFunc(relocations, func(a, b relocation) int { return bytes.Compare(a.key, b.key) })
	for batch := range slices.Chunk(relocations, relocationsPerCommit) {
		e.options.SimulateLatency()
		c.paceWork(costFactor * float64(len(batch)*relocationCost))
		if err := e.replacePointers(batch); err != nil {
			return err
		}
	}
	// safeguard: cleaner-flush
	if err := e.Flush(); err != nil {
		return err
	}
	e.valueFiles.Retire(ids)
	c.retiredCount += len(ids)
	return e.fail(e.valueFiles.SaveInventory())
}

// copyValues sets the destinations of relocations, and makes them durable.
func (c *cleaning) copyValues(relocations []relocation, writer *valuefile.Writer, costFactor float64) error {
	files := c.engine.valueFiles
	var window valuefile.Extent
	for index := range relocations {
		from := relocations[index].from
		c.paceWork(costFactor * float64(from.Length))
		if from.File != window.File || from.Offset+int64(from.Length) > window.Offset+window.Length {
			window = valuefile.Extent{File: from.File, Offset: from.Offset, Length: readAheadBytes}
			files.Prefetch(window)
		}
		value, err := files.Read(from)
		if err = cmp.Or(c.engine.fail(err), c.ctx.Err()); err != nil {
			return err
		}
		if relocations[index].to, err = writer.Append(value); err != nil {
			return err
		}
	}
	return writer.Finish()
}

// replacePointers skips the versions that were removed or imported since the scan. Writing one would bring a deleted value back.
func (d *database) replacePointers(relocations []relocation) error {
	// safeguard: cleaner-excludes-removals
	d.removalMutex.Lock()
	// safeguard: cleaner-excludes-removals
	defer d.removalMutex.Unlock()
	batch := d.db.NewBatch()
	var encoded []byte
	err := d.withIterator(nil, func(iterator *pebble.Iterator) error {
		for _, next := range relocations {
			if !iterator.SeekPrefixGE(next.key) || !bytes.Equal(iterator.Key(), next.key) {
				// safeguard: cleaner-rechecks-pointers
				if err := iterator.Error(); err != nil {
					return err
				}
				continue
			}
			current, err := readPointer(iterator)
			// safeguard: cleaner-copies-live-values
			if err == nil && current == next.from {
				encoded = next.to.AppendTo(encoded[:0])
				err = batch.Set(next.key, encoded, nil)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	return d.applyBatch(batch)
}
