package sim

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// A scan takes no simulated time, so the test detects a wait by order: a later put to an empty group would commit first.
func TestPutDoesNotWaitForAGroupMeasurementAfterALeaderChange(t *testing.T) {
	const batchCount = 2
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, ctx := c.NewClient(), context.Background()
		info, err := client.createTenant(ctx, groupedNamePrefix) // The history omits this tenant, so it is deleted before the read-back.
		require.NoError(c, err)
		tenant := client.openTenant(info)
		for round, isDelete := range []bool{false, true} {
			for batchIndex := range batchCount {
				items := make([]kvclient.AtomicItem, wire.MaxAtomicBatchLength)
				for index := range items {
					items[index].Write = kvclient.Write{Key: fmt.Appendf(nil, "large/%d-%d", batchIndex, index), IsDelete: isDelete}
				}
				_, err := tenant.WriteAtomic(ctx, items, "")
				require.NoError(c, err)
			}
			descriptor, oldLeader := c.Locate(info.ID, "large/")
			newLeader := listOthers(c, oldLeader)[0]
			client.MustLead(info.ID, "large/", newLeader)
			_, err = tenant.Write(ctx, kvclient.Write{Key: []byte("ungrouped")})
			require.NoError(c, err, "the new leader serves no write")

			var requests []*wire.Request
			for index, key := range []string{"large/new", fmt.Sprintf("empty-%d/new", round)} {
				requestID := keyspace.RequestID{byte(round), byte(index)}
				requests = append(requests, &wire.Request{
					Id: uint64(index), Operation: wire.Operation_OPERATION_PUT, ShardId: descriptor.ShardId, TenantId: uint64(info.ID),
					Key: []byte(key), RequestId: requestID[:],
				})
			}
			responses := make([]*wire.Response, len(requests))
			newLeader.instance.core.Submit(requests, func(response *wire.Response) { responses[response.Id] = response })
			c.WaitUntil("both puts have returned", func() bool { return responses[0] != nil && responses[1] != nil })
			for _, response := range responses {
				require.Equal(c, wire.Code_CODE_OK, response.Code, response)
			}
			require.Less(c, responses[0].Timestamp, responses[1].Timestamp, "the put to the large group waited, with isDelete=%t", isDelete)
		}
		_, err = client.session.DeleteTenant(ctx, info.Name, info.ID)
		require.NoError(c, err)
	})
}
