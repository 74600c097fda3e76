package router

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A suppression lasts suppressionRoundTrips times the latency of the last refusal, within these bounds.
	// The upper one is below the time after which a node without excess stops shedding.
	suppressionRoundTrips                      = 8
	minSuppressionPeriod, maxSuppressionPeriod = 5 * time.Millisecond, 200 * time.Millisecond
	// A request costs requestCredit and an answer earns answerCredit, so the node refuses about one request in nine.
	requestCredit, answerCredit = 8, 9
)

// backpressure repeats a node's CODE_OVERLOADED locally, since a node must read and decode what it refuses.
// After a refusal, requests pass as fast as the shard answers the tenant, and at least once in minSuppressionPeriod.
// A refusal may be due to the tenant's rate limit, so it is not repeated for a request that is exempt from that.
type backpressure struct {
	// slots are indexed by a hash of shard and tenant. A collision only drops a suppression.
	// Writes have their own, so that a quota of written bytes suppresses no read.
	slots, writeSlots [1024]atomic.Pointer[suppression]
}

type suppression struct {
	shard, tenant uint64

	mutex sync.Mutex
	// passedAt is the time of the first refusal, or of the last request that passed.
	until, passedAt time.Time
	credit          int
	message         string
}

func (b *backpressure) getSlot(request *wire.Request) *atomic.Pointer[suppression] {
	index := (request.ShardId*31 + request.TenantId) % uint64(len(b.slots))
	// safeguard: quota-spares-reads
	if request.MayStore() {
		return &b.writeSlots[index]
	}
	return &b.slots[index]
}

func (b *backpressure) findSuppression(request *wire.Request) *suppression {
	s := b.getSlot(request).Load()
	if s == nil || s.shard != request.ShardId || s.tenant != request.TenantId || !request.IsRateLimited() {
		return nil
	}
	return s
}

// recordResponse takes the final response to a request that was sent at sentAt.
func (b *backpressure) recordResponse(request *wire.Request, response *wire.Response, sentAt time.Time, getNow func() time.Time) {
	s, isRefusal := b.findSuppression(request), response.Code == wire.Code_CODE_OVERLOADED
	// Waiting polls have limits of their own, and a watch backs off by itself.
	if isRefusal && (request.MayWait() || response.IsLockTimeout) {
		return
	}
	if s == nil {
		if !isRefusal || !request.IsRateLimited() {
			return
		}
		s = &suppression{shard: request.ShardId, tenant: request.TenantId, passedAt: getNow()}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isRefusal {
		s.credit += answerCredit
		return
	}
	now := getNow()
	s.until = now.Add(min(max(suppressionRoundTrips*now.Sub(sentAt), minSuppressionPeriod), maxSuppressionPeriod))
	s.message = strings.Clone(response.Message)
	b.getSlot(request).Store(s)
}

// check returns a refusal if request should not be sent, and nil otherwise. A large write always passes,
// because a node refuses it unread, and the writes of a batch should queue there together.
func (b *backpressure) check(request *wire.Request, now time.Time) *wire.Response {
	s := b.findSuppression(request)
	if s == nil || len(request.Value) > batchwire.MaxBatchBytes {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !now.Before(s.until):
		b.getSlot(request).CompareAndSwap(s, nil)
	case s.credit >= requestCredit:
		s.credit -= requestCredit
	case now.Sub(s.passedAt) < minSuppressionPeriod:
		return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: s.message}
	}
	s.passedAt = now
	return nil
}
