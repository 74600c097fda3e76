package membudget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func TestTenantIsDeferredForOneMinuteAfterItsSlowBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchBytes, stallDuration = testCapacity / 2, 6 * time.Second
		var fastResults []bool
		countCompletedTransfers(t, 2, func(ctx context.Context, budget *Budget, tenant int) bool {
			if tenant == 0 {
				time.Sleep(time.Second)
				for startedAt := time.Now(); time.Since(startedAt) < 2*time.Minute; {
					tryUpload(ctx, budget, tenant, batchBytes, 55*time.Second)
				}
				return true
			}
			assert.False(t, tryUpload(ctx, budget, tenant, batchBytes, stallDuration), "the other tenant's wait aborts the slow batch")
			for range 3 {
				time.Sleep(35 * time.Second)
				fastResults = append(fastResults, tryUpload(ctx, budget, tenant, batchBytes, time.Millisecond))
			}
			return true
		})
		require.Equal(t, []bool{false, true, true}, fastResults)
	})
}

func TestFastBatchIsAdmittedAfterAStalledUploadOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchBytes, stallDuration = testCapacity / 2, 6 * time.Second
		var isAdmitted bool
		countCompletedTransfers(t, 2, func(ctx context.Context, budget *Budget, tenant int) bool {
			if tenant == 0 {
				time.Sleep(time.Second)
				return tryUpload(ctx, budget, tenant, batchBytes, 55*time.Second)
			}
			tryUpload(ctx, budget, tenant, batchBytes, stallDuration)
			time.Sleep(20 * time.Second)
			isAdmitted = tryUpload(ctx, budget, tenant, batchBytes, time.Millisecond)
			return true
		})
		require.True(knownissue.ExpectFailure(t), isAdmitted)
	})
}
