package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestRebuildRefusesAPlanThatHasBecomeWorse(t *testing.T) { testWorsePlan(t, false) }

func TestShownPlanSurvivesARestartOfAllNodes(t *testing.T) { testWorsePlan(t, true) }

func testWorsePlan(t *testing.T, restartsNodes bool) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		f.leader.Kill()
		f.acknowledging.Kill()
		_, err := f.client.Rebuild(false, f.leader, f.acknowledging)
		require.NoError(c, err)

		// The recorded plan is changed to one whose survivors had more writes.
		keeper := f.lagging
		inventory := &wire.ReplicaInventory{}
		require.NoError(c, submitToNode(c, keeper, wire.Operation_OPERATION_REBUILD_STEP, &wire.RebuildStep{}).DecodeResult(inventory))
		require.NotEmpty(c, inventory.ShownPlan.GetSpans())
		for _, span := range inventory.ShownPlan.Spans {
			span.CompleteUntil = inventory.Floor
		}
		require.NoError(c, submitToNode(c, keeper, wire.Operation_OPERATION_REBUILD_STEP, &wire.RebuildStep{ShownPlan: inventory.ShownPlan}).Err())
		for _, node := range c.Nodes {
			if restartsNodes && node != f.leader && node != f.acknowledging {
				node.Kill()
				node.Start()
				c.Sleep(5 * time.Second)
			}
		}
		_, err = f.client.Rebuild(true, f.leader, f.acknowledging)
		require.ErrorContains(c, err, "may now lose more than its last plan said")
		requireNotLost(c, f.leader)

		_, err = f.client.Rebuild(false, f.leader, f.acknowledging)
		require.NoError(c, err)
		require.NotEmpty(c, f.killAndRebuild(f.leader, f.acknowledging).Shards)
	})
}

func TestShownPlanReplacesEveryEarlierCopy(t *testing.T) {
	config := rebuildConfig
	config.NodeCount = 9
	runScenario(t, config, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		f.leader.Kill()
		f.acknowledging.Kill()
		// More nodes than record a new plan hold an earlier one, which announced no loss.
		earlier := &wire.ShownPlan{NamedNodeIds: []uint64{uint64(min(f.leader.id, f.acknowledging.id)), uint64(max(f.leader.id, f.acknowledging.id))}}
		for _, node := range c.Nodes {
			if node != f.leader && node != f.acknowledging {
				require.NoError(c, submitToNode(c, node, wire.Operation_OPERATION_REBUILD_STEP, &wire.RebuildStep{ShownPlan: earlier}).Err())
			}
		}
		_, err := f.client.Rebuild(false, f.leader, f.acknowledging)
		require.NoError(c, err)
		require.NotEmpty(c, f.killAndRebuild(f.leader, f.acknowledging).Shards)
	})
}
