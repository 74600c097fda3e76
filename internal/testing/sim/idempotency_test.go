package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// distinctWrites differ in their operation or value. The longer value is stored in a blob file.
var distinctWrites = []Write{{}, {PaddingBytes: 2000}, {IsDelete: true}}

func TestReusedIdempotencyKeyIsRefusedWhileTheFirstWriteIsPending(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for condition, firstCode := range []wire.Code{wire.Condition_CONDITION_NONE: wire.Code_CODE_OK, wire.Condition_CONDITION_ABSENT: wire.Code_CODE_CONDITION_FAILED} {
			client.MustPut(tenant, "key")
			stallAllDisks(c, shortStall)
			id, codes := c.NewIdempotencyID(), make([]wire.Code, len(distinctWrites))
			task.RunParallel(&c.driver, len(codes), len(codes), func(index int) {
				write := distinctWrites[index]
				write.IdempotencyID, write.Condition = id, wire.Condition(condition)
				codes[index] = client.clone().Write(tenant, "key", write).Code
			})
			require.ElementsMatch(c, []wire.Code{firstCode, wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_INVALID_ARGUMENT}, codes)
		}
	})
}

func TestReusedIdempotencyKeyIsRefusedAfterAFailover(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		var firstResults []*history.Record
		for _, condition := range []wire.Condition{wire.Condition_CONDITION_ABSENT, wire.Condition_CONDITION_NONE} {
			for _, write := range distinctWrites {
				write.IdempotencyID, write.Condition = c.NewIdempotencyID(), condition
				firstResults = append(firstResults, client.Write(tenant, "key", write))
			}
		}
		leader.Kill()
		client.MustPut(tenant, "key")
		for firstIndex, first := range firstResults {
			for index, write := range distinctWrites {
				write.IdempotencyID, write.Condition = first.IdempotencyID, first.Condition
				if repeat := client.Write(tenant, "key", write); index == firstIndex%len(distinctWrites) {
					require.Equal(c, []any{first.Code, first.Timestamp}, []any{repeat.Code, repeat.Timestamp})
				} else {
					require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, repeat.Code, "%s after %s", repeat, first)
				}
			}
		}
	})
}

// The first write's version is garbage, so the sweep removes what a repeat would be compared with (G5).
func TestIdempotencyKeyExpiresAtTheWatermarkBeforeTheSweep(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		requestID := client.router.NewRequestID()
		send := func(operation wire.Operation) *wire.Response {
			return client.Do(&wire.Request{Operation: operation, TenantId: uint64(tenant.ID), Key: []byte("unrecorded"), RequestId: requestID})
		}
		first := send(wire.Operation_OPERATION_PUT)
		require.NoError(c, first.Err())
		for isExpired := false; !isExpired; c.Sleep(5 * time.Millisecond) {
			require.Less(c, c.now, 5*time.Minute, "the watermark has not passed the write")
			before, reuse := send(wire.Operation_OPERATION_READ_TIMESTAMP), send(wire.Operation_OPERATION_DELETE)
			isExpired = reuse.Code == wire.Code_CODE_OK
			if isExpired {
				require.GreaterOrEqual(c, send(wire.Operation_OPERATION_READ_TIMESTAMP).Watermark, first.Timestamp, "the key expired early")
			} else {
				require.Less(c, before.Watermark, first.Timestamp, "the key outlasted the watermark: %v", reuse.Err())
			}
		}
	})
}
