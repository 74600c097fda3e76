package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestBackpressureCoversOneShardAndTenantForOnePeriod(t *testing.T) {
	var b backpressure
	now, refused := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7}
	require.Nil(t, b.check(refused, now))
	b.record(refused, &wire.Response{Message: "cause"}, now)
	require.EqualError(t, b.check(refused, now.Add(suppressionPeriod-1)).Err(), "overloaded: cause")
	require.Nil(t, b.check(refused, now.Add(suppressionPeriod)))
	require.Nil(t, b.check(&wire.Request{ShardId: 3, TenantId: 7}, now))
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7 + uint64(len(b.slots))}, now))
}
