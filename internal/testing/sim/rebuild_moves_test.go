package sim

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/rebuild"
	"github.com/driftproof/driftproof/internal/wire"
)

// delayingCaller delivers its first request to delayed only after beforeDelivery has returned.
type delayingCaller struct {
	delayed        *Node
	beforeDelivery func()
}

func (d *delayingCaller) Call(_ context.Context, address string, request *wire.Request) (*wire.Response, error) {
	c, step := d.delayed.cluster, &wire.RebuildStep{}
	require.NoError(c, step.UnmarshalVT(request.Value))
	node := c.findByAddress(address)
	if action := d.beforeDelivery; node == d.delayed && action != nil {
		d.beforeDelivery = nil
		action()
	}
	c.observeRebuildStep(request)
	return submitToNode(c, node, request.Operation, step), nil
}

// The leader answers last, with two voters that had no replica when they answered, and with a write that no majority has logged.
func TestRebuildDoesNotCommitTheLogOfAShardThatMovesBetweenAnswers(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		caller := &delayingCaller{delayed: f.leader, beforeDelivery: func() {
			c.Sleep(time.Second)
			for _, removed := range []*Node{f.lagging, f.acknowledging} {
				f.replaceReplica("right", f.findSpare(removed), removed)
			}
			f.client.MustLead(f.tenant.ID, "right", f.leader)
			f.client.MustPut(f.tenant, "right")
			c.Partition(f.leader)
			writer := f.client.clone()
			c.Go(func() { writer.Write(f.tenant, "right", Write{}) })
			c.Sleep(5 * time.Second)
		}}
		attempt := &rebuild.Rebuild{Caller: caller, Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}
		for _, node := range c.Nodes {
			attempt.Nodes = append(attempt.Nodes, &wire.Node{Id: uint64(node.id), Address: node.address})
		}
		result, err := attempt.Execute(context.Background())
		require.NoError(c, err)
		require.Empty(c, result.Shards)
		require.Zero(c, c.counts["log tail committed"], "count of CommitLog steps")
	})
}

func TestRebuildDoesNotReplaceAShardThatMovesToJoiningNodes(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		followers := []*Node{f.lagging, f.acknowledging}
		spares := []*Node{f.findSpare(f.lagging), f.findSpare(f.acknowledging)}
		silent := f.findSpare(f.leader)
		for _, spare := range spares {
			f.killAndRebuild(spare)
			spare.WipeDisk()
			c.Sleep(10 * time.Second)
		}
		silent.Kill()
		c.Sleep(3 * time.Second)
		operator, commands := f.client.clone(), task.NewGroup(&c.driver)
		commands.Go(func() {
			result, err := operator.Rebuild(true, silent)
			require.NoError(c, err)
			require.Empty(c, result.Shards)
		})
		// The command has read the address book, and waits 3 s for the silent node.
		c.Sleep(100 * time.Millisecond)
		for _, spare := range spares {
			spare.Start()
		}
		for index, spare := range spares {
			c.WaitUntil("the node joins", spare.IsOpen)
			f.replaceReplica("right", spare, followers[index])
		}
		commands.Wait()
	})
}
