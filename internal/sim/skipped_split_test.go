package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/store"
)

// A snapshot of the left half made a replica discard a committed split entry and the right half's data.
func TestRightHalfSurvivesSnapshotOverSplitAndDiskLoss(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 16 << 10, FlushInterval: 200 * time.Millisecond, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "right")
		descriptor, leader := c.Locate(tenant.ID, "right")
		others := listOthers(c, leader)
		lagging, acknowledging := others[0], others[1]
		c.Partition(lagging)
		replicaCount := len(leader.ListReplicas())
		c.Go(func() { _ = client.Split(descriptor, keyspace.MakeKey(tenant.ID, []byte("middle"))) })
		for len(leader.ListReplicas()) == replicaCount {
			c.Sleep(100 * time.Microsecond)
		}
		acknowledging.CutPower(1)
		c.Sleep(8 * time.Second) // The leader truncates its log past the split.
		c.HealNetwork()
		isLeftHalf := func(replica store.ReplicaStatus) bool {
			return replica.Route.Shard.ID() == descriptor.ID() && replica.Route.Shard.Generation > descriptor.Generation
		}
		for !slices.ContainsFunc(lagging.ListReplicas(), isLeftHalf) {
			c.Sleep(100 * time.Microsecond)
		}
		// The lagging replica receives a later entry of the left half, and no snapshot of the right half.
		c.Sleep(60 * time.Millisecond)
		leader.WipeDisk()
	})
}

// A second split or a removal could otherwise make a replica discard the only other copy of the first right half.
func TestShardChangesOnlyAfterItsRightHalfHasCommitted(t *testing.T) {
	runScenario(t, Config{NetworkLatency: 20 * time.Millisecond}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "right")
		descriptor, leader := c.Locate(tenant.ID, "right")
		if err := client.Split(descriptor, keyspace.MakeKey(tenant.ID, []byte("middle"))); err != nil {
			c.Errorf("the first split failed: %v", err)
		}
		left := descriptor.CloneVT()
		left.Generation++
		if err := client.Split(left, keyspace.MakeKey(tenant.ID, []byte("left"))); err != nil {
			c.Errorf("the second split failed: %v", err)
		}
		if !slices.ContainsFunc(leader.ListReplicas(), func(replica store.ReplicaStatus) bool {
			return replica.IsServing && replica.Route.Shard.Span().Contains(tenant.ID, []byte("right"))
		}) {
			c.Errorf("the second split completed before the right half of the first one served")
		}
	})
}
