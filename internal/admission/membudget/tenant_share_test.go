package membudget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// testCapacity fits three requests of testRequestBytes, and a tenant's share of it fits one.
	testCapacity, testRequestBytes = 34 << 20, 3 << 20
	testTimeout                    = 5 * time.Second
)

type upload struct {
	grant     Grant
	stop      func()
	isAborted atomic.Bool
}

func startUpload(t *testing.T, budget *Budget, tenant string) *upload {
	t.Helper()
	grant, err := budget.AdmitRequest(t.Context(), tenant, testRequestBytes, testTimeout)
	require.NoError(t, err)
	started := &upload{grant: grant}
	started.stop = budget.WatchRequest(grant, testRequestBytes, &fakeConnection{}, func() { started.isAborted.Store(true) })
	t.Cleanup(started.stop)
	return started
}

func TestWaitForATenantShareAbortsNoTransferOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		slow := startUpload(t, budget, "slow")
		startUpload(t, budget, "busy").stop()
		_, err := budget.AdmitRequest(t.Context(), "busy", testRequestBytes, testTimeout)
		require.ErrorContains(t, err, "no memory")
		require.EqualValues(t, 1, budget.GetWaitCount())
		require.False(t, slow.isAborted.Load())
	})
}

func TestSlowUploadsOfOneTenantRunUntilTheBudgetIsExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		uploads := []*upload{startUpload(t, budget, "slow"), startUpload(t, budget, "slow"), startUpload(t, budget, "slow")}
		time.Sleep(time.Minute)
		for _, slow := range uploads {
			require.False(t, slow.isAborted.Load())
		}
		require.Error(t, budget.Acquire(t.Context(), testCapacity, testTimeout))
		for _, slow := range uploads {
			require.True(t, slow.isAborted.Load())
			slow.grant.Release()
			slow.stop()
		}
		require.Empty(t, budget.shares)
		require.True(t, budget.TryAcquire(testCapacity))
	})
}

func TestCompletedSlowUploadCountsTowardItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		slow := startUpload(t, budget, "slow")
		time.Sleep(time.Minute)
		slow.stop()
		_, err := budget.AdmitRequest(t.Context(), "slow", testRequestBytes, testTimeout)
		require.ErrorContains(t, err, "no memory")
		slow.grant.Release()
		require.Empty(t, budget.shares)
	})
}

func TestOnlyALongTenantQueueIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		require.True(t, budget.TryAcquireSmall(testCapacity*15/16))
		_, err := budget.AdmitRequest(t.Context(), "a", testRequestBytes, time.Minute)
		require.NoError(t, err)
		require.True(t, budget.TryAcquireSmall(testCapacity/16))
		require.False(t, budget.IsTenantQueueFull("a"), "no request waits")
		budget.ReleaseSmall(testCapacity / 16)
		for range testCapacity / 32 / SmallBytes {
			require.False(t, budget.IsTenantQueueFull("a"))
			go func() { _, _ = budget.AdmitRequest(t.Context(), "a", testRequestBytes, time.Minute) }()
			synctest.Wait()
			require.True(t, budget.TryAcquireSmall(1))
			require.True(t, budget.IsTenantQueueFull("a"), "less than half of the reserve is free")
			budget.ReleaseSmall(1)
		}
		require.True(t, budget.IsTenantQueueFull("a"))
	})
}
