package chaos

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// repairDelay exceeds each single fault of the schedule.
	repairDelay = 10 * time.Second
	// progressTimeout bounds every kind of progress, from the start of checkProgress.
	progressTimeout = 2 * time.Minute
	// detectionDelay precedes the steps, so that none succeeds before the other nodes have noticed the outage. A hung disk takes 3 s.
	detectionDelay = 4 * time.Second
	progressTTL    = time.Second
)

// outage is a fault of one node that the cluster tolerates for any duration.
type outage struct {
	name  string
	start func(*cluster, *node) (heal func())
}

var outages = []outage{
	{"kill", func(c *cluster, n *node) func() {
		n.Kill()
		return func() { c.recorder.fail(n.start()) }
	}},
	{"pause", func(c *cluster, n *node) func() {
		c.recorder.fail(n.Pause())
		return func() { c.recorder.fail(n.Resume()) }
	}},
	{"partition-node", func(c *cluster, n *node) func() {
		n.updateFaults(func(f *injectedFaults) { f.blockedPeers = listAddresses(c.listOtherNodes(n)) })
		return func() { n.updateFaults(func(f *injectedFaults) { f.blockedPeers = nil }) }
	}},
	{"stall-one", func(_ *cluster, n *node) func() {
		n.updateFaults(func(f *injectedFaults) { f.stallEnd = time.Now().Add(2 * progressTimeout) })
		return func() { n.updateFaults(func(f *injectedFaults) { f.stallEnd = time.Time{} }) }
	}},
}

// recoverAndCheckProgress waits for the recovery. If an outage is among the selected faults, it then holds one, and waits for the recovery again.
func (c *cluster) recoverAndCheckProgress(ctx context.Context, result *Result) {
	selected := slices.DeleteFunc(slices.Clone(outages), func(o outage) bool { return len(c.config.Faults) > 0 && !slices.Contains(c.config.Faults, o.name) })
	err := c.waitForRecovery(ctx)
	c.completeOneMerge(ctx)
	if err == nil && len(selected) > 0 {
		result.addCheck("replicas before the repair", c.checkNoReplicaDiffers(ctx))
		random := rand.New(rand.NewPCG(c.config.Seed, 1<<33))
		result.addCheck("progress", c.checkProgress(ctx, random, selected[random.IntN(len(selected))]))
		err = c.waitForRecovery(ctx)
	}
	result.addCheck("recovery", err)
}

// checkNoReplicaDiffers precedes the outage, whose repair replaces replicas that the faults may have damaged.
// The probe's load continues, so only the final comparison requires every checksum.
func (c *cluster) checkNoReplicaDiffers(ctx context.Context) error {
	checks, err := c.client.CheckReplicas(ctx, checksumTimeout)
	for _, check := range checks {
		if check.HasMismatch() {
			err = errors.Join(err, fmt.Errorf("the replicas of shard %d differ: %+v", check.ShardID, check))
		}
	}
	return err
}

// checkProgress holds o beside the probe's load, until the failed node's replicas are rebuilt, the quotas have taken effect,
// and each of the probe's tenants has passed followTransaction.
func (c *cluster) checkProgress(ctx context.Context, random *rand.Rand, o outage) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	steps := map[string]func(*rand.Rand) error{"quotas": func(random *rand.Rand) error { return c.probe.checkQuotas(ctx, random) }}
	for _, tenant := range c.probe.tenants {
		// The watch begins before the outage, and is never reopened.
		next, stop := iter.Pull2(c.client.OpenTenant(tenant).Watch(ctx, client.WatchQuery{Hold: progressTimeout, StartTimeout: progressTimeout}))
		defer stop()
		if err := waitForResolved(next, 0); err != nil {
			return fmt.Errorf("before the outage: %w", err)
		}
		steps["the transaction, expiry and watch of "+tenant.Name] = func(random *rand.Rand) error { return c.probe.followTransaction(ctx, random, tenant, next) }
	}
	// A replica is rebuilt only within its zone, so three nodes have no repair.
	candidates := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return !slices.ContainsFunc(c.listOtherNodes(n), func(other *node) bool { return other.Zone == n.Zone })
	})
	failed := c.nodes[random.IntN(len(c.nodes))]
	if len(candidates) > 0 {
		failed = candidates[random.IntN(len(candidates))]
		steps["the repair"] = func(*rand.Rand) error { return c.waitForReplacement(ctx, failed) }
	}
	c.recorder.logf("progress", "%s of %s begins", o.name, failed.Name)
	defer o.start(c, failed)()
	start, errs := time.Now(), make([]error, len(steps))
	sleep(ctx, detectionDelay)
	var running sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(steps)) {
		stepRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() {
			if err := steps[name](stepRandom); err != nil {
				errs[index] = fmt.Errorf("%s, within %s under %s of %s: %w", name, progressTimeout, o.name, failed.Name, err)
			} else {
				c.recorder.logf("progress", "%s, after %s", name, time.Since(start).Round(time.Millisecond))
			}
		})
	}
	running.Wait()
	return errors.Join(errs...)
}

// pollProgress is PollUntilNil for a check whose requests have their own timeouts. ctx does not end them, so the error names a cause.
func pollProgress(ctx context.Context, check func(context.Context) error) error {
	return localcluster.PollUntilNil(ctx, func(ctx context.Context) error { return check(context.WithoutCancel(ctx)) })
}

// waitForReplacement returns nil once every shard has all its voters without failed. It omits the catalog, which can be on every node.
func (c *cluster) waitForReplacement(ctx context.Context, failed *node) error {
	isFailed := func(replica *wire.Replica) bool {
		address, _ := c.operator.FindAddress(replica.Node())
		return address == failed.Address
	}
	for key := keyspace.TenantSpan(keyspace.CatalogTenant).End; len(key) > 0; {
		err := pollProgress(ctx, func(ctx context.Context) error {
			route, err := c.operator.Locate(ctx, key)
			if err != nil {
				return err
			}
			if shard := route.Shard; !shard.IsStable() || len(shard.Replicas) < minNodeCount || slices.ContainsFunc(shard.Replicas, isFailed) {
				return fmt.Errorf("shard %d has the replicas %v", shard.ShardId, shard.Replicas)
			}
			key = route.Shard.EndKey
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// followTransaction commits two expiring keys at both ends of tenant, reads them until they have expired, and requires that the watch gets that far.
func (p *probe) followTransaction(ctx context.Context, random *rand.Rand, tenant client.TenantInfo, next func() (client.Event, error, bool)) error {
	keys := [][]byte{[]byte("a-progress"), []byte("z-progress")}
	err := pollProgress(ctx, func(ctx context.Context) error {
		transaction := &kvclient.Transaction{}
		for _, key := range keys {
			var item kvclient.TransactionItem
			item.Key, item.Value, item.Expiry = key, drawValue(random, 8), kvclient.Expiry{HasTTL: true, TTL: progressTTL}
			transaction.Items = append(transaction.Items, item)
		}
		return p.transact(ctx, wire.DefaultTimeout, tenant, transaction, random.Uint64()|1)
	})
	if err != nil {
		return fmt.Errorf("no transaction has committed: %w", err)
	}
	var expiredAt hlc.Timestamp
	for _, key := range keys {
		err := pollProgress(ctx, func(ctx context.Context) error {
			r := &history.Record{}
			if err := p.get(ctx, keyspace.MakeKey(tenant.ID, key), r, 0); err != nil || r.Code == wire.Code_CODE_KEY_NOT_FOUND {
				expiredAt = max(expiredAt, r.Timestamp)
				return err
			}
			return fmt.Errorf("version %d remains", r.Version)
		})
		if err != nil {
			return fmt.Errorf("key %q has not expired: %w", key, err)
		}
	}
	return waitForResolved(next, expiredAt)
}

// waitForResolved reads a watch until it has resolved timestamp.
func waitForResolved(next func() (client.Event, error, bool), timestamp hlc.Timestamp) error {
	for {
		switch event, err, isOpen := next(); {
		case err != nil || !isOpen:
			return errors.Join(fmt.Errorf("the watch has not resolved timestamp %d", timestamp), err)
		case event.Type == client.EventResolved && event.Timestamp >= timestamp:
			return nil
		}
	}
}
