package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

// newConnectionTimeout bounds the wait for answers on new connections, while idle ones exceed the node's limit.
const newConnectionTimeout = 30 * time.Second

// getDescriptorLimit returns the nodes' limit of open files. It is low, so that one process can exceed it.
func (c *Config) getDescriptorLimit() int { return 512 + 32*c.NodeCount }

// leakConnections holds more idle connections than a node has descriptors, and requires that it still answers new ones.
func (c *cluster) leakConnections(ctx context.Context, e *event) bool {
	n, duration, count := c.drawNode(e), drawDuration(e.Rand, time.Second, 5*time.Second), c.config.getDescriptorLimit()
	n.processMutex.Lock()
	c.recorder.logf(e.name, "%d to %s for %s", count, n.Name, duration)
	evictedBefore := c.requireNewConnections(ctx, n)
	defer n.HoldIdleConnections(ctx, c.GetNodeCredentials(), count)()
	evictedAfter := c.requireNewConnections(ctx, n)
	n.processMutex.Unlock()
	sleep(ctx, duration)
	return evictedAfter > evictedBefore
}

// requireNewConnections fails the run unless n answers a new connection on each port. The caller holds n.processMutex.
func (c *cluster) requireNewConnections(ctx context.Context, n *node) (evictedCount float64) {
	operator := c.NewOperator()
	defer operator.Close()
	polling, cancel := context.WithTimeout(ctx, newConnectionTimeout)
	defer cancel()
	err := localcluster.PollUntilNil(polling, func(ctx context.Context) error {
		_, err := operator.Pool.Call(ctx, n.Address, &wire.Request{
			Operation: wire.Operation_OPERATION_PING, TimeoutMs: uint32(requestTimeout.Milliseconds()),
		})
		if err == nil {
			evictedCount, err = n.ReadMetric(ctx, "driftproof_connections_evicted_total")
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		c.recorder.fail(fmt.Errorf("%s answered no new connection within %s: %w", n.Name, newConnectionTimeout, err))
	}
	return evictedCount
}
