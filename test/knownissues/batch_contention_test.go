//go:build linux && !race

package knownissues_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// An overloaded node should complete some batches and refuse the others, not apply a part of each.
func TestLargeBatchesOfManyGoClientsComplete(t *testing.T) {
	skipUnlessHeavy(t)
	const clientCount, batchLength = 256, 4
	f := startFixture(t, localcluster.Config{})
	var writes []client.Write
	for index := range batchLength {
		writes = append(writes, client.Write{Key: fmt.Append(nil, index), Value: makeRandomBytes(client.MaxValueBytes)})
	}
	var tenants []*client.Tenant
	for range clientCount {
		tenant, err := f.connectClient().Tenant(t.Context(), "acme")
		require.NoError(t, err)
		tenants = append(tenants, tenant)
	}
	var writeCount, completeBatchCount atomic.Int64
	runCallers(makeContext(t, 30*time.Second), clientCount, func(ctx context.Context, callerIndex int) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		results, _ := tenants[callerIndex].WriteBatch(ctx, writes) // After an error there are no results.
		results = slices.DeleteFunc(results, func(result client.WriteResult) bool { return result.Err != nil })
		writeCount.Add(int64(len(results)))
		if len(results) == batchLength {
			completeBatchCount.Add(1)
		}
		time.Sleep(100 * time.Millisecond)
	}, nil)
	t.Logf("%d writes were acknowledged, and %d batches completed", writeCount.Load(), completeBatchCount.Load())
	require.Positive(t, writeCount.Load(), "acknowledged writes")
	require.Greater(t, completeBatchCount.Load()*batchLength, writeCount.Load()/2,
		"of %d acknowledged writes, those in complete batches", writeCount.Load())
}
