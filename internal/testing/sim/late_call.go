package sim

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxCallDelay is beyond the retention of a random run, and the seconds by which its watermarks trail that.
	maxCallDelay = 10 * time.Second
	maxCopyCount = 3
)

// lateCalls is the state of Config.LateCallRate.
type lateCalls struct {
	// pendingCount copies of requests have not been answered yet.
	pendingCount int
	// delayedIDs holds the request ID of each delayed first attempt.
	delayedIDs map[string]bool
	// firstAttempts holds the timestamp that the calls with one idempotency ID name.
	firstAttempts map[uint64]hlc.Timestamp
}

// delayCall reports whether it has drawn request for a late delivery. The caller must then get no response.
// A request that its sender may repeat unchanged arrives up to maxCopyCount times.
func (e endpoint) delayCall(address string, request *wire.Request) bool {
	c, properties := e.cluster, request.Operation.GetProperties()
	isRemote := e.instance == nil || (e.instance.isAttached() && e.instance.node.address != address)
	isChange := properties.Effect != wire.EffectRead && properties.Effect != wire.EffectNone
	if c.config.LateCallRate == 0 || !isRemote || !isChange || !c.drawBool(c.config.LateCallRate) {
		return false
	}
	if request.IsFirstAttempt {
		c.lateCalls.delayedIDs[string(request.RequestId)] = true
	}
	copyCount := 1
	if properties.IsIdempotent || (properties.Effect == wire.EffectWrite && !request.IsFirstAttempt) {
		copyCount += c.random.IntN(maxCopyCount)
	}
	c.counts["late request"]++
	c.counts["duplicated request"] += uint64(copyCount - 1)
	c.lateCalls.pendingCount += copyCount
	for range copyCount {
		sent, delay := request.CloneVT(), c.drawDuration(0, drawElement(c.random, 20*time.Millisecond, time.Second, maxCallDelay))
		c.Go(func() {
			c.Sleep(delay)
			response, err := endpoint{cluster: c, process: &c.driver}.submitCall(context.Background(), address, sent)
			if err == nil {
				c.Logf("%s of key %q reached %s after %s: %s", sent.Operation, sent.Key, address, delay, response.Code)
				c.counts["late request "+response.Code.Name()]++
			}
			c.lateCalls.pendingCount--
		})
	}
	return true
}

// mayFollowRetryOnAnotherShard reports whether request is a delayed first attempt whose retry another shard may have applied.
// After a merge it returns that shard's timestamp (T11), which must satisfy T4 there.
func (c *Cluster) mayFollowRetryOnAnotherShard(request *wire.Request, timestamp uint64) bool {
	for write, attempts := range c.monitor.openAttempts {
		if write.request == string(request.RequestId) && write.shard != request.ShardId && len(attempts) > 0 && timestamp > attempts[0].highWater {
			return c.lateCalls.delayedIDs[write.request]
		}
	}
	return false
}

// nameFirstAttempt gives all calls with idempotencyID the same first attempt, as a caller must whose requests can be late.
func (c *Cluster) nameFirstAttempt(ctx context.Context, idempotencyID uint64) context.Context {
	if idempotencyID == 0 || c.config.LateCallRate == 0 {
		return ctx
	}
	if c.lateCalls.firstAttempts[idempotencyID] == 0 {
		for _, highWater := range c.monitor.highWaters {
			c.lateCalls.firstAttempts[idempotencyID] = max(c.lateCalls.firstAttempts[idempotencyID], hlc.Timestamp(highWater))
		}
	}
	return kvclient.WithAttempt(ctx, kvclient.Attempt{FirstAttempt: kvclient.Explicit(c.lateCalls.firstAttempts[idempotencyID])})
}
