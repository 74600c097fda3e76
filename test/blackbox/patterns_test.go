package blackbox

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	goclient "github.com/driftproof/driftproof/client"
)

const (
	queueTenant   = "queue"
	queueKeyCount = 1024 // a ring, which bounds the keys that the checker compares for each scan

	limitedTenant = "limited" // insert-only, and offered more than limitedRate
	limitedRate   = 40

	floodDuration   = 1500 * time.Millisecond
	floodWriteLimit = 30_000 // bounds the record on a fast machine

	holdTenantCount = 48

	coldTenant = "cold" // so little traffic that its shards merge again
)

func formatQueueKey(index int) string { return fmt.Sprintf("q%04d", index%queueKeyCount) }

func formatHoldTenant(index int) string { return fmt.Sprint("held-", index) }

// runBatchStep reads several keys at once, or writes several, often the same key twice.
func (c *client) runBatchStep(context.Context) {
	target := c.chooseTarget(chooseElement(c.random, []operationKind{kindGet, kindPut}), hotKeyCount)
	var batch []*operation
	for range 2 + c.random.IntN(6) {
		o := target
		o.Key = c.chooseKey(o.Tenant, hotKeyCount)
		if o.Kind == kindPut && c.random.IntN(5) == 0 {
			o.Kind = kindDelete
		} else if o.Kind == kindPut {
			o.Value = c.makeValue()
		}
		batch = append(batch, &o)
	}
	c.sendBatch(batch, c.chooseTimeout())
	time.Sleep(10 * time.Millisecond)
}

// runLeaseStep follows each acknowledged write with a current read on every node, without a session. It does not wait
// between them, so a paused leader resumes with reads that began after its successor's writes.
func (c *client) runLeaseStep(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for ; ctx.Err() == nil; sleepWithContext(ctx, 10*time.Millisecond) {
		put := operation{
			Kind: kindPut, Tenant: chooseElement(c.random, stableTenants), Key: formatKey(c.random.IntN(hotKeyCount)), Value: c.makeValue(),
		}
		if c.send(put, 60*time.Millisecond).Code != codeOK {
			continue
		}
		for index, address := range c.addresses {
			reads.Go(func() {
				get := &operation{Kind: kindGet, Tenant: put.Tenant, Key: put.Key, Node: index, Protocol: protocolHTTP, Start: c.recorder.readClock()}
				callHTTP(address, get, 300*time.Millisecond)
				get.End = c.recorder.readClock()
				c.recorder.appendOperation(get)
			})
		}
	}
}

// runQueueStep appends to the queue, scans its head and deletes what it found. Each scan starts at the tenant's first
// key, so it passes the deleted ones.
func (c *client) runQueueStep(context.Context) {
	const batchLength = 16
	var puts, deletes []*operation
	for range batchLength {
		puts = append(puts, &operation{Kind: kindPut, Tenant: queueTenant, Key: formatQueueKey(c.writeCount), Value: c.makeValue()})
	}
	c.sendBatch(puts, c.chooseTimeout())
	for _, entry := range c.send(operation{Kind: kindScan, Tenant: queueTenant, Limit: 2 * batchLength}, time.Second).Items {
		deletes = append(deletes, &operation{Kind: kindDelete, Tenant: queueTenant, Key: entry.Key})
	}
	if len(deletes) > 0 {
		c.sendBatch(deletes, 3*time.Second) // a delete with an unknown outcome could excuse a skipped key
	}
	time.Sleep(30 * time.Millisecond)
}

// runReinsertStep puts a key among the queue's deleted ones. It scans before that, after it, and at a recent answer's timestamp.
func (c *client) runReinsertStep(context.Context) {
	scan := operation{Kind: kindScan, Tenant: queueTenant, Limit: 1 + c.random.IntN(32), IsReverse: c.random.IntN(3) == 0}
	if c.random.IntN(3) == 0 {
		scan.Key = formatQueueKey(c.random.IntN(queueKeyCount))
	}
	c.sendPages(scan, 2, c.chooseTimeout())
	key := formatQueueKey(c.random.IntN(queueKeyCount))
	c.send(operation{Kind: kindPut, Tenant: queueTenant, Key: key, Value: c.makeValue()}, c.chooseTimeout())
	c.sendPages(scan, 2, c.chooseTimeout())
	c.send(operation{Kind: kindGet, Tenant: queueTenant, Key: key}, c.chooseTimeout())
	if len(c.answered) > 0 {
		scan.At, scan.AllowFollower = c.chooseRecentAnswer(40).Timestamp, c.random.IntN(2) == 0
		c.sendPages(scan, 2, c.chooseTimeout())
	}
	time.Sleep(150 * time.Millisecond)
}

// runHoldStep creates a snapshot that expires with the retention period. Such snapshots delay no cleanup, so they do not
// hide the loss of one that runSnapshotStep holds among them.
func (c *client) runHoldStep(context.Context) {
	o := operation{Kind: kindCreateSnapshot, Tenant: formatHoldTenant(c.random.IntN(holdTenantCount)), TTL: c.recorder.record.Retention}
	if c.random.IntN(10) == 0 {
		o.Tenant = chooseElement(c.random, stableTenants)
	}
	if created := c.send(o, time.Second); created.Code == codeOK && c.random.IntN(20) == 0 {
		c.send(operation{Kind: kindDeleteSnapshot, SnapshotID: created.ID}, time.Second)
	}
}

// runColdStep uses coldTenant, and sometimes splits it.
func (c *client) runColdStep(ctx context.Context) {
	c.targetTenants = []string{coldTenant}
	c.runMixedStep(ctx)
	if c.random.IntN(12) == 0 {
		c.requestSplit(ctx, coldTenant, formatKey(c.random.IntN(8)))
	}
	time.Sleep(80 * time.Millisecond)
}

func (c *client) requestSplit(ctx context.Context, name, key string) {
	o := operation{Kind: kindFault, Key: "split_request", Tenant: name, Start: c.recorder.readClock(), Code: codeOK}
	tenant, err := c.openTenant(ctx, &o)
	if err == nil {
		o.ID, err = tenant.SplitShard(ctx, []byte(key))
	}
	o.End = c.recorder.readClock()
	if err != nil {
		o.Key, o.Message = "split_failed", err.Error()
	}
	c.recorder.appendOperation(&o)
}

// floodTenant has all writers insert into a new tenant, then scans and deletes it. No key is written twice, so the scan
// shows every write that was applied.
func (c *client) floodTenant(ctx context.Context, writers []*client) {
	const batchLength = 32
	tenant := c.ensureTenant(ctx, "flood-"+c.makeValue())
	if tenant == nil {
		return
	}
	var group sync.WaitGroup
	var writeCount atomic.Int64
	end := c.recorder.readClock() + floodDuration
	for _, writer := range writers {
		writer.creationTimestamps[tenant.ID] = tenant.Timestamp
		group.Go(func() {
			for c.recorder.readClock() < end && writeCount.Add(batchLength) <= floodWriteLimit {
				var batch []*operation
				for index := range batchLength {
					// If a conditional write is evaluated twice, it fails although its value is visible.
					value := writer.makePaddedValue(1024)
					batch = append(batch, &operation{
						Kind: kindPut, Tenant: tenant.Tenant, TenantID: tenant.ID, Key: value, Value: value, IfAbsent: index%2 == 0,
					})
				}
				writer.sendBatch(batch, chooseElement(writer.random, []time.Duration{150 * time.Millisecond, time.Second, 3 * time.Second}))
			}
		})
	}
	group.Wait()
	for !c.scanTenant(tenant.Tenant, 0) && c.recorder.readClock() < end+recoveryTimeout {
		time.Sleep(50 * time.Millisecond)
	}
	c.sendUntil(ctx, operation{Kind: kindDeleteTenant, Tenant: tenant.Tenant, TenantID: tenant.ID}, codeOK, "tenant_not_found")
	sleepWithContext(ctx, 10*time.Second)
}

// observeShards records a split for each shard that appears in the list of shards, a merge for each that
// disappears, and a move for each that gets a replica on another node, until ctx ends.
func (c *client) observeShards(ctx context.Context) {
	isKnown, live := map[uint64]bool{}, map[uint64]goclient.Shard{}
	recordChange := func(name string, shard goclient.Shard) {
		c.recorder.appendEvent(operation{Key: name, ID: shard.ID, TenantID: shard.StartTenantID, ShardStart: string(shard.StartKey)})
	}
	for ; ctx.Err() == nil; sleepWithContext(ctx, 250*time.Millisecond) {
		shards, err := c.goClient.ListShards(ctx)
		if err != nil {
			continue
		}
		isFirstList := len(isKnown) == 0
		for _, shard := range shards {
			if !isKnown[shard.ID] {
				isKnown[shard.ID], live[shard.ID] = true, shard
				if !isFirstList {
					recordChange(eventSplit, shard)
				}
			}
		}
		for id, former := range live {
			index := slices.IndexFunc(shards, func(shard goclient.Shard) bool { return shard.ID == id })
			if index < 0 {
				delete(live, id)
				recordChange(eventMerge, former)
				continue
			}
			live[id] = shards[index]
			if slices.ContainsFunc(live[id].ReplicaNodeIDs, func(nodeID uint64) bool { return !slices.Contains(former.ReplicaNodeIDs, nodeID) }) {
				recordChange(eventMove, former)
			}
		}
	}
}
