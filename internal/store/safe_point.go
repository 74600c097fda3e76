package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
)

// A follower's watermark can trail its leader's by any amount, yet it must not answer a read
// that the leader would refuse. So leaders act on a safe point only after safePointDelay, and a
// follower answers only at or above a safe point that it confirmed within safePointLifetime.
// The difference covers a deposed controller, which can confirm an outdated one for a second.
const (
	safePointLifetime = 2 * time.Second
	safePointDelay    = safePointLifetime + time.Second
)

// Hold keeps one tenant's shards, and the catalog, readable at Timestamp.
type Hold struct {
	Tenant    keyspace.TenantID
	Timestamp hlc.Timestamp
}

// safePoint is immutable. An outdated one is safe: a hold is never created below the safe point of its time (G1).
type safePoint struct {
	timestamp  hlc.Timestamp
	holds      []Hold
	receivedAt time.Duration
}

// getLimit returns the highest watermark that p permits for span. A nil p permits none.
func (p *safePoint) getLimit(span keyspace.Span) hlc.Timestamp {
	if p == nil {
		return 0
	}
	limit := p.timestamp
	isCatalog := span.Contains(keyspace.CatalogTenant, nil)
	for _, hold := range p.holds {
		if hold.Timestamp < limit && (isCatalog || span.Overlaps(keyspace.TenantSpan(hold.Tenant))) {
			limit = hold.Timestamp
		}
	}
	return limit
}

type safePoints struct {
	// effective is the newest one that was received at least safePointDelay ago.
	newest, effective atomic.Pointer[safePoint]
	// confirmedUntil is the monotonic time until which no leader acts on one above newest.
	confirmedUntil atomic.Int64

	mutex sync.Mutex
	// delayed holds those after effective, oldest first.
	delayed []*safePoint
}

// SetSafePoint takes one consistent pair from the catalog. Leaders raise their watermarks toward it.
func (s *Store) SetSafePoint(timestamp hlc.Timestamp, holds []Hold) {
	p, received := &s.safePoints, &safePoint{timestamp: timestamp, holds: holds, receivedAt: s.config.Clock.Read().Monotonic}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delayed = append(p.delayed, received)
	p.newest.Store(received)
}

// ConfirmSafePoint records that the catalog had no newer safe point at askedAt, which is on the runtime's clock.
func (s *Store) ConfirmSafePoint(askedAt time.Time) {
	now := s.config.Clock.Read().Monotonic
	s.safePoints.confirmedUntil.Store(int64(now - s.config.Runtime.Now().Sub(askedAt) + safePointLifetime))
}

func (p *safePoints) advance(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.delayed) > 0 && now-p.delayed[0].receivedAt >= safePointDelay {
		p.effective.Store(p.delayed[0])
		p.delayed = p.delayed[1:]
	}
}

// getWatermarkBound returns a timestamp that no leader's watermark for span is above.
func (p *safePoints) getWatermarkBound(span keyspace.Span, now time.Duration) hlc.Timestamp {
	if int64(now) >= p.confirmedUntil.Load() {
		return hlc.Max
	}
	return p.newest.Load().getLimit(span)
}
