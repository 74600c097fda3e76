package transfer

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestRestoreKeepsTheGroupRuleAndAnOversizedGroup(t *testing.T) {
	t.Parallel()
	source, directory, value := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir(), make([]byte, 1<<20)
	original, err := source.store.CreateGroupedTenant(t.Context(), "acme", "/", 1)
	require.NoError(t, err)
	keyCount := 3 * client.MaxGroupBytes / len(value)
	for index := range keyCount {
		_, err := original.Put(t.Context(), fmt.Appendf(nil, "large/%d", index), value, client.IgnoreGroupLimit())
		require.NoError(t, err)
	}
	source.runBackup(directory)

	target := startFixture(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("", "restore", directory)
	target.requireSuccess("", "restore", directory, "-t", "acme", "--as", "copy")
	for _, name := range []string{"acme", "copy"} {
		tenant, err := target.store.Tenant(t.Context(), name)
		require.NoError(t, err)
		delimiter, depth := tenant.Info().GetGroupRule()
		require.Equal(t, []any{"/", 1}, []any{delimiter, depth})
		page, err := tenant.ScanPage(t.Context(), client.ScanQuery{IsKeysOnly: true})
		require.NoError(t, err)
		require.Len(t, page.Items, keyCount)
		_, err = tenant.WriteAtomic(t.Context(), []client.AtomicItem{client.PutItem([]byte("g/a"), nil), client.PutItem([]byte("g/b"), nil)})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			value = append(value, 0)
			_, err := tenant.Put(t.Context(), []byte("large/0"), value)
			return errors.Is(err, client.ErrLimitExceeded)
		}, waitTimeout, pollInterval)
	}
	next := target.createTenant("next").Info().ID
	require.Greater(t, next.Sequence(), uint64(2))
	require.False(t, next.HasGroups())
}
