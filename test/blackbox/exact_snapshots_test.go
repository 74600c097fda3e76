package blackbox

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// exactTTL is long, because an exact snapshot that an unknown outcome leaves behind stops no watermark.
const exactTTL = 5 * time.Minute

var exactTenants = slices.Concat(allTenants[1:], []string{coldTenant, coldTenant, queueTenant, groupTenant, largeTenant})

// runExactStep holds two exact snapshots of one tenant, and uses them until up to three retention periods after the
// watermark has passed both. It then reads on while their versions are removed.
func (c *client) runExactStep(ctx context.Context, source *cluster, tenant string) {
	var snapshots []*operation
	for range 2 {
		o := operation{Kind: kindCreateSnapshot, Tenant: chooseElement(c.random, []string{tenant, tenant, ""}), TTL: exactTTL, IsExact: true}
		created := c.sendUntil(ctx, o, codeOK)
		if created == nil {
			return
		}
		snapshots = append(snapshots, created)
		sleepWithContext(ctx, time.Duration(c.random.IntN(1000))*time.Millisecond)
	}
	deadline := c.recorder.readClock() + recoveryTimeout
	duration := retention + time.Duration(c.random.Int64N(int64(2*retention)))
	for ; ctx.Err() == nil && c.recorder.readClock() < deadline; sleepWithContext(ctx, 30*time.Millisecond) {
		if report := c.send(operation{Kind: kindWatermark, Tenant: tenant}, time.Second); report.Watermark > snapshots[1].Timestamp+1 {
			deadline = min(deadline, report.End+duration)
			c.requestUnheldTimestamp(ctx, tenant, chooseElement(c.random, snapshots).Timestamp)
		}
		c.useExactSnapshots(ctx, source, tenant, snapshots)
	}
	c.releaseSnapshot(ctx, snapshots[0])
	for deadline = c.recorder.readClock() + 2*retention; ctx.Err() == nil && c.recorder.readClock() < deadline; sleepWithContext(ctx, 30*time.Millisecond) {
		c.readAnyKey(tenant, chooseElement(c.random, snapshots).Timestamp)
	}
	c.releaseSnapshot(ctx, snapshots[1])
}

// useExactSnapshots reads at one of the snapshots, reads the changes since it, or replaces it by a renewal.
func (c *client) useExactSnapshots(ctx context.Context, source *cluster, tenant string, snapshots []*operation) {
	index := c.random.IntN(len(snapshots))
	held := snapshots[index].Timestamp
	switch c.random.IntN(20) {
	case 0:
		if renewal := c.send(operation{Kind: kindCreateSnapshot, Tenant: tenant, At: held, TTL: exactTTL, IsExact: true}, time.Second); renewal.Code == codeOK {
			c.releaseSnapshot(ctx, snapshots[index])
			snapshots[index] = renewal
		}
	case 1, 2:
		o := operation{Kind: chooseElement(c.random, []operationKind{kindChanges, kindChanges, kindChanges, kindExport}), Tenant: tenant, Since: held}
		if o.At = snapshots[1].Timestamp; o.At <= held || c.random.IntN(2) == 0 {
			o.At = c.send(operation{Kind: kindGet, Tenant: tenant, Key: formatKey(0)}, time.Second).Timestamp
		}
		if o.At > held && c.scanTenant(tenant, held) && c.scanTenant(tenant, o.At) {
			c.sendCopy(ctx, source, o)
		}
	default:
		c.readAnyKey(tenant, held)
	}
}

// requestUnheldTimestamp sends a request that differs from one that the snapshot at held permits, in its timestamp,
// its tenant or its kind of snapshot.
func (c *client) requestUnheldTimestamp(ctx context.Context, tenant string, held uint64) {
	adjacent := chooseElement(c.random, []uint64{held - 1, held + 1})
	switch c.random.IntN(8) {
	case 0:
		c.send(operation{Kind: kindCreateSnapshot, Tenant: tenant, At: held, TTL: time.Second}, time.Second)
	case 1:
		c.send(operation{Kind: kindCreateSnapshot, Tenant: tenant, At: adjacent, TTL: time.Second, IsExact: true}, time.Second)
	case 2:
		isScanned := c.scanTenant(tenant, adjacent) && c.scanTenant(tenant, held)
		c.sendCopy(ctx, nil, operation{Kind: kindChanges, Tenant: tenant, Since: min(held, adjacent), At: max(held, adjacent), IsUnscanned: !isScanned})
	case 3, 4:
		c.readAnyKey(stableTenants[0], held)
	default:
		c.readAnyKey(tenant, adjacent)
	}
}

// listedSnapshot is an entry of GET /v1/snapshots.
type listedSnapshot struct {
	ID        uint64 `json:"id,string"`
	TenantID  uint64 `json:"tenant_id,string"`
	Timestamp uint64 `json:"timestamp,string"`
	ExpiresAt uint64 `json:"expires_at,string"`
	IsExact   bool   `json:"exact"`
}

func (c *client) listSnapshots() ([]listedSnapshot, error) {
	var list struct{ Snapshots []listedSnapshot }
	err := callEndpoint(http.MethodGet, "http://"+chooseElement(c.random, c.addresses)+"/v1/snapshots?timeout=1s", "", &list)
	return list.Snapshots, err
}

// observeExactSnapshots records each exact snapshot that the cluster lists, until ctx ends. No response has the
// timestamp of one that a failed command or an unknown outcome has left.
func (c *client) observeExactSnapshots(ctx context.Context) {
	isKnown := map[uint64]bool{}
	for ; ctx.Err() == nil; sleepWithContext(ctx, 500*time.Millisecond) {
		snapshots, _ := c.listSnapshots() // the catalog may be unavailable
		for _, snapshot := range snapshots {
			if snapshot.IsExact && !isKnown[snapshot.ID] {
				isKnown[snapshot.ID] = true
				c.recorder.appendEvent(operation{Key: eventExactSnapshot, ID: snapshot.ID, TenantID: snapshot.TenantID, Timestamp: snapshot.Timestamp})
			}
		}
	}
}
