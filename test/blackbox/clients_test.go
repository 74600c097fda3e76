package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	api "github.com/driftproof/driftproof/api/driftproof/v1"
	goclient "github.com/driftproof/driftproof/client"
)

const (
	keyCount     = 24
	hotKeyCount  = 20               // the other keys are written only before the first fault
	snapshotTTL  = 15 * time.Second // also ends a snapshot whose creation had an unknown outcome
	insertTenant = "inserts"        // each key is written once, so no later write can hide a lost one
)

var (
	stableTenants    = []string{"stable-0", "stable-1", "stable-2"}
	recreatedTenants = []string{"recreated-0", "recreated-1"}
	allTenants       = slices.Concat(stableTenants, recreatedTenants)
	splitKeys        = []string{formatKey(2), formatKey(6), formatKey(13)} // sorted
)

func formatKey(index int) string { return fmt.Sprintf("k%02d", index) }

// client is one sequential user of the cluster.
type client struct {
	index              int
	recorder           *recorder
	protocol           protocol
	addresses          []string               // HTTP, by node
	stubs              []api.DriftproofClient // by node
	goClient           *goclient.Client       // shared with other clients
	random             *rand.Rand
	targetTenants      []string
	hasSession         bool // sends Driftproof-After
	session            uint64
	node               int
	writeCount         int
	tenantIDs          map[string]uint64 // stale on purpose
	creationTimestamps map[uint64]uint64 // by tenant ID
	answered           []*operation      // a ring of recent answers, to read at their timestamps again
	isLargeBurst       *atomic.Bool      // shared; set while large values must dominate the log
	ringIndex          int
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// send records one request. A client stays with a node for some time, so that a paused node does not stop them all.
func (c *client) send(o operation, timeout time.Duration) *operation {
	if c.random.IntN(50) == 0 {
		c.node = c.random.IntN(len(c.addresses))
	}
	o.Node, o.Protocol, o.Start = c.node, protocolHTTP, c.recorder.readClock()
	if o.isDataRequest() {
		o.Protocol = c.protocol
	}
	switch o.Protocol {
	case protocolHTTP:
		callHTTP(c.addresses[c.node], &o, timeout)
	case protocolGRPC:
		callGRPC(c.stubs[c.node], &o, timeout)
	case protocolGo:
		c.callGoClient(&o, timeout)
	}
	o.End = c.recorder.readClock()
	c.recordResult(&o)
	if o.isUnknown() || o.Code == codeNotSent || statusByCode[o.Code] >= 429 {
		c.node = c.random.IntN(len(c.addresses))
		time.Sleep(5 * time.Millisecond)
	}
	return &o
}

func (c *client) recordResult(o *operation) {
	c.recorder.appendOperation(o)
	if !o.isAnswered() {
		return
	}
	if c.hasSession && o.Protocol == c.protocol {
		c.session = max(c.session, o.Timestamp)
	}
	if o.isRead() || o.isWrite() {
		c.rememberAnswer(o)
	} else if o.Kind == kindGetTenant {
		c.creationTimestamps[o.ID] = o.Timestamp
	}
}

func (c *client) rememberAnswer(o *operation) {
	const capacity = 1500
	if len(c.answered) < capacity {
		c.answered = append(c.answered, o)
		return
	}
	c.answered[c.ringIndex%capacity] = o
	c.ringIndex++
}

// chooseRecentAnswer returns one of the last recentCount answers. The client must have one.
func (c *client) chooseRecentAnswer(recentCount int) *operation {
	age := c.random.IntN(min(recentCount, len(c.answered)))
	return c.answered[(len(c.answered)+c.ringIndex-1-age)%len(c.answered)]
}

// sendUntil repeats a request until it gets one of the codes, or returns nil when ctx ends.
func (c *client) sendUntil(ctx context.Context, o operation, codes ...string) *operation {
	for ctx.Err() == nil {
		if result := c.send(o, time.Second); slices.Contains(codes, result.Code) {
			return result
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func (c *client) chooseTimeout() time.Duration {
	if c.protocol == protocolGo && c.random.IntN(4) == 0 {
		return 3 * time.Second // the Go client retries across a failover
	}
	return time.Millisecond * chooseElement(c.random, []time.Duration{3, 30, 100, 200, 200, 200, 400, 1000})
}

func (c *client) makeValue() string {
	c.writeCount++
	return fmt.Sprintf("c%d-%d", c.index, c.writeCount)
}

// chooseKey picks any key of a tenant that has its own set of keys, and otherwise one of the first keyLimit.
func (c *client) chooseKey(tenant string, keyLimit int) string {
	switch tenant {
	case groupTenant:
		return c.chooseGroup() + formatKey(c.random.IntN(groupKeyCount))
	case queueTenant:
		return formatQueueKey(c.random.IntN(queueKeyCount))
	case largeTenant:
		return formatKey(c.random.IntN(largeKeyCount))
	}
	return formatKey(c.random.IntN(keyLimit))
}

// chooseTarget picks a tenant and a key, with a few keys far busier than the rest.
func (c *client) chooseTarget(kind operationKind, keyLimit int) operation {
	o := operation{Kind: kind, Tenant: chooseElement(c.random, c.targetTenants), After: c.session}
	o.Key = c.chooseKey(o.Tenant, 1+c.random.IntN(keyLimit))
	if c.tenantIDs[o.Tenant] == 0 || c.random.IntN(30) == 0 {
		if found := c.send(operation{Kind: kindGetTenant, Tenant: o.Tenant}, 200*time.Millisecond); found.Code == codeOK {
			c.tenantIDs[o.Tenant] = found.ID
		}
	}
	if c.random.IntN(2) == 0 {
		o.TenantID = c.tenantIDs[o.Tenant]
	}
	return o
}

func (c *client) writeKey() {
	o := c.chooseTarget(kindPut, hotKeyCount)
	if c.random.IntN(5) == 0 {
		o.Kind = kindDelete
	} else {
		o.Value = c.makeValue()
	}
	switch c.random.IntN(8) {
	case 0:
		o.IfAbsent = true
	case 1, 2:
		read := c.send(operation{Kind: kindGet, Tenant: o.Tenant, Key: o.Key, After: c.session}, c.chooseTimeout())
		o.IfAbsent = read.Code != codeOK
		if !o.IfAbsent {
			o.IfMatch = read.Items[0].Timestamp
		}
	}
	// An idempotency key is scoped to a tenant ID, so only a request with tenant_id is retried.
	if o.TenantID == 0 {
		c.send(o, c.chooseTimeout())
		return
	}
	c.sendIdempotent(o)
}

// sendIdempotent repeats a write until it is decided, and sometimes after that.
func (c *client) sendIdempotent(o operation) {
	o.IdempotencyKey = c.makeValue()
	for range 4 {
		if c.send(o, c.chooseTimeout()).isDecided() && c.random.IntN(5) != 0 {
			return
		}
	}
}

// sendPages reads every page, each possibly from another node. It reports whether it reached the last.
func (c *client) sendPages(o operation, pageLimit int, timeout time.Duration) bool {
	for range pageLimit {
		page := c.send(o, timeout)
		if page.IsKeysOnly && page.isAnswered() {
			c.repeatWithValues(page)
		}
		if !page.isAnswered() || page.NextPageToken == "" {
			return page.isAnswered()
		}
		if o.PageToken == "" {
			o.FirstPageAt = page.Timestamp
		}
		if len(page.Items) > 0 {
			o.Previous = page.Items[len(page.Items)-1]
		}
		o.PageToken, c.node = page.NextPageToken, c.random.IntN(len(c.addresses))
	}
	return false
}

// repeatWithValues reads the range of a keys-only page at its timestamp. Without values, the page itself cannot
// identify a write with an unknown outcome.
func (c *client) repeatWithValues(page *operation) {
	full := c.send(operation{
		Kind: kindScan, Tenant: page.Tenant, Key: page.Key, EndKey: page.EndKey, At: page.Timestamp, Limit: 10_000,
	}, c.chooseTimeout())
	if full.isAnswered() && full.NextPageToken == "" {
		page.FullScan = full
	}
}

// scanTenant reads all keys at the timestamp, or at the current one if it is 0. It reports whether it reached the last.
func (c *client) scanTenant(name string, at uint64) bool {
	return c.sendPages(operation{Kind: kindScan, Tenant: name, At: at, Limit: 10_000}, 1000, 3*time.Second)
}

// readTarget sends o as a get, a scan or a history.
func (c *client) readTarget(o operation) {
	o.AllowFollower = o.At != 0 && c.random.IntN(3) == 0
	switch c.random.IntN(10) {
	case 0:
		o.Kind, o.Limit, o.EndKey = kindScan, 2+c.random.IntN(12), chooseElement(c.random, []string{"", formatKey(keyCount - 1)})
		if o.Key >= o.EndKey {
			o.EndKey = ""
		}
		o.IsReverse, o.IsKeysOnly = c.random.IntN(3) == 0, c.random.IntN(4) == 0
	case 1:
		o.Kind, o.Limit = kindHistory, 3+c.random.IntN(30)
	}
	c.sendPages(o, 8, c.chooseTimeout())
}

func (c *client) readAnyKey(tenant string, at uint64) {
	c.readTarget(operation{Kind: kindGet, Tenant: tenant, Key: c.chooseKey(tenant, keyCount), At: at})
}

func (c *client) runMixedStep(context.Context) {
	choice := c.random.IntN(100)
	if choice < 40 {
		c.writeKey()
		return
	}
	o := c.chooseTarget(kindGet, keyCount)
	switch {
	case choice < 75 || len(c.answered) == 0:
		o.Consistency = chooseElement(c.random, []string{"", "lease", "quorum"})
	default:
		earlier := chooseElement(c.random, c.answered)
		o.Tenant, o.TenantID, o.Key, o.At = earlier.Tenant, 0, earlier.Key, earlier.Timestamp-uint64(c.random.IntN(4)/3)
	}
	c.readTarget(o)
}

// runFutureStep reads ahead of the real time, and repeats earlier such reads.
func (c *client) runFutureStep(context.Context) {
	o := c.chooseTarget(kindGet, hotKeyCount)
	o.At = uint64(time.Now().UnixMilli()+c.random.Int64N(600)) << logicalBits
	if len(c.answered) > 0 && c.random.IntN(2) == 0 {
		earlier := chooseElement(c.random, c.answered[max(0, len(c.answered)-100):])
		o.Tenant, o.TenantID, o.Key, o.At = earlier.Tenant, 0, earlier.Key, earlier.Timestamp
	}
	c.readTarget(o)
	time.Sleep(30 * time.Millisecond)
}

func (c *client) insertKey(tenant string) {
	value := c.makeValue()
	c.send(operation{Kind: kindPut, Tenant: tenant, Key: value, Value: value, After: c.session}, c.chooseTimeout())
}

// runLateRetryStep repeats an idempotent write, and reads its version, shortly before the retention period ends.
func (c *client) runLateRetryStep(ctx context.Context) {
	o := operation{Kind: kindPut, Tenant: chooseElement(c.random, stableTenants), Key: formatKey(0), Value: c.makeValue()}
	o.IdempotencyKey = o.Value
	first := c.send(o, time.Second)
	if first.Code != codeOK {
		return
	}
	sleepWithContext(ctx, first.Start+c.recorder.record.Retention*9/10-c.recorder.readClock())
	c.send(operation{Kind: kindGet, Tenant: o.Tenant, Key: o.Key, At: first.Timestamp}, time.Second)
	c.send(o, time.Second)
}

func sleepWithContext(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// runSnapshotStep holds a snapshot for 2.5 retention periods, and reads at it throughout.
func (c *client) runSnapshotStep(ctx context.Context) {
	o := operation{Kind: kindCreateSnapshot, Tenant: chooseElement(c.random, allTenants[2:]), TTL: snapshotTTL}
	tenant := o.Tenant
	if c.random.IntN(6) == 0 {
		o.Tenant = ""
	}
	if c.random.IntN(3) == 0 {
		o.At = uint64(time.Now().Add(-c.recorder.record.Retention).UnixMilli()+c.random.Int64N(600)-300) << logicalBits
	}
	created := c.send(o, time.Second)
	if created.Code != codeOK {
		return
	}
	for ctx.Err() == nil && c.recorder.readClock() < created.End+c.recorder.record.Retention*5/2 {
		c.readAnyKey(tenant, created.Timestamp)
		time.Sleep(10 * time.Millisecond)
	}
	c.releaseSnapshot(ctx, created)
}

func (c *client) releaseSnapshot(ctx context.Context, created *operation) {
	// If the tenant has been deleted, only the cluster's path is left.
	for _, owner := range []string{created.Tenant, ""} {
		release := operation{Kind: kindDeleteSnapshot, Tenant: owner, SnapshotID: created.ID}
		if result := c.sendUntil(ctx, release, codeOK, "snapshot_not_found", "tenant_not_found"); result == nil || result.Code == codeOK {
			return
		}
	}
}

// runWatermarkStep reads just below the watermark and at the safe point.
func (c *client) runWatermarkStep(context.Context) {
	o := c.chooseTarget(kindGet, keyCount)
	if result := c.send(operation{Kind: kindWatermark, Tenant: o.Tenant}, time.Second); result.Watermark > 1 {
		for _, o.At = range []uint64{result.Watermark - 1, result.Watermark, result.SafePoint} {
			o.TenantID = 0
			c.readTarget(o)
		}
	}
	time.Sleep(10 * time.Millisecond)
}

// locateKeys records the shard of each key of the stable tenants.
func (c *client) locateKeys(ctx context.Context) {
	c.writeCount++
	for _, tenant := range stableTenants {
		for index := range hotKeyCount {
			c.sendUntil(ctx, operation{Kind: kindLocate, Tenant: tenant, Key: formatKey(index), LocateRound: c.writeCount}, codeOK)
		}
	}
}

// ensureTenant creates the tenant if it is absent. It returns nil when ctx ends.
func (c *client) ensureTenant(ctx context.Context, name string) *operation {
	created := c.sendUntil(ctx, operation{Kind: kindCreateTenant, Tenant: name}, codeOK, "tenant_exists")
	if created == nil || created.Code == codeOK {
		return created
	}
	return c.sendUntil(ctx, operation{Kind: kindGetTenant, Tenant: name}, codeOK)
}

// recreateTenant is the only deleter of its name, so the record shows every tenant that had the name.
func (c *client) recreateTenant(ctx context.Context, name string) {
	current := c.ensureTenant(ctx, name)
	if current == nil {
		return
	}
	sleepWithContext(ctx, time.Duration(c.random.IntN(700))*time.Millisecond)
	if formerID := c.tenantIDs[name]; formerID != 0 {
		c.send(operation{Kind: kindDeleteTenant, Tenant: name, TenantID: formerID}, time.Second) // a delayed duplicate
	}
	if c.tenantIDs[name] != 0 && c.random.IntN(3) == 0 {
		c.readAcrossPurge(ctx, current)
	}
	c.sendUntil(ctx, operation{Kind: kindDeleteTenant, Tenant: name, TenantID: current.ID}, codeOK, "tenant_not_found")
	c.tenantIDs[name] = current.ID
}

// readAcrossPurge writes a key of a new tenant, and reads it until a second after the watermark has passed it, and
// with it the deletion of the tenant's predecessor.
func (c *client) readAcrossPurge(ctx context.Context, tenant *operation) {
	o := operation{Kind: kindPut, Tenant: tenant.Tenant, TenantID: tenant.ID, Key: formatKey(keyCount - 1), Value: c.makeValue()}
	o.IdempotencyKey = o.Value
	written := c.sendUntil(ctx, o, codeOK, "tenant_not_found")
	for written != nil && ctx.Err() == nil {
		report := c.send(operation{Kind: kindWatermark, Tenant: o.Tenant}, time.Second)
		c.send(operation{Kind: kindGet, Tenant: o.Tenant, Key: o.Key}, time.Second)
		if report.Watermark > written.Timestamp+1000<<logicalBits {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
