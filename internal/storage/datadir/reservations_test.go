package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestLatestReleasedDeclarationsAreDurable(t *testing.T) {
	const lastID = maxReleasedIDCount + 2
	directory := openDirectory(t, vfs.NewMem())
	for id := uint64(1); id <= lastID; id++ {
		require.NoError(t, directory.SaveReservations([]*wire.Declaration{{Id: id}}))
	}
	directory.reservations.Store(nil)
	require.NoError(t, directory.loadReservations())
	for id, expected := range map[uint64]bool{1: false, 2: true, lastID - 1: true, lastID: false, lastID + 1: false} {
		require.Equal(t, expected, directory.HasReleasedDeclaration(id), "declaration %d", id)
	}
}
