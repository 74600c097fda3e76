package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// repairTimeout bounds the repair after a disk loss, while the other faults continue.
const repairTimeout = 10 * time.Minute

// interruptNode calls stop, waits for downtime, and starts the node again.
func (c *cluster) interruptNode(ctx context.Context, n *node, downtime time.Duration, stop func() error) {
	n.processMutex.Lock()
	defer n.processMutex.Unlock()
	c.recorder.fail(stop())
	sleep(ctx, downtime)
	c.recorder.fail(n.start())
}

func (c *cluster) killNode(ctx context.Context, e *event) bool {
	n, downtime := c.drawNode(e), drawDuration(e.Rand, 0, 4*time.Second)
	c.interruptNode(ctx, n, downtime, func() error {
		c.recorder.logf(e.name, "%s for %s", n.Name, downtime)
		n.Kill()
		return nil
	})
	return true
}

func (c *cluster) restartNode(ctx context.Context, e *event) bool {
	n := c.drawNode(e)
	c.interruptNode(ctx, n, 0, func() error {
		c.recorder.logf(e.name, "%s", n.Name)
		return n.Stop()
	})
	return true
}

func (c *cluster) pauseNode(ctx context.Context, e *event) bool {
	n, duration := c.drawNode(e), drawDuration(e.Rand, 200*time.Millisecond, 4*time.Second)
	n.processMutex.Lock()
	defer n.processMutex.Unlock()
	c.recorder.logf(e.name, "%s for %s", n.Name, duration)
	c.recorder.fail(n.Pause())
	sleep(ctx, duration)
	c.recorder.fail(n.Resume())
	return true
}

func (c *cluster) killAll(ctx context.Context, e *event) bool {
	return c.interruptAll(ctx, e, (*node).Kill)
}

// interruptAll restarts the nodes at different times, within a second.
func (c *cluster) interruptAll(ctx context.Context, e *event, stop func(*node)) bool {
	c.observerMutex.Lock()
	defer c.observerMutex.Unlock()
	for _, n := range c.nodes {
		n.processMutex.Lock()
		defer n.processMutex.Unlock()
	}
	c.recorder.logf(e.name, "%d nodes", len(c.nodes))
	var running sync.WaitGroup
	for _, n := range c.nodes {
		running.Go(func() { stop(n) })
	}
	running.Wait()
	for _, n := range c.nodes {
		downtime := drawDuration(e.Rand, 0, time.Second)
		running.Go(func() {
			sleep(ctx, downtime)
			c.recorder.fail(n.start())
		})
	}
	running.Wait()
	return true
}

func (c *cluster) wipeDisk(ctx context.Context, e *event) bool {
	n, downtime := c.drawNode(e), drawDuration(e.Rand, 0, 2*time.Second)
	id, isFound := c.waitForNodeID(ctx, n)
	if !isFound {
		return false
	}
	c.interruptNode(ctx, n, downtime, func() error {
		c.recorder.logf(e.name, "%s, node ID %d", n.Name, id)
		return n.Wipe()
	})
	c.waitForRepair(ctx, n, id, func(_ context.Context, status client.Status) error { return checkUnlisted(status, id) })
	return true
}

func (c *cluster) rollBackDisk(ctx context.Context, e *event) bool {
	return c.rollBackNode(ctx, e, c.drawNode(e), func(wait, restore func()) { wait(); restore() })
}

// rollBackNode copies n's disk. runSteps then calls wait, which lets n run for some seconds, and restore, which restarts it on the copy.
func (c *cluster) rollBackNode(ctx context.Context, e *event, n *node, runSteps func(wait, restore func())) bool {
	age := drawDuration(e.Rand, time.Second, 5*time.Second)
	id, isFound := c.waitForNodeID(ctx, n)
	if !isFound {
		return false
	}
	c.observerMutex.Lock()
	defer c.observerMutex.Unlock()
	oldCopy := filepath.Join(c.directory, n.Name+".copy")
	c.interruptNode(ctx, n, 0, func() error {
		c.recorder.logf(e.name, "%s is killed for a copy of its disk", n.Name)
		return n.CopyData(oldCopy)
	})
	runSteps(func() { sleep(ctx, age) }, func() {
		c.interruptNode(ctx, n, 0, func() error {
			c.recorder.logf(e.name, "%s, node ID %d, by %s", n.Name, id, age)
			return errors.Join(n.RestoreData(oldCopy), os.RemoveAll(oldCopy))
		})
	})
	c.waitForRepair(ctx, n, id, func(ctx context.Context, status client.Status) error {
		if checkUnlisted(status, id) == nil {
			return nil
		}
		// A node that was cut off since the copy has acknowledged nothing, and keeps its ID.
		_, err := c.compareReplicas(ctx, requestTimeout)
		return err
	})
	return true
}

// waitForNodeID returns false if ctx ended first.
func (c *cluster) waitForNodeID(ctx context.Context, n *node) (id uint64, isFound bool) {
	err := localcluster.PollUntilNil(ctx, func(ctx context.Context) error {
		status, err := c.readStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(listed client.NodeStatus) bool { return listed.Address == n.Address && !listed.IsRetired })
		if index < 0 {
			return fmt.Errorf("%s has not joined", n.Name)
		}
		id = status.Nodes[index].ID
		return nil
	})
	return id, err == nil
}

func checkUnlisted(status client.Status, id uint64) error {
	if slices.ContainsFunc(status.Nodes, func(listed client.NodeStatus) bool { return listed.ID == id }) {
		return fmt.Errorf("node ID %d is still listed", id)
	}
	return nil
}

// waitForRepair delays the next disk loss until every shard has all its copies again. checkReplaced
// rules out a status that predates the loss. A repair that outlasts ctx is left to waitForRecovery.
func (c *cluster) waitForRepair(ctx context.Context, n *node, id uint64, checkReplaced func(context.Context, client.Status) error) {
	c.lostNodeID.Store(id)
	start := time.Now()
	repairing, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	err := localcluster.PollUntilNil(repairing, func(ctx context.Context) error {
		status, err := c.readRepairStatus(ctx)
		if err == nil {
			err = c.checkReplication(status)
		}
		if err == nil {
			err = checkReplaced(ctx, status)
		}
		return err
	})
	if err == nil {
		c.lostNodeID.Store(0)
		c.recorder.logf("repaired", "%s after %s", n.Name, time.Since(start).Round(time.Millisecond))
	} else if ctx.Err() == nil {
		c.recorder.fail(fmt.Errorf("the disk loss of %s was not repaired within %s: %w", n.Name, repairTimeout, err))
	}
}
