package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// writePartialExample continues writeExample with a round at 50, in which the shard of laggingTenant stays at 40.
func writePartialExample(t *testing.T, laggingTenant keyspace.TenantID, changes ...*wire.Item) (*Archive, []*wire.Section) {
	a, _ := writeExample(t, nil)
	previous, err := a.ReadLatest(t.Context())
	require.NoError(t, err)
	span, sections := keyspace.TenantSpan(laggingTenant), uploadItems(t, a, 5, 2, changes...)
	_, err = a.WriteManifest(t.Context(), &wire.Manifest{
		Number: 5, PreviousSha256: previous.SHA256, Since: 40, Until: 40, RoundUntil: 50, Generations: previous.Generations, Changes: sections,
		Positions: []*wire.SpanPosition{{StartKey: span.Start, EndKey: span.End, Evidence: &wire.Evidence{Timestamp: 40}}},
	})
	require.NoError(t, err)
	return a, sections
}

func TestLastTimestampOfADeletedTenantFollowsItsOwnWindow(t *testing.T) {
	deletion := &wire.Item{Key: []byte("name/acme"), Deleted: true, Timestamp: 46}
	for laggingTenant, expected := range map[keyspace.TenantID]hlc.Timestamp{1: 40, 2: 45} {
		a, _ := writePartialExample(t, laggingTenant, deletion)
		last, err := a.FindLastTimestamp(t.Context(), task.System{}, "acme", 0)
		require.NoError(t, err)
		require.Equal(t, expected, last, "tenant %d lags", laggingTenant)
	}
}

func TestGenerationsHaveTheSectionsOfPartialManifests(t *testing.T) {
	for _, laggingTenant := range []keyspace.TenantID{keyspace.CatalogTenant, 2} {
		a, sections := writePartialExample(t, laggingTenant, makeVersion("a", "late", 45))
		require.NoError(t, a.VisitGenerations(t.Context(), task.System{}, func(plan *Plan, _ Window) (bool, error) {
			require.True(t, slices.ContainsFunc(plan.Changes, func(section *wire.Section) bool { return section.ObjectName == sections[0].ObjectName }), "tenant %d lags", laggingTenant)
			return true, nil
		}))
	}
}
