package restore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

var planMemory = flag.Int("plan.memory", 4<<30, "the --memory of the controller's node in BenchmarkPlanOfADay")

// generationShape describes a generation in which every shard changes in every round. The first rounds upload the full backup.
type generationShape struct{ shardCount, roundCount, fullSectionsPerShard int }

// writeManifests writes no data object.
func (g generationShape) writeManifests(t testing.TB, source *archive.Archive) {
	makeKey := func(shard, index int) []byte {
		return keyspace.MakeKey(1, fmt.Appendf(nil, "parcel/%06d/%06d/events", shard, index))
	}
	previous, completeNumber, checksum := &archive.Manifest{Manifest: &wire.Manifest{}}, g.fullSectionsPerShard+1, make([]byte, 32)
	for number := 1; number <= g.roundCount; number++ {
		generation := &wire.Generation{FirstNumber: 1}
		if number >= completeNumber {
			generation.CompleteNumber, generation.RestorableFrom, generation.RestorableUntil = uint64(completeNumber), uint64(completeNumber), uint64(number)
		}
		manifest := &wire.Manifest{Number: uint64(number), PreviousSha256: previous.SHA256, Since: previous.Until, Until: uint64(number), Generations: []*wire.Generation{generation}}
		for shard := range g.shardCount {
			name := fmt.Sprintf("data/%012d-%032x", number, shard)
			manifest.Positions = append(manifest.Positions, &wire.SpanPosition{StartKey: makeKey(shard, 0), EndKey: makeKey(shard+1, 0), Evidence: &wire.Evidence{Timestamp: manifest.Until}})
			if number > 1 {
				manifest.Changes = append(manifest.Changes, &wire.Section{
					ObjectName: name, RawBytes: 16 << 10, ItemCount: 3, Sha256: checksum, FirstKey: makeKey(shard, number%7), LastKey: makeKey(shard, g.fullSectionsPerShard),
				})
			}
			if index := completeNumber - number; number > 1 && index >= 0 {
				manifest.Full = append(manifest.Full, &wire.Section{
					ObjectName: name, Offset: 1, RawBytes: 1 << 20, ItemCount: 160, Sha256: checksum, FirstKey: makeKey(shard, index), LastKey: append(makeKey(shard, index), 'z'),
				})
			}
		}
		var err error
		previous, err = source.WriteManifest(context.Background(), manifest)
		require.NoError(t, err)
	}
}

// planAllTasks takes the steps of a restore of tenant ID 1.
func planAllTasks(t testing.TB, source *archive.Archive) ([]*plannedTask, *archive.SectionList) {
	ctx := context.Background()
	plan, err := source.PlanRestore(ctx, task.System{}, 0)
	require.NoError(t, err)
	_, err = source.ReadCatalog(ctx, task.System{}, plan)
	require.NoError(t, err)
	sections, err := plan.Select(ctx, tenantSet{1}.overlapsSection)
	require.NoError(t, err)
	tasks, err := planTasks(ctx, keyspace.TenantSpan(1), sections, minTaskCost)
	require.NoError(t, err)
	return tasks, sections
}

func TestPlanAboveItsMemoryHasTheSameTasks(t *testing.T) {
	const planBytes = 1 << 20
	store := &storetest.Memory{}
	generationShape{shardCount: 30, roundCount: 200, fullSectionsPerShard: 40}.writeManifests(t, &archive.Archive{Store: store})
	listTasks := func(maxBytes int) (encoded []string, batchCount int) {
		tasks, sections := planAllTasks(t, &archive.Archive{Store: store, PlanBytes: maxBytes})
		require.Equal(t, maxBytes == 0, len(sections.Full)+len(sections.Changes) > 0, "the plan keeps its sections")
		slices.SortStableFunc(tasks, func(a, b *plannedTask) int { return a.index%5 - b.index%5 })
		require.NoError(t, visitTaskBatches(t.Context(), tasks, sections, func(batch []*plannedTask) error {
			byteCount := 0
			for _, planned := range tasks {
				for _, section := range slices.Concat(planned.full, planned.changes) {
					byteCount += archive.MeasureSection(section)
				}
			}
			require.LessOrEqual(t, byteCount, sections.GetBatchBytes())
			for _, planned := range batch {
				work := NewRun(Config{Options: &wire.RestoreOptions{}}, nil).encodeTask(planned, tenantSet{1}, &wire.RestoreProgress{})
				encoded = append(encoded, string(wire.Marshal(work)))
			}
			batchCount++
			return nil
		}))
		return encoded, batchCount
	}
	expected, _ := listTasks(0)
	actual, batchCount := listTasks(planBytes)
	require.Greater(t, batchCount, 3)
	require.True(t, slices.Equal(expected, actual), "the tasks depend on the memory")
}

func TestVerificationOfALargePlanVisitsEachSectionOnce(t *testing.T) {
	source := &archive.Archive{Store: &storetest.Memory{}, PlanBytes: 64 << 10}
	generationShape{shardCount: 10, roundCount: 100, fullSectionsPerShard: 8}.writeManifests(t, source)
	_, sections := planAllTasks(t, source)
	visitCounts := map[string]int{}
	require.NoError(t, sections.VisitBatches(t.Context(), tenantSet{1}.overlapsSection, func(batch []*wire.Section) error {
		require.LessOrEqual(t, (len(batch)-2)*archive.MeasureSection(batch[0]), source.PlanBytes)
		for _, section := range batch {
			visitCounts[fmt.Sprint(section.ObjectName, section.Offset)]++
			require.Equal(t, 1, visitCounts[fmt.Sprint(section.ObjectName, section.Offset)])
		}
		return nil
	}))
	require.Len(t, visitCounts, 10*(99+8))
}

func TestBoundariesOfLongKeysAreSampled(t *testing.T) {
	sections := &archive.SectionList{}
	for index := range 10_000 {
		key := keyspace.MakeKey(1, fmt.Appendf(nil, "%06d%4000d", index, 0))
		sections.Full = append(sections.Full, &wire.Section{ObjectName: fmt.Sprint(index / 8), Offset: uint64(index % 8), RawBytes: 1 << 20, FirstKey: key, LastKey: key})
	}
	boundaries, _, err := sampleBoundaries(t.Context(), keyspace.TenantSpan(1).Start, sections)
	require.NoError(t, err)
	require.LessOrEqual(t, len(boundaries)*4000, maxSampleBytes)
	sectionCount := 0
	for _, planned := range planWithSections(t, keyspace.TenantSpan(1), sections, minTaskCost) {
		require.Less(t, len(planned.full), 150)
		sectionCount += len(planned.full)
	}
	require.Equal(t, len(sections.Full), sectionCount)
}

// BenchmarkPlanOfADay plans 2 TB in 4,000 shards with a day of rounds, and loads the first batch of tasks. Run it with -benchtime 1x.
func BenchmarkPlanOfADay(b *testing.B) {
	source := &archive.Archive{Store: objectstore.Directory{Root: b.TempDir()}, PlanBytes: *planMemory / 8}
	generationShape{shardCount: 4000, roundCount: 8640, fullSectionsPerShard: 500}.writeManifests(b, source)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(*planMemory / 2)))
	for b.Loop() {
		ctx, cancel := context.WithCancel(b.Context())
		peakBytes := make(chan uint64)
		go func() {
			var peak uint64
			for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				metrics.Read(sample)
				peak = max(peak, sample[0].Value.Uint64())
			}
			peakBytes <- peak
		}()
		tasks, sections := planAllTasks(b, source)
		plannedAfter, errFirstBatch := b.Elapsed(), errors.New("the first batch is loaded")
		require.ErrorIs(b, visitTaskBatches(ctx, tasks, sections, func(batch []*plannedTask) error {
			runtime.GC()
			b.ReportMetric(float64(len(tasks))/float64(len(batch)), "batches")
			return errFirstBatch
		}), errFirstBatch)
		cancel()
		b.ReportMetric(float64(len(tasks)), "tasks")
		b.ReportMetric(plannedAfter.Seconds(), "s/plan")
		b.ReportMetric((b.Elapsed() - plannedAfter).Seconds(), "s/batch")
		b.ReportMetric(float64(<-peakBytes>>20), "peak-live-MiB")
	}
}
