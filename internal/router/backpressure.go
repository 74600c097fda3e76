package router

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// suppressionPeriod is short beside the queue at which a node sheds, so the node does not run dry.
const suppressionPeriod = 5 * time.Millisecond

// backpressure repeats a node's CODE_OVERLOADED locally for a moment. A refusal costs the node a
// third as much as an answer, so refusing two of three requests would take half of its capacity.
type backpressure struct {
	// slots are indexed by a hash of shard and tenant. A collision only drops a suppression.
	slots [1024]atomic.Pointer[suppression]
}

type suppression struct {
	shard, tenant uint64
	until         time.Time
	message       string
}

func (b *backpressure) getSlot(request *wire.Request) *atomic.Pointer[suppression] {
	return &b.slots[(request.ShardId*31+request.TenantId)%uint64(len(b.slots))]
}

func (b *backpressure) record(request *wire.Request, refusal *wire.Response, now time.Time) {
	b.getSlot(request).Store(&suppression{
		shard: request.ShardId, tenant: request.TenantId, until: now.Add(suppressionPeriod), message: strings.Clone(refusal.Message),
	})
}

// check returns a refusal if the shard refused the tenant a moment ago, and nil otherwise.
func (b *backpressure) check(request *wire.Request, now time.Time) *wire.Response {
	recent := b.getSlot(request).Load()
	if recent == nil || recent.shard != request.ShardId || recent.tenant != request.TenantId || !now.Before(recent.until) {
		return nil
	}
	return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: recent.message}
}

// isSuppressible reports whether a node sheds request. Administration and the catalog are exempt there too.
func isSuppressible(request *wire.Request) bool {
	return request.TenantId != 0 && request.Operation <= wire.Operation_OPERATION_HISTORY
}
