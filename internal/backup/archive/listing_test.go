package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// reversedStore lists the oldest manifests first, and ignores startAfter.
type reversedStore struct{ *storetest.Memory }

func (s reversedStore) List(ctx context.Context, directory, _ string, limit int) ([]string, error) {
	names, err := s.Memory.List(ctx, directory, "", 1<<20)
	slices.Reverse(names)
	return names[:min(limit, len(names))], err
}

func writeNumbered(t *testing.T, a *Archive, number uint64) *Manifest {
	manifest, err := a.WriteManifest(t.Context(), &wire.Manifest{
		Number: number, Generations: []*wire.Generation{{FirstNumber: min(number, 3)}}, Changes: uploadItems(t, a, number, 1, makeVersion("a", "b", number)),
	})
	require.NoError(t, err)
	return manifest
}

func TestNewestManifestIsFoundInAnUnorderedListing(t *testing.T) {
	a := &Archive{Store: reversedStore{&storetest.Memory{}}}
	for number := uint64(1); number < 100; number++ {
		writeNumbered(t, a, number)
		latest, err := a.ReadLatest(t.Context())
		require.NoError(t, err)
		require.Equal(t, number, latest.Number)
	}
}

func TestNewestManifestIsFoundIfAbsentObjectsAreDenied(t *testing.T) {
	a := &Archive{Store: storetest.Faulty{Store: &storetest.Memory{}, Intercept: func(_ context.Context, _ storetest.Operation, _ string, execute func() error) error {
		if err := execute(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return objectstore.ErrAccessDenied
	}}}
	writeNumbered(t, a, 1)
	latest, err := a.ReadLatest(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, latest.Number)
}

func TestPruneDeletesNoLiveObjectThatIsListed(t *testing.T) {
	store, expected := &storetest.Memory{}, &storetest.Memory{}
	a := &Archive{Store: reversedStore{store}}
	var latest *Manifest
	for number := uint64(1); number <= 5; number++ {
		if latest = writeNumbered(t, a, number); number >= 3 {
			writeNumbered(t, &Archive{Store: expected}, number)
		}
	}
	require.NoError(t, a.Prune(t.Context(), task.System{}, latest, func() {}))
	require.Equal(t, expected.ListAll(), store.ListAll())
}

func TestDamageIsConfirmedOnlyByAReaderOfTheBackup(t *testing.T) {
	key := makeTestKey(t, 1)
	a, store := writeExample(t, key)
	manifest, err := a.ReadManifest(t.Context(), 4)
	require.NoError(t, err)
	section := manifest.Changes[0]
	outdated, outdatedStore := writeExample(t, key)
	for _, name := range []string{MakeManifestName(4), section.ObjectName} {
		require.NoError(t, outdatedStore.Delete(t.Context(), name))
	}
	for _, reader := range []*Archive{{Store: &storetest.Memory{}, Key: key}, {Store: store}, outdated} {
		_, err := reader.ReadConfirmedSection(t.Context(), section)
		require.ErrorContains(t, err, "nor the manifests")
		require.NotErrorIs(t, err, ErrDamaged)
	}
	require.NoError(t, store.Delete(t.Context(), section.ObjectName))
	_, err = a.ReadConfirmedSection(t.Context(), section)
	require.ErrorIs(t, err, ErrDamaged)
}
