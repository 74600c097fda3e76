package controller

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const largeZoneSize = 50

func TestLargeClusterReportsInBatches(t *testing.T) {
	runWithZoneSize(t, largeZoneSize, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		c.leaderCallCount.Store(0)
		time.Sleep(5 * time.Second)
		require.LessOrEqual(c, c.leaderCallCount.Load(), 4*int64(5*time.Second/relayDelay+1))

		shard := c.plan.Shards[1]
		c.electAway(shard.Replicas[0].NodeId, false)
		step := &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Key: binary.BigEndian.AppendUint64([]byte(keyspace.TokenLogPrefix), 1)}
		require.NoError(c, c.client.Do(c.Context(), &wire.Request{Operation: wire.Operation_OPERATION_TRANSACTION, Steps: []*wire.TransactionStep{step}}).Err())
		time.Sleep(3 * time.Second)
		for _, node := range c.plan.Nodes {
			require.Greater(c, c.getNode(node.Id).controller.config.Router.Directory().Routes[1].Term, uint64(1))
			require.EqualValues(c, 1, c.getNode(node.Id).tokenEntryCount.Load())
		}
	})
}

func TestNodesStayLiveWithoutARelayAndTheLeader(t *testing.T) {
	runWithZoneSize(t, largeZoneSize, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		for _, stopped := range []uint64{c.plan.Shards[0].Replicas[4].NodeId, c.getCatalogLeader()} {
			c.stopNode(stopped)
			time.Sleep(2 * nodeTimeout)
			for _, status := range c.getStatus().Nodes {
				node, isRunning := c.running.Load(status.Node.Address)
				if require.Equal(c, isRunning, status.Live); isRunning {
					require.Less(c, c.clock.Read().Timestamp().Sub(hlc.Timestamp(node.(*testNode).safePoint.Load())), 2*testRetention)
				}
			}
		}
	})
}

func TestRelayedRefusalReachesOnlyItsSender(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.getStatus()
		sendReport := func(node *wire.Node) error {
			_, err := c.client.RelayControl(c.Context(), 0, &wire.ControlRequest{Operation: &wire.ControlRequest_Report{Report: &wire.NodeReport{Node: node}}})
			return err
		}
		refusal := make(chan error)
		go func() { refusal <- sendReport(nil) }()
		require.NoError(c, sendReport(c.plan.Nodes[0]))
		require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, wire.CodeOf(<-refusal))
	})
}
