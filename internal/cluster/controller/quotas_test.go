package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestInheritedRefusalEndsWithAMeasurementOrAHigherQuota(t *testing.T) {
	makeSettings := func(version, firstQuota uint64) *wire.Settings {
		return &wire.Settings{Version: version, Limits: []*wire.TenantRate{{TenantId: 1, StoredBytes: firstQuota}, {TenantId: 2, StoredBytes: 100}}}
	}
	limits, sums := &limitTable{}, storedSums{byteCounts: map[uint64]uint64{}, isMeasured: map[uint64]bool{}}
	limits.observeSettings(makeSettings(1, 100))
	limits.setStoredBytes(sums, false)
	require.Empty(t, limits.fullTenants.UnmeasuredTenantIds, "before cluster version 5")
	limits.setStoredBytes(sums, true)
	require.Equal(t, []uint64{1, 2}, limits.fullTenants.UnmeasuredTenantIds)
	limits.observeSettings(makeSettings(2, 200))
	require.Equal(t, []uint64{2}, limits.fullTenants.UnmeasuredTenantIds)
	for _, isMeasured := range []bool{true, false} {
		sums.isMeasured[2] = isMeasured
		limits.setStoredBytes(sums, true)
		require.Empty(t, limits.fullTenants.UnmeasuredTenantIds)
	}
}
