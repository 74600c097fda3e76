package router

import (
	"slices"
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

// backpressure keeps the excess of a shard and tenant in the client after CODE_OVERLOADED, since a node must read and decode what it refuses.
// Requests then pass as fast as the shard answers the tenant, and the others wait for a turn: see suppression.awaitTurn.
// A refusal may be due to the tenant's rate limit, so it does not delay the first attempt of a request that is exempt from that.
type backpressure struct {
	// slots are indexed by a hash of shard and tenant. Writes have their own, so that a quota of written bytes suppresses no read.
	// Transactions have the second half of each, since another of their shards may have refused them.
	slots, writeSlots [2048]suppressionSlot
	// largeReadSlots have the suppressions with largeReads.
	largeReadSlots [1024]suppressionSlot
	// mutex serializes the changes of the slots. It precedes that of a suppression.
	mutex   sync.Mutex
	backlog backlog
}

// suppressionSlot holds a slice that is never modified, or nil.
type suppressionSlot = atomic.Pointer[[]*suppression]

type suppression struct {
	shard, tenant uint64
	slot          *suppressionSlot
	backlog       *backlog
	// largeReads, unless it is nil, has the only requests that are suppressed. No other suppression applies to those.
	largeReads *readSet

	mutex sync.Mutex
	// passedAt is the time of the first refusal, or of the last request that passed. answeredAt is that refusal's, or the last answer's.
	until, passedAt, answeredAt time.Time
	credit                      int
	// message and isShed are those of the last refusal.
	message string
	isShed  bool
	waiters waiterHeap
	limit   queueLimit
	// isServing is set while a task runs serveWaiters.
	isServing bool
	// sustainedUntil is maxTurnWait after the last evidence of a sustained overload.
	sustainedUntil time.Time
}

func (b *backpressure) getSlot(request *wire.Request) *suppressionSlot {
	const halfLength = uint64(len(b.slots) / 2)
	index := (request.ShardId*31 + request.TenantId) % halfLength
	if request.Operation == wire.Operation_OPERATION_TRANSACT {
		index += halfLength
	}
	// safeguard: quota-spares-reads
	if request.MayStore() {
		return &b.writeSlots[index]
	}
	return &b.slots[index]
}

func (b *backpressure) getLargeReadSlot(request *wire.Request) *suppressionSlot {
	return &b.largeReadSlots[(request.ShardId*31+request.TenantId)%uint64(len(b.largeReadSlots))]
}

func (b *backpressure) findSuppression(request *wire.Request) *suppression {
	if s := searchSlot(b.getLargeReadSlot(request), request); s != nil && s.largeReads.contains(request) {
		return s
	}
	return searchSlot(b.getSlot(request), request)
}

func searchSlot(slot *suppressionSlot, request *wire.Request) *suppression {
	if listed := slot.Load(); listed != nil {
		for _, s := range *listed {
			if s.shard == request.ShardId && s.tenant == request.TenantId {
				return s
			}
		}
	}
	return nil
}

// removeEnded requires backpressure.mutex.
func removeEnded(slot *suppressionSlot, now time.Time) (kept []*suppression) {
	if listed := slot.Load(); listed != nil {
		kept = slices.DeleteFunc(slices.Clone(*listed), func(s *suppression) bool { return s.hasEnded(now) })
	}
	slot.Store(&kept)
	return kept
}

// openSuppression returns the suppression for the first refusal of request, which it may add.
func (b *backpressure) openSuppression(request *wire.Request, isLargeRead bool, now time.Time) *suppression {
	slot := b.getSlot(request)
	if isLargeRead {
		slot = b.getLargeReadSlot(request)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s := searchSlot(slot, request)
	if s == nil {
		s = &suppression{
			shard: request.ShardId, tenant: request.TenantId, slot: slot, backlog: &b.backlog, until: now.Add(minSuppressionPeriod), passedAt: now, answeredAt: now,
		}
		if isLargeRead {
			s.largeReads = &readSet{}
		}
		slot.Store(new(append(slices.Clip(removeEnded(slot, now)), s)))
	}
	if isLargeRead {
		s.largeReads.add(request)
	}
	return s
}

func (s *suppression) hasEnded(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isIdle(now) && !now.Before(s.sustainedUntil)
}

// isIdle reports whether every request passes. It requires s.mutex.
func (s *suppression) isIdle(now time.Time) bool { return len(s.waiters) == 0 && !now.Before(s.until) }

// recordResponse takes the final response to a request that was sent at sentAt. After a refusal that counts, it returns the suppression.
func (b *backpressure) recordResponse(request *wire.Request, response *wire.Response, sentAt time.Time, getNow func() time.Time) *suppression {
	s := b.findSuppression(request)
	if response.Code != wire.Code_CODE_OVERLOADED {
		if s != nil {
			s.recordAnswer(getNow())
		}
		return nil
	}
	// Any other refusal concerns only the request, such as its size or its locked keys. A watch backs off by itself.
	if (!response.IsShed && !response.IsOverLimit) || request.MayWait() {
		return nil
	}
	// The timestamp of a scan or a multi-get is exempt from rate limits, but waits after it was shed. A prepare must not, since other shards hold its locks.
	if !request.IsRateLimited() && (!response.IsShed || request.Operation != wire.Operation_OPERATION_READ_TIMESTAMP) {
		return nil
	}
	now := getNow()
	if s == nil || (response.IsLargeRead && s.largeReads == nil) {
		s = b.openSuppression(request, response.IsLargeRead, now)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !now.Before(s.until) {
		s.credit = 0
	}
	s.until = now.Add(min(max(suppressionRoundTrips*now.Sub(sentAt), minSuppressionPeriod), maxSuppressionPeriod))
	if s.isShed = response.IsShed; s.message != response.Message {
		s.message = strings.Clone(response.Message)
	}
	return s
}

// recordAnswer doubles the requests in each round trip once the refusals have ended.
func (s *suppression) recordAnswer(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.answeredAt = now; now.Before(s.until) {
		s.addCredit(answerCredit, now)
	} else {
		s.addCredit(2*requestCredit, now)
	}
}

// isLargeWrite is true for a request that is never suppressed, because a node refuses it unread, and the writes of a batch should queue there together.
func isLargeWrite(request *wire.Request) bool { return len(request.Value) > batchwire.MaxBatchBytes }

// check returns the suppression at which request must wait for a turn, or nil. Without waiters, one request passes in each minSuppressionPeriod.
func (b *backpressure) check(request *wire.Request, now time.Time) *suppression {
	s := b.findSuppression(request)
	switch {
	case s == nil || !request.IsRateLimited() || isLargeWrite(request):
	case !s.tryPass(now):
		return s
	case s.hasEnded(now):
		b.mutex.Lock()
		defer b.mutex.Unlock()
		removeEnded(s.slot, now)
	}
	return nil
}

func (s *suppression) tryPass(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isIdle(now):
	case s.credit >= requestCredit:
		s.credit -= requestCredit
	case len(s.waiters) > 0 || now.Sub(s.passedAt) < minSuppressionPeriod:
		return false
	}
	s.passedAt = now
	return true
}

// repeatRefusal returns the response to a request that has had no turn.
func (s *suppression) repeatRefusal() *wire.Response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: s.message}
}
