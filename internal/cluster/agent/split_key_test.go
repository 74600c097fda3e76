package agent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestLoadSplitKeyMustDivideLaterRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	selectKey := func(draw func(index int) (keyspace.TenantID, int)) keyspace.Key {
		var samples []keyspace.Key
		for index := range 256 {
			tenant, number := draw(index)
			samples = append(samples, keyspace.MakeKey(tenant, fmt.Appendf(nil, "%06d", number)))
		}
		return selectLoadSplitKey(samples, nil)
	}
	require.NotNil(t, selectKey(func(int) (keyspace.TenantID, int) { return 1, random.IntN(1000) }))
	require.Equal(t, keyspace.MakeKey(1, nil), selectKey(func(index int) (keyspace.TenantID, int) {
		return keyspace.TenantID(1 + index%2), random.IntN(1000)
	}), "a tenant boundary")
	require.Nil(t, selectKey(func(index int) (keyspace.TenantID, int) { return 1, 10*index + random.IntN(100) }), "increasing keys")
	require.Nil(t, selectKey(func(index int) (keyspace.TenantID, int) {
		if index%10 == 0 {
			return 1, random.IntN(1000)
		}
		return 1, 500
	}), "one hot key")
}
