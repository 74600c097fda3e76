package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestIDsAreNotIssuedAgainAfterARollback(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	kept := f.createTenant("kept", "key", "value")
	rollBack := f.copyDataDirectories()
	undone := f.createTenant("undone", "key", "value")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	undoneSnapshot, err := kept.CreateSnapshot(ctx, time.Hour)
	require.NoError(t, err)
	rollBack()

	other := f.createTenant("other", "secret", "of another tenant")
	_, err = undone.Get(ctx, []byte("secret"))
	require.ErrorIs(t, err, client.ErrKeyNotFound, "the handle of an undone tenant reads no other tenant")
	require.Greater(t, other.Info().ID, undone.Info().ID)
	snapshot, err := kept.CreateSnapshot(ctx, time.Hour)
	require.NoError(t, err)
	require.Greater(t, snapshot.ID, undoneSnapshot.ID)
}
