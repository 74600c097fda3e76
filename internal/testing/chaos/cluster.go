package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	pollInterval = 100 * time.Millisecond
	// requestTimeout bounds one request of the harness.
	requestTimeout = 2 * time.Second
	// recoveryTimeout bounds the wait for a healed cluster.
	recoveryTimeout = 2 * time.Minute
	checksumTimeout = 30 * time.Second
	// repairRequestTimeout covers a poll of the nodes, which a status without the catalog and a declaration need.
	repairRequestTimeout = 10 * time.Second
)

// cluster is the cluster under test. It is safe for concurrent use.
type cluster struct {
	*localcluster.Cluster
	config    *Config
	directory string
	recorder  *recorder
	nodes     []*node
	operator  *localcluster.Operator
	client    *client.Client
	probe     *probe
	// retainedSpan is that of the probe's tenant with its own retention. No merge across its ends can complete.
	retainedSpan keyspace.Span
	// observerMutex keeps a kill of all nodes apart from a rollback, which is detected
	// only by a peer that remembers the newer disk (S4).
	observerMutex sync.Mutex
	// lossMutex is locked before observerMutex. A disk loss holds it until its repair, and a reboot only until the node has started.
	lossMutex sync.Mutex
	// lostNodeID is the node ID of the disk loss that is not repaired yet, or 0.
	lostNodeID atomic.Uint64
	// fastMergeCount becomes Result.FastMergeCount.
	fastMergeCount atomic.Int64
	// hasSingleFaults is set if an impairment cannot overlap a fault that makes a second replica unavailable.
	hasSingleFaults bool
}

// injectFaults runs all lanes until ctx is done, and returns once every fault has ended.
func (c *cluster) injectFaults(ctx context.Context) {
	c.hasSingleFaults = len(c.config.Faults) > 0 && !slices.ContainsFunc(c.config.Faults, func(name string) bool {
		return !slices.ContainsFunc(impairmentFaults, func(f fault) bool { return f.name == name })
	})
	var running sync.WaitGroup
	for _, l := range lanes {
		running.Go(func() {
			for e := range l.generateEvents(c.config.Seed, c.config.Faults) {
				if !sleep(ctx, e.interval) {
					return
				}
				c.recorder.countFault(e.name, e.inject(c, ctx, e))
			}
		})
	}
	running.Wait()
}

// drawNodes returns count distinct nodes, in the order of c.nodes.
func (c *cluster) drawNodes(e *event, count int) (nodes []*node) {
	for _, index := range slices.Sorted(slices.Values(e.Perm(len(c.nodes))[:count])) {
		nodes = append(nodes, c.nodes[index])
	}
	return nodes
}

func (c *cluster) drawNode(e *event) *node { return c.nodes[e.IntN(len(c.nodes))] }

func formatNames(nodes []*node) string {
	names := make([]string, len(nodes))
	for index, n := range nodes {
		names[index] = n.Name
	}
	return strings.Join(names, ",")
}

func (c *cluster) readStatus(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return c.client.Status(ctx)
}

// checkReplication requires every shard to serve and to have all its replicas, on live nodes.
func (c *cluster) checkReplication(status client.Status) error {
	if status.UnavailableShardCount > 0 || status.UnderReplicatedShardCount > 0 {
		return fmt.Errorf("of %d shards and the catalog, %d are unavailable and %d are under-replicated",
			status.ShardCount, status.UnavailableShardCount, status.UnderReplicatedShardCount)
	}
	for _, listed := range status.Nodes {
		if !listed.IsLive || listed.IsRetired {
			return fmt.Errorf("node %d at %s has %d replicas, and is retired or not live", listed.ID, listed.Address, listed.ReplicaCount)
		}
	}
	return nil
}

// waitForRecovery requires the healed cluster to serve at full replication with healthy clocks.
func (c *cluster) waitForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	checkStatus := func(ctx context.Context) error {
		status, err := c.readRepairStatus(ctx)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(status.Nodes, func(listed client.NodeStatus) bool { return listed.IsLive && !listed.IsClockHealthy }); index >= 0 {
			return fmt.Errorf("node %d reports an unhealthy clock", status.Nodes[index].ID)
		}
		return c.checkReplication(status)
	}
	// The first poll ends a wait for the last disk loss, during which its shards do not serve.
	err := localcluster.PollUntilNil(ctx, checkStatus)
	if err == nil {
		err = c.WaitUntilServing(ctx)
	}
	if err == nil {
		err = localcluster.PollUntilNil(ctx, checkStatus)
	}
	if err != nil {
		return fmt.Errorf("%s after the last fault: %w", recoveryTimeout, err)
	}
	return nil
}

// compareReplicas requires equal checksums from all voters of all shards.
func (c *cluster) compareReplicas(ctx context.Context, timeout time.Duration) (shardCount int, err error) {
	checks, err := c.client.CheckReplicas(ctx, timeout)
	for _, check := range checks {
		if check.HasMismatch() {
			err = errors.Join(err, fmt.Errorf("the replicas of shard %d differ: %+v", check.ShardID, check))
		} else if !check.IsComplete() {
			err = errors.Join(err, fmt.Errorf("shard %d could not be compared: %+v", check.ShardID, check))
		}
	}
	return len(checks), err
}
