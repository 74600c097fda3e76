package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

var rebuildConfig = Config{NodeCount: 9, HasClockErrors: true, RepairDelay: time.Hour}

// killAndRebuild heals the network only after the lost nodes have stopped.
func (f *splitFixture) killAndRebuild(lost ...*Node) *wire.RebuildResult {
	for _, node := range lost {
		node.Kill()
	}
	f.Sleep(time.Second)
	f.HealNetwork()
	f.Sleep(3 * time.Second)
	result, err := f.client.Rebuild(true, lost...)
	require.NoError(f, err)
	return result
}

// sendUnrecorded keeps a request out of the history, whose checker allows no lost write and no early refusal.
func (f *splitFixture) sendUnrecorded(operation wire.Operation, key string, at, since uint64) *wire.Response {
	return f.NewClient().Do(&wire.Request{
		Operation: operation, TenantId: uint64(f.tenant.ID), Key: []byte(key), At: at, Since: since, RequestId: []byte("0123456789abcdef"),
	})
}

func listRebuilt(result *wire.RebuildResult, span keyspace.Span) (shards []*wire.RebuiltShard) {
	for _, shard := range result.Shards {
		if shard.Shard.Span().Overlaps(span) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// In these scenarios the lost nodes return on their own disks before the history is checked.
func TestRebuildKeepsAWriteThatTheSurvivorHasOnlyLogged(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSplitFixture(c)
		put := f.client.MustPut(f.tenant, "right")
		shard := listRebuilt(f.killAndRebuild(f.leader, f.lagging), f.original.Span())[0]
		require.GreaterOrEqual(c, shard.Survivor.AppliedTimestamp, uint64(put.Timestamp), "the rebuild lost a logged write")
		require.Equal(c, []string{"a"}, shard.TenantNames)
		require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
		f.client.MustPut(f.tenant, "right")
	})
}

func TestRebuiltShardRefusesReadsThatAMissedWriteWouldChange(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		missed := f.sendUnrecorded(wire.Operation_OPERATION_PUT, "missed", 0, 0)
		require.NoError(c, missed.Err())
		require.True(c, f.client.CreateSnapshot(f.tenant, time.Minute, hlc.Timestamp(missed.Timestamp)).IsServed())
		result := f.killAndRebuild(f.leader, f.acknowledging)
		require.Less(c, listRebuilt(result, f.original.Span())[0].Survivor.AppliedTimestamp, missed.Timestamp)
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, f.sendUnrecorded(wire.Operation_OPERATION_GET, "missed", missed.Timestamp, 0).Code, "the rebuilt shard answered below a missed write")
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, f.sendUnrecorded(wire.Operation_OPERATION_SCAN, "missed", result.Floor, missed.Timestamp).Code)
		c.Sleep(time.Minute)
	})
}

func TestRebuiltShardHasTheFenceThatItsSurvivorMissed(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSplitFixture(c)
		require.True(c, f.client.DeleteTenant(f.tenant).IsServed())
		c.Sleep(5 * time.Second)
		f.killAndRebuild(f.leader, f.acknowledging)
		require.Equal(c, wire.Code_CODE_TENANT_NOT_FOUND, f.sendUnrecorded(wire.Operation_OPERATION_PUT, "right", 0, 0).Code, "the rebuilt shard lacks the fence")
	})
}

func TestRebuildLeavesOutAShardThatSplitOffAndMovedAway(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		for _, key := range []string{"left", "middle"} {
			f.client.MustPut(f.tenant, key)
		}
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		f.client.MustSplit(f.tenant.ID, "right")
		f.client.MustSplit(f.tenant.ID, "middle")
		for _, removed := range []*Node{f.lagging, f.acknowledging} {
			f.replaceReplica("middle", f.findSpare(removed), removed)
		}
		f.client.MustPut(f.tenant, "middle")
		require.Len(c, listRebuilt(f.killAndRebuild(f.leader, f.acknowledging), f.original.Span()), 2)
		require.True(c, f.client.Scan(f.tenant, "", "", Read{})[0].IsServed())
	})
}

func TestSpanWithoutASurvivorIsRebuiltEmpty(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := &splitFixture{Cluster: c, client: c.NewClient()}
		f.tenant = f.client.MustCreateTenant("a")
		catalog, _ := c.Locate(keyspace.CatalogTenant, "")
		descriptor, leader := c.Locate(f.tenant.ID, "key")
		lost := append(c.listFollowers(descriptor, leader), leader)
		for _, spare := range c.Nodes {
			if spare.index%3 == lost[0].index%3 && catalog.FindByNode(lost[0].id) != nil && catalog.FindByNode(spare.id) == nil {
				f.replaceReplica("key", spare, lost[0])
				lost[0] = spare
			}
		}
		c.Sleep(5 * time.Second)
		require.Nil(c, listRebuilt(f.killAndRebuild(lost...), descriptor.Span())[0].Survivor)
		f.client.MustPut(f.tenant, "key")
	})
}

func TestInterruptedRebuildIsCompletedByARepeat(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		c.Go(func() {
			f.waitForStep("the survivor is replaced", func() bool { return f.findDescriptor(f.lagging, "right").GetShardId() != f.original.ShardId })
			c.Sleep(c.drawDuration(0, 5*time.Millisecond))
			f.lagging.Kill()
			f.lagging.Start()
		})
		f.leader.Kill()
		f.acknowledging.Kill()
		c.WaitUntil("the rebuild succeeds", func() bool {
			_, err := f.client.Rebuild(true, f.leader, f.acknowledging)
			return err == nil
		})
		require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
	})
}

func TestLostMajorityThatRestartsInIsolationServesNothing(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		lost := []*Node{f.leader, f.acknowledging}
		f.killAndRebuild(lost...)
		f.client.MustPut(f.tenant, "right")
		c.Partition(lost...)
		f.leader.Start()
		f.acknowledging.Start()
		c.Sleep(10 * time.Second)
		for _, node := range lost {
			require.False(c, c.NewClient().GetFromNode(node, f.tenant, "right", Read{}).IsServed())
		}
	})
}

func TestRebuildRequiresThatExactlyTheLostNodesAreSilent(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		_, err := f.client.Rebuild(false, f.leader)
		require.ErrorContains(c, err, "is not lost: it answers")
		f.leader.Kill()
		f.acknowledging.Kill()
		_, err = f.client.Rebuild(false, f.leader)
		require.ErrorContains(c, err, "does not answer: start it, or name it too")
		plan, err := f.client.Rebuild(false, f.leader, f.acknowledging)
		require.NoError(c, err)
		require.Len(c, listRebuilt(plan, f.original.Span()), 1)
		require.False(c, f.lagging.instance.core.Membership().IsLost(f.leader.id))
	})
}

func TestCatalogIsNotRebuilt(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.leader.Kill()
		f.acknowledging.Kill()
		_, err := f.client.Rebuild(false, f.leader, f.acknowledging)
		require.ErrorContains(c, err, "restore a backup into a new cluster")
	})
}

func TestIdempotencyKeyOutlastsARebuildForTheRetention(t *testing.T) {
	config := rebuildConfig
	config.Retention = time.Minute
	runScenario(t, config, func(c *Cluster) {
		f := newSettledFixture(c)
		repeatPut := func() uint64 {
			response := f.sendUnrecorded(wire.Operation_OPERATION_PUT, "unrecorded", 0, 0)
			require.NoError(c, response.Err())
			return response.Timestamp
		}
		repeatAddition := func() kvclient.TransactionResult {
			result, err := f.client.clone().openTenant(f.tenant).Transact(t.Context(), &kvclient.Transaction{
				Items: []kvclient.TransactionItem{makeAddition("unrecorded", 7, nil)}, IdempotencyKey: "addition",
			})
			require.NoError(c, err)
			return result
		}
		firstSum, first := repeatAddition(), repeatPut()
		require.NoError(c, f.client.Do(&wire.Request{Operation: wire.Operation_OPERATION_DELETE, TenantId: uint64(f.tenant.ID), Key: []byte("unrecorded")}).Err())
		c.Sleep(time.Second)
		f.killAndRebuild(f.leader, f.lagging)
		c.Sleep(15 * time.Second)
		f.client.MustSplit(f.tenant.ID, "second")
		require.Equal(c, first, repeatPut(), "a repeat applied again after a rebuild")
		require.Equal(c, firstSum, repeatAddition())
		c.Sleep(config.Retention + 10*time.Second)
		require.Greater(c, repeatPut(), first, "the idempotency key outlasted the retention")
		require.NoError(c, f.client.Do(&wire.Request{Operation: wire.Operation_OPERATION_DELETE, TenantId: uint64(f.tenant.ID), Key: []byte("unrecorded")}).Err())
	})
}
