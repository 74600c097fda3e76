package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// Heal ends every fault, starts the nodes that are down, and from then on acts as the operator.
func (c *Cluster) Heal() {
	c.Logf("healing every fault")
	c.HealNetwork()
	c.ObjectStore.Intercept, c.ObjectStore.Open = nil, nil
	if !c.hasOperator {
		c.hasOperator = true
		c.Go(c.declareWipedNodesLost)
	}
	c.config.LossRate, c.config.DuplicationRate, c.config.ReorderRate, c.config.CallLossRate, c.config.LateCallRate = 0, 0, 0, 0, 0
	for _, node := range c.Nodes {
		node.DropsSnapshot, node.BlocksEngineCalls, node.SyncDelay, node.DropsCalls = nil, nil, 0, false
		node.FailsExchanges = false
		node.StallDisk(0)
		node.SetDiskFull(false)
		if node.clock.offset.Abs() > maxOffset {
			node.SetClockOffset(0)
		}
		if i := node.instance; i != nil {
			i.pauseCount, i.afterStep, i.failsNextSync = 0, nil, false
			i.resume()
			if i.hasFailedSync || i.isStopping {
				node.CutPower(0.5)
			}
		}
		node.Start()
	}
}

// WaitUntilSettled waits until every shard is served and fully replicated, no change is in progress, and no orphan replica remains.
func (c *Cluster) WaitUntilSettled() { c.waitForSuccess("the cluster settles", c.checkSettled) }

func (c *Cluster) checkSettled() error {
	replicaCount := 0
	for _, node := range c.Nodes {
		if !node.instance.isOpen() || (node.id == node.lostID && !node.mayKeepID) {
			return fmt.Errorf("%s is not serving under an intact ID", node)
		}
		replicaCount += len(node.ListReplicas())
	}
	position := keyspace.FullSpan().Start
	for _, route := range c.ListRoutes() {
		if !bytes.Equal(route.Shard.StartKey, position) {
			break
		}
		if err := c.checkReplicated(route.Shard); err != nil {
			return fmt.Errorf("%s: %w", describeDescriptor(route.Shard), err)
		}
		position, replicaCount = route.Shard.EndKey, replicaCount-len(route.Shard.Replicas)
	}
	switch {
	case len(position) > 0:
		return fmt.Errorf("no shard that starts at %s has a serving leader", describeKey(position))
	case replicaCount > 0:
		return fmt.Errorf("%d replicas belong to no shard", replicaCount)
	}
	return nil
}

func (c *Cluster) checkReplicated(descriptor *wire.Descriptor) error {
	expectedCount := 3
	// A zone of a cluster with three holds at most two of the catalog's voters.
	if descriptor.ID() == keyspace.CatalogShard && len(c.Nodes) >= 5 && !slices.Equal(c.config.ZoneSizes, []int{1, 1, len(c.Nodes) - 2}) {
		expectedCount = 5
	}
	if len(descriptor.Replicas) != expectedCount || !descriptor.IsStable() {
		return fmt.Errorf("expected exactly %d voters", expectedCount)
	}
	for _, member := range descriptor.Replicas {
		node := c.FindNode(member.Node())
		if node == nil {
			return fmt.Errorf("node %d is lost", member.NodeId)
		}
		replica, _ := node.instance.components.Store.GetReplica(descriptor.ID())
		if replica.Route.GetShard().GetGeneration() != descriptor.Generation || replica.IsMerging || replica.IsRecovering {
			return fmt.Errorf("the replica on %s is missing, has another generation, or is merging or recovering", node)
		}
	}
	return nil
}

// declareWipedNodesLost acts only if a replica names a node whose disk no longer exists.
func (c *Cluster) declareWipedNodesLost() {
	for ; !c.monitor.isStopped; c.Sleep(time.Second) {
		for _, node := range c.Nodes {
			for _, replica := range node.ListReplicas() {
				for _, id := range replica.AwaitedNodes {
					if owner := c.FindNode(id); !c.hasUnmountedVolume() && (owner == nil || (owner.lostID == id && !owner.isRolledBack)) {
						c.counts["node declared lost"]++
						node.instance.core.Membership().AddLostNodes([]uint64{uint64(id)})
					}
				}
			}
		}
	}
}

// checkRecovery heals the cluster, and requires that it makes progress of every kind.
func (c *Cluster) checkRecovery() {
	c.Heal()
	c.WaitUntil("every late request has arrived", func() bool { return c.lateCalls.pendingCount == 0 })
	c.WaitUntilSettled()
	client := c.NewClient()
	// This write of the catalog also gives every history a durability check.
	tenant := client.MustCreateTenant("recovery")
	c.WaitUntil("a new tenant takes a put", func() bool { return client.Write(tenant, "key", Write{}).IsServed() })
	c.WaitUntilSettled() // ListRoutes omits a shard during a leadership transfer.
	for _, route := range c.ListRoutes()[1:] {
		c.waitForSuccess("every shard takes a write", func() error { return client.probeShard(route.Shard) })
	}
	liveTenants := client.readBack()
	c.waitForSuccess("every replica has the same checksum", client.compareReplicas)
	keys := c.listWrittenKeys()
	c.waitForSuccess("all garbage is removed", func() error {
		if err := c.checkSettled(); err != nil {
			return err
		}
		for _, node := range c.Nodes {
			if err := node.checkGarbage(keys, liveTenants); err != nil {
				return fmt.Errorf("%s: %w", node, err)
			}
		}
		return nil
	})
	client.readBack()
	c.waitForSuccess("every replica has the same checksum after cleanup", client.compareReplicas)
}

// probeSuffix ends the keys of probeShard, and no key of a workload.
const probeSuffix = "\x00"

// probeShard deletes a key that no workload uses, and records no operation. A fence's refusal passes through the log too.
func (c *Client) probeShard(descriptor *wire.Descriptor) error {
	start := descriptor.Span().Start
	response := c.Do(&wire.Request{
		Operation: wire.Operation_OPERATION_DELETE, TenantId: uint64(start.Tenant()), Key: append(slices.Clone(start.UserKey()), probeSuffix...),
	})
	if response.Code == wire.Code_CODE_TENANT_NOT_FOUND {
		return nil
	}
	return response.Err()
}

// readBack scans every tenant for the durability check, once no deletion is in progress.
func (c *Client) readBack() (live map[keyspace.TenantID]bool) {
	c.cluster.waitForSuccess("every tenant can be read", func() error {
		tenants, err := c.session.ListTenants(context.Background())
		live = map[keyspace.TenantID]bool{}
		for _, tenant := range tenants {
			live[tenant.ID] = true
			if tenant.IsDeleting {
				return fmt.Errorf("tenant %d is still being deleted", tenant.ID)
			}
			for _, page := range c.Scan(tenant, "", "", Read{isFinal: true}) {
				if !page.IsServed() {
					return errors.New(page.String())
				}
			}
		}
		return err
	})
	return live
}

func (c *Client) compareReplicas() error {
	checks, err := c.session.CheckReplicas(context.Background(), c.Timeout)
	for _, check := range checks {
		if check.HasMismatch() {
			c.cluster.Errorf("the replicas of shard %d differ: %+v", check.ShardID, check)
		} else if !check.IsComplete() {
			err = cmp.Or(err, fmt.Errorf("%+v", check))
		}
	}
	return err
}

func (c *Cluster) listWrittenKeys() (keys []keyspace.Key) {
	written := map[string]bool{}
	for _, record := range c.records {
		if record.Kind == history.KindPut || record.Kind == history.KindDelete {
			written[string(keyspace.MakeKey(record.Tenant, []byte(record.Key)))] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(written)) {
		keys = append(keys, keyspace.Key(key))
	}
	return keys
}

// checkGarbage reads the engine itself. It may hold only the newest, unexpired value of each key of a live tenant in a local shard.
func (n *Node) checkGarbage(keys []keyspace.Key, liveTenants map[keyspace.TenantID]bool) (err error) {
	engine, replicas := n.instance.components.Engine, n.ListReplicas()
	for _, replica := range replicas {
		if id := replica.Route.Shard.ID(); id != keyspace.CatalogShard && engine.EstimateUnsweptWrites(id) > 0 {
			return fmt.Errorf("shard %d has a backlog of %d writes at watermark %d", id, engine.EstimateUnsweptWrites(id), replica.Watermark)
		}
	}
	shards, err := engine.LoadShards()
	if err != nil || len(shards) != len(replicas) {
		return errors.Join(err, fmt.Errorf("the engine has the state of %d shards, and the store %d replicas", len(shards), len(replicas)))
	}
	reader := engine.NewReader()
	defer func() { err = errors.Join(err, reader.Close()) }()
	for _, key := range keys {
		versions, _, err := reader.History(key.Tenant(), key.UserKey(), hlc.Max, 0, 2)
		isLocal := slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool {
			return stored.State.Shard.Span().Contains(key.Tenant(), key.UserKey())
		})
		if err != nil || len(versions) > 1 || (len(versions) == 1 && (versions[0].Deleted || n.cluster.isOverdue(versions[0]) || !isLocal || !liveTenants[key.Tenant()])) {
			return errors.Join(err, fmt.Errorf("key %s (in a local shard: %t, tenant exists: %t) still has versions %v",
				describeKey(key), isLocal, liveTenants[key.Tenant()], versions))
		}
	}
	return nil
}
