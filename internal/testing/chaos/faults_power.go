package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// newExclusiveFault returns a fault that holds c.lossMutex. It is skipped once ctx is done,
// because the previous holder may then have stopped waiting for its repair.
func newExclusiveFault(name string, inject func(*cluster, context.Context, *event) bool) fault {
	return fault{name, func(c *cluster, ctx context.Context, e *event) bool {
		c.lossMutex.Lock()
		defer c.lossMutex.Unlock()
		return ctx.Err() == nil && inject(c, ctx, e)
	}}
}

func (c *cluster) rebootNode(ctx context.Context, e *event) bool {
	n, downtime := c.drawNode(e), drawDuration(e.Rand, 0, 4*time.Second)
	c.interruptNode(ctx, n, downtime, func() error {
		c.recorder.logf(e.name, "%s for %s", n.Name, downtime)
		return n.PowerOff()
	})
	return true
}

func (c *cluster) rebootAll(ctx context.Context, e *event) bool {
	return c.interruptAll(ctx, e, func(n *node) { c.recorder.fail(n.PowerOff()) })
}

// readRepairStatus reads the status, also if the catalog itself waits, and ends a wait for the lost disk.
func (c *cluster) readRepairStatus(ctx context.Context) (client.Status, error) {
	reading, cancel := context.WithTimeout(ctx, repairRequestTimeout)
	defer cancel()
	status, err := c.client.Status(reading)
	if err == nil {
		c.declareLostDisk(ctx, status)
	}
	return status, err
}

// declareLostDisk takes the runbook's step if a rebooted replica waits for the node ID whose disk was wiped or rolled back.
// A refusal is no failure: that ID may still answer, or another fault may leave too few nodes.
func (c *cluster) declareLostDisk(ctx context.Context, status client.Status) {
	id := c.lostNodeID.Load()
	if !slices.ContainsFunc(status.RecoveryWaits, func(wait client.RecoveryWait) bool { return wait.NodeID == id && wait.Command != "" }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, repairRequestTimeout)
	defer cancel()
	if _, err := c.client.DeclareNodesLost(ctx, id); err != nil {
		c.recorder.logf("declare-lost", "node ID %d: %v", id, err)
	} else {
		c.recorder.logf("declare-lost", "node ID %d", id)
	}
}

// rollBackWithoutObserver lets two replicas of a shard acknowledge writes that the third misses. One of
// the two then forgets them, and runs beside the third while the other, their only observer, is down.
func (c *cluster) rollBackWithoutObserver(ctx context.Context, e *event) bool {
	members, err := c.FindReplicaNodes(ctx, keyspace.MakeKey(keyspace.TenantID(1+e.IntN(tenantCount)), nil))
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(members, n.Node) })
	if err != nil || len(nodes) < minNodeCount {
		return false
	}
	e.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	runWhileDown := func(n *node, step func(), extraDowntime time.Duration) {
		c.interruptNode(ctx, n, extraDowntime, func() error {
			c.recorder.logf(e.name, "%s is down", n.Name)
			n.Kill()
			step()
			return nil
		})
	}
	return c.rollBackNode(ctx, e, nodes[0], func(wait, restore func()) {
		runWhileDown(nodes[1], wait, 0)
		runWhileDown(nodes[2], restore, drawDuration(e.Rand, 2*time.Second, 5*time.Second))
	})
}
