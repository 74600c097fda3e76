package restore

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A task has at least minTaskCost, and a restore has about maxTaskCount at most.
	minTaskCost, maxTaskCount = 16 << 20, 1 << 15
	// Reading a section takes at least as long as reading sectionOverheadBytes more.
	sectionOverheadBytes = 64 << 10
	// readsPerWrite is how many times as fast a node reads a byte as it writes one.
	readsPerWrite = 4
	// maxSampleBytes bounds the keys at which a task may start. Each takes boundaryOverheadBytes beside its length.
	maxSampleBytes, boundaryOverheadBytes = 8 << 20, 100
)

// tenantSet holds tenant IDs in the order of their keys.
type tenantSet []uint64

func compareTenants(a, b uint64) int { return cmp.Compare(bits.Reverse64(a), bits.Reverse64(b)) }

func newTenantSet(tenants []*wire.Tenant) (set tenantSet) {
	for _, tenant := range tenants {
		set = append(set, tenant.Id)
	}
	slices.SortFunc(set, compareTenants)
	return set
}

func (s tenantSet) contains(id uint64) bool {
	_, isFound := slices.BinarySearchFunc(s, id, compareTenants)
	return isFound
}

// getSpan returns the keys from the first tenant to the last. The set is not empty.
func (s tenantSet) getSpan() keyspace.Span {
	return keyspace.Span{Start: keyspace.TenantSpan(keyspace.TenantID(s[0])).Start, End: keyspace.TenantSpan(keyspace.TenantID(s[len(s)-1])).End}
}

// selectOverlapping returns the tenants that can have a key from first to last, both inclusive. An empty last is the end of the key space.
func (s tenantSet) selectOverlapping(first, last keyspace.Key) tenantSet {
	start, _ := slices.BinarySearchFunc(s, uint64(first.Tenant()), compareTenants)
	return s[start:sort.Search(len(s), func(index int) bool {
		return index >= start && len(last) > 0 && compareTenants(s[index], uint64(last.Tenant())) > 0
	})]
}

// overlapsSection reports whether section can have a key of the set.
func (s tenantSet) overlapsSection(section *wire.Section) bool {
	return len(s.selectOverlapping(section.FirstKey, section.LastKey)) > 0
}

func computeReadCost(section *wire.Section) int64 {
	return int64(section.RawBytes) + sectionOverheadBytes
}

func computeWriteCost(section *wire.Section) int64 {
	return loading.ComputeCost(int(section.ItemCount), int(section.RawBytes))
}

// divideByReadCost cuts sections into runs that each end once they have reached maxCost.
func divideByReadCost(sections []*wire.Section, maxCost int64) (runs [][]*wire.Section) {
	first, cost := 0, int64(0)
	for index, section := range sections {
		if cost += computeReadCost(section); cost >= maxCost || index == len(sections)-1 {
			runs, first, cost = append(runs, sections[first:index+1]), index+1, 0
		}
	}
	return runs
}

// computeTaskCost also counts the request for section, which bounds the number of a task's sections.
func computeTaskCost(section *wire.Section) int64 {
	return computeWriteCost(section) + sectionOverheadBytes/readsPerWrite
}

// plannedTask is the keys of the source that one task writes.
type plannedTask struct {
	index int
	span  keyspace.Span
	cost  int64
	// sectionBytes is the sum of archive.MeasureSection over full and changes, which are set only while the task's batch runs.
	sectionBytes  int
	full, changes []*wire.Section
	// targetStart is span.Start in the target.
	targetStart keyspace.Key
}

func (t *plannedTask) GetStart() keyspace.Key { return t.targetStart }
func (t *plannedTask) GetCost() int64         { return t.cost }

// sampleBoundaries returns start and some higher first keys of sections, in order. They take at most maxSampleBytes.
// The chance of a section follows its cost, and its own hash decides, so every process selects the same keys.
func sampleBoundaries(ctx context.Context, start keyspace.Key, sections *archive.SectionList) (boundaries []string, totalCost int64, err error) {
	priorities, threshold, byteCount := map[string]float64{}, 1.0, 0
	err = sections.Visit(ctx, func(section *wire.Section, _ bool) error {
		cost := computeTaskCost(section)
		totalCost += cost
		digest := xxhash.NewWithSeed(section.Offset)
		_, _ = digest.WriteString(section.ObjectName) // It never fails.
		priority := float64(cost) * (1 << 64) / (float64(digest.Sum64()) + 1)
		if priority < threshold || bytes.Compare(section.FirstKey, start) <= 0 {
			return nil
		}
		previous, isSampled := priorities[string(section.FirstKey)]
		if priorities[string(section.FirstKey)] = max(previous, priority); !isSampled {
			byteCount += len(section.FirstKey) + boundaryOverheadBytes
		}
		for byteCount > maxSampleBytes {
			threshold *= 2
			maps.DeleteFunc(priorities, func(key string, priority float64) bool {
				if priority < threshold {
					byteCount -= len(key) + boundaryOverheadBytes
				}
				return priority < threshold
			})
		}
		return nil
	})
	return append([]string{string(start)}, slices.Sorted(maps.Keys(priorities))...), totalCost, err
}

// bucket has the sums over the sections that start between two boundaries, and the change of those over the sections that cross its boundary.
type bucket struct {
	writeCost, taskCost, crossingCostChange int64
	sectionBytes, crossingBytesChange       int
}

// planTasks divides span into tasks without a gap, which have no sections yet. All sections overlap span.
// A section that crosses a boundary is read on both sides, so a task ends only once it is worth reading those again.
func planTasks(ctx context.Context, span keyspace.Span, sections *archive.SectionList, minCost int64) ([]*plannedTask, error) {
	boundaries, totalCost, err := sampleBoundaries(ctx, span.Start, sections)
	if err != nil {
		return nil, err
	}
	findBucket := func(key []byte) int {
		return sort.Search(len(boundaries)-1, func(index int) bool { return boundaries[index+1] > string(key) })
	}
	buckets := make([]bucket, len(boundaries)+1)
	err = sections.Visit(ctx, func(section *wire.Section, _ bool) error {
		first, readCost, byteCount := findBucket(section.FirstKey), computeReadCost(section), archive.MeasureSection(section)
		own, next, end := &buckets[first], &buckets[first+1], &buckets[findBucket(section.LastKey)+1]
		own.writeCost, own.taskCost, own.sectionBytes = own.writeCost+computeWriteCost(section), own.taskCost+computeTaskCost(section), own.sectionBytes+byteCount
		next.crossingCostChange, next.crossingBytesChange = next.crossingCostChange+readCost, next.crossingBytesChange+byteCount
		end.crossingCostChange, end.crossingBytesChange = end.crossingCostChange-readCost, end.crossingBytesChange-byteCount
		return nil
	})
	tasks := []*plannedTask{{span: span}}
	var taskCost, crossingCost int64
	var crossingBytes int
	for index, boundary := range boundaries {
		current := buckets[index]
		crossingCost, crossingBytes = crossingCost+current.crossingCostChange, crossingBytes+current.crossingBytesChange
		if index > 0 && taskCost >= max(minCost, totalCost/maxTaskCount, crossingCost/readsPerWrite) {
			start := keyspace.Key(boundary)
			tasks[len(tasks)-1].span.End, taskCost = start, 0
			tasks = append(tasks, &plannedTask{index: len(tasks), span: keyspace.Span{Start: start, End: span.End}, sectionBytes: crossingBytes})
		}
		last := tasks[len(tasks)-1]
		last.cost, last.sectionBytes, taskCost = last.cost+current.writeCost, last.sectionBytes+current.sectionBytes, taskCost+current.taskCost
	}
	return tasks, err
}

// visitTaskBatches passes tasks to visit in their order, in batches that have their sections until it returns.
func visitTaskBatches(ctx context.Context, tasks []*plannedTask, sections *archive.SectionList, visit func([]*plannedTask) error) error {
	for len(tasks) > 0 {
		count := 1
		for byteCount := tasks[0].sectionBytes; count < len(tasks) && byteCount+tasks[count].sectionBytes <= sections.GetBatchBytes(); count++ {
			byteCount += tasks[count].sectionBytes
		}
		err := assignSections(ctx, tasks[:count], sections)
		if err == nil {
			err = visit(tasks[:count])
		}
		if err != nil {
			return err
		}
		for _, planned := range tasks[:count] {
			planned.full, planned.changes = nil, nil
		}
		tasks = tasks[count:]
	}
	return nil
}

func assignSections(ctx context.Context, tasks []*plannedTask, sections *archive.SectionList) error {
	tasks = slices.SortedFunc(slices.Values(tasks), func(a, b *plannedTask) int { return a.index - b.index })
	err := sections.Visit(ctx, func(section *wire.Section, isFull bool) error {
		first := sort.Search(len(tasks)-1, func(index int) bool { return bytes.Compare(tasks[index].span.End, section.FirstKey) > 0 })
		for _, planned := range tasks[first:] {
			switch {
			case !archive.Overlaps(section, planned.span):
				return nil
			case isFull:
				planned.full = append(planned.full, section)
			default:
				planned.changes = append(planned.changes, section)
			}
		}
		return nil
	})
	for _, planned := range tasks {
		archive.SortByFirstKey(planned.full)
	}
	return err
}
