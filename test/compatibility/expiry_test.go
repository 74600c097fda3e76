package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestEarlierReleaseIsSentNoExpiry(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended-1), NodeCount: 1})
	tenant, err := store.CreateGroupedTenant(t.Context(), "acme", "/", 1)
	require.NoError(t, err)
	key, ttl := []byte("group/key"), client.TTL(time.Hour)
	_, putErr := tenant.Put(t.Context(), key, nil, ttl)
	_, atomicErr := tenant.WriteAtomic(t.Context(), []client.AtomicItem{client.PutItem(key, nil, ttl)})
	for _, err := range []error{putErr, atomicErr} {
		require.ErrorContains(t, err, "need cluster version 4", "a value was stored without its expiry")
	}
	require.Empty(t, scanTenant(t, tenant))
}
