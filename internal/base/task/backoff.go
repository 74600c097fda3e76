package task

import (
	"math"
	"time"
)

// NoLimit is the limit of a Backoff that its caller clamps, or ends by a deadline.
const NoLimit time.Duration = math.MaxInt64

// Backoff is a delay or a timeout that doubles up to a limit. The caller waits, and adds any jitter.
// It is not safe for concurrent use.
type Backoff struct {
	initial, current, limit time.Duration
}

// NewBackoff returns a Backoff that starts at initial.
func NewBackoff(initial, limit time.Duration) Backoff {
	return Backoff{initial: initial, current: initial, limit: limit}
}

// Get returns the current duration.
func (b *Backoff) Get() time.Duration { return b.current }

// Double sets the duration to the smaller of twice its value and the limit. It does not overflow.
func (b *Backoff) Double() { b.current += min(b.current, b.limit-b.current) }

// Clamp moves the duration into [low, high], for bounds that change between attempts. low may exceed the limit, until the next Double.
func (b *Backoff) Clamp(low, high time.Duration) { b.current = max(low, min(b.current, high)) }

// Reset returns to the initial duration.
func (b *Backoff) Reset() { b.current = b.initial }
