package restore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

func formatItem(item *wire.Item) string {
	return fmt.Sprintf("%d/%s=%s", item.TenantId, item.Key, item.Value)
}

// uploadSections ends a section after each item for which endsSection is true.
func uploadSections(t require.TestingT, source *archive.Archive, number uint64, items []*wire.Item, endsSection func() bool) []*wire.Section {
	object := source.NewObjectWriter(number, 0, 0)
	for _, item := range items {
		if object.Add(item); endsSection() {
			object.EndSection()
		}
	}
	sections, err := object.Upload(context.Background())
	require.NoError(t, err)
	return sections
}

// replayVersions returns the values at the timestamp that getTimestamp has for their key. versions are oldest first.
func replayVersions(versions []*wire.Item, getTimestamp func(*wire.Item) uint64) (state []*wire.Item) {
	for _, version := range versions {
		if version.Timestamp <= getTimestamp(version) {
			state = append(slices.DeleteFunc(state, func(item *wire.Item) bool { return compareKeys(item, version) == 0 }), version)
		}
	}
	slices.SortFunc(state, compareKeys)
	return slices.DeleteFunc(state, (*wire.Item).GetDeleted)
}

// planWithSections returns tasks that all have their sections.
func planWithSections(t require.TestingT, span keyspace.Span, sections *archive.SectionList, minCost int64) []*plannedTask {
	tasks, err := planTasks(context.Background(), span, sections, minCost)
	require.NoError(t, err)
	require.NoError(t, assignSections(context.Background(), tasks, sections))
	return tasks
}

func TestTasksWriteEachValueOfTheStateOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var versions []*wire.Item
		for index := range rapid.IntRange(3, 150).Draw(t, "version count") {
			versions = append(versions, &wire.Item{
				TenantId: rapid.Uint64Range(0, 4).Draw(t, "tenant"), Key: []byte(rapid.StringOfN(rapid.RuneFrom([]rune("abc")), 1, 2, -1).Draw(t, "key")),
				Value: fmt.Append(nil, index), Deleted: rapid.IntRange(0, 3).Draw(t, "kind") == 0, Timestamp: uint64(index + 1),
			})
		}
		since := rapid.IntRange(0, len(versions)/2).Draw(t, "start of the full backup")
		at := rapid.IntRange(since, len(versions)).Draw(t, "restored timestamp")
		readAt := rapid.SliceOfN(rapid.IntRange(since, at), 3, 3).Draw(t, "timestamps of the full backup")
		source, endsSection := &archive.Archive{Store: &storetest.Memory{}}, func() bool { return rapid.IntRange(0, 3).Draw(t, "section end") == 0 }
		full := uploadSections(t, source, 1, replayVersions(versions, func(item *wire.Item) uint64 { return uint64(readAt[item.Key[0]-'a']) }), endsSection)
		changes := uploadSections(t, source, 2, versions[since:], endsSection)
		tenants := tenantSet(rapid.SliceOfNDistinct(rapid.Uint64Range(1, 4), 1, 4, rapid.ID).Draw(t, "restored tenants"))
		slices.SortFunc(tenants, compareTenants)

		var expected, actual []string
		for _, item := range replayVersions(versions, func(*wire.Item) uint64 { return uint64(at) }) {
			if slices.Contains(tenants, item.TenantId) {
				expected = append(expected, formatItem(item))
			}
		}
		reader := &Reader{Runtime: task.System{}, ReadSection: source.ReadSection, ChangeBytes: rapid.IntRange(1, 4000).Draw(t, "memory")}
		run := NewRun(Config{Options: &wire.RestoreOptions{}}, nil)
		sections, err := (&archive.SectionList{Full: full, Changes: changes}).Select(context.Background(), tenants.overlapsSection)
		require.NoError(t, err)
		for _, planned := range planWithSections(t, tenants.getSpan(), sections, rapid.Int64Range(1, 500_000).Draw(t, "task cost")) {
			require.False(t, planned.span.IsEmpty())
			require.NoError(t, reader.visitState(context.Background(), run.encodeTask(planned, tenants, &wire.RestoreProgress{At: uint64(at)}), func(item *wire.Item) error {
				actual = append(actual, formatItem(item))
				return nil
			}))
		}
		require.Equal(t, expected, actual, "the state at the restored timestamp differs")
	})
}

func TestChangesStayWithinTheirMemory(t *testing.T) {
	changes := changeSet{write: &wire.RestoreWrite{At: uint64(hlc.Max), TenantIds: []uint64{1}}, span: keyspace.TenantSpan(1), maxBytes: 10_000}
	for index := range 1000 {
		require.NoError(t, changes.add(&wire.Item{TenantId: 1, Key: fmt.Appendf(nil, "%03d", index*37%1000), Value: make([]byte, 100), Timestamp: 1}))
		require.LessOrEqual(t, len(changes.items)*changes.items[0].MeasureMemory(), changes.maxBytes)
	}
	changes.compact()
	require.Equal(t, keyspace.MakeKey(1, fmt.Appendf(nil, "%03d", len(changes.items))), changes.span.End)
}

func TestWideChangesAreNotReadByEveryTask(t *testing.T) {
	makeSection := func(first, last int) *wire.Section {
		return &wire.Section{RawBytes: 1 << 20, FirstKey: keyspace.MakeKey(1, fmt.Appendf(nil, "%04d", first)), LastKey: keyspace.MakeKey(1, fmt.Appendf(nil, "%04d", last))}
	}
	var full, changes []*wire.Section
	for index := range 1000 {
		full, changes = append(full, makeSection(index, index)), append(changes, makeSection(index/250*250, index/250*250+249))
	}
	require.Len(t, planWithSections(t, keyspace.TenantSpan(1), &archive.SectionList{Full: full}, minTaskCost), 63)
	tasks, readCount := planWithSections(t, keyspace.TenantSpan(1), &archive.SectionList{Full: full, Changes: changes}, minTaskCost), 0
	for _, planned := range tasks {
		readCount += len(planned.changes)
	}
	require.GreaterOrEqual(t, len(tasks), 8)
	require.LessOrEqual(t, readCount, len(changes)+readsPerWrite*(len(full)+len(changes)))
	require.True(t, bytes.Equal(keyspace.TenantSpan(1).End, tasks[len(tasks)-1].span.End))
}
