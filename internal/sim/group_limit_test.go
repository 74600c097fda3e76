package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeGroupPut returns a put to key group "g/" that counts as itemBytes.
func makeGroupPut(index, itemBytes int) kv.Write {
	key := fmt.Appendf(nil, "g/%04d", index)
	value := make([]byte, itemBytes-keyspace.GroupKeyOverheadBytes-len(key))
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return kv.Write{Key: key, Value: value}
}

func TestGroupLimitIsExact(t *testing.T) {
	const smallBytes, largeBytes, largeCount, freeCount = 1 << 10, 1 << 20, 32, 5
	// With 200 small keys, a scan of the group takes several pages.
	const smallCount, firstSmallIndex, firstNewIndex = 200, 100, 1000
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, ctx := c.NewClient(), context.Background()
		info, err := client.createTenant(ctx, groupedNamePrefix) // The history omits this tenant, so it is deleted before the read-back.
		require.NoError(c, err)
		tenant := client.openTenant(info)
		sendWrite := func(write kv.Write) wire.Code {
			_, err := tenant.Write(ctx, write)
			return wire.CodeOf(err)
		}
		client.MustLead(info.ID, "g/", c.Nodes[0])
		for index := range largeCount {
			require.Equal(c, wire.Code_CODE_OK, sendWrite(makeGroupPut(index, largeBytes)))
		}
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, sendWrite(makeGroupPut(0, largeBytes+1)), "one byte above the limit")
		require.Equal(c, wire.Code_CODE_OK, sendWrite(makeGroupPut(0, largeBytes-smallCount*smallBytes)))
		for index := range smallCount {
			require.Equal(c, wire.Code_CODE_OK, sendWrite(makeGroupPut(firstSmallIndex+index, smallBytes)))
		}

		for round, changeShard := range []func(){
			func() {},
			func() { client.MustLead(info.ID, "g/", c.Nodes[1]) },
			func() { client.MustSplit(info.ID, "g/") },
		} {
			changeShard()
			codeCounts, pendingCount := map[wire.Code]int{}, 0
			sendConcurrently := func(count int, makeWrite func(index int) kv.Write) {
				clear(codeCounts)
				for index := range count {
					pendingCount++
					c.Go(func() {
						code := sendWrite(makeWrite(round*count + index))
						codeCounts[code]++
						pendingCount--
					})
				}
				c.WaitUntil("the writes have returned", func() bool { return pendingCount == 0 })
			}
			// Each key is deleted twice, and frees its space once.
			sendConcurrently(2*freeCount, func(index int) kv.Write {
				return kv.Write{Key: makeGroupPut(firstSmallIndex+index/2, smallBytes).Key, IsDelete: true}
			})
			failing := makeGroupPut(1, smallBytes)
			failing.IfAbsent = true
			require.Equal(c, wire.Code_CODE_CONDITION_FAILED, sendWrite(failing))
			sendConcurrently(4*freeCount, func(index int) kv.Write { return makeGroupPut(firstNewIndex+index, smallBytes) })
			require.Equal(c, map[wire.Code]int{wire.Code_CODE_OK: freeCount, wire.Code_CODE_LIMIT_EXCEEDED: 3 * freeCount}, codeCounts, "round %d", round)
		}

		_, err = tenant.WriteAtomic(ctx, []kv.AtomicItem{
			{Write: makeGroupPut(largeCount, largeBytes)}, {Write: kv.Write{Key: makeGroupPut(1, smallBytes).Key, IsDelete: true}},
		}, "")
		require.NoError(c, err, "a batch that keeps the size of a full group")
		_, err = client.session.DeleteTenant(ctx, info.Name, info.ID)
		require.NoError(c, err)
	})
}

func TestGroupLimitCountsPendingPutsToAnUnmeasuredGroup(t *testing.T) {
	const itemBytes, smallBytes, freeCount, putCount = 4 << 20, 1 << 10, 5, 16
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, ctx := c.NewClient(), context.Background()
		info, err := client.createTenant(ctx, groupedNamePrefix)
		require.NoError(c, err)
		tenant := client.openTenant(info)
		for index, missingBytes := 0, keyspace.MaxGroupBytes-freeCount*smallBytes; missingBytes > 0; index, missingBytes = index+1, missingBytes-itemBytes {
			_, err := tenant.Write(ctx, makeGroupPut(index, min(itemBytes, missingBytes)))
			require.NoError(c, err)
		}
		stallAllDisks(c, shortStall)
		codeCounts := map[wire.Code]int{}
		for index := range putCount {
			c.Go(func() {
				_, err := tenant.Write(ctx, makeGroupPut(100+index, smallBytes))
				codeCounts[wire.CodeOf(err)]++
			})
		}
		c.WaitUntil("the puts have returned", func() bool {
			return codeCounts[wire.Code_CODE_OK]+codeCounts[wire.Code_CODE_LIMIT_EXCEEDED] == putCount
		})
		require.Equal(c, freeCount, codeCounts[wire.Code_CODE_OK], "puts that passed")
		_, err = client.session.DeleteTenant(ctx, info.Name, info.ID)
		require.NoError(c, err)
	})
}
