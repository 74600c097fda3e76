package hlc

import (
	"sync/atomic"
	"time"
)

// Reading is one simultaneous sample of a node's two clocks.
type Reading struct {
	// Wall is the time since the Unix epoch. It may drift and step in either direction.
	Wall time.Duration
	// Monotonic is the time since an arbitrary origin. It never decreases within a process.
	Monotonic time.Duration
}

// Timestamp returns the lowest timestamp in the wall clock's millisecond.
func (r Reading) Timestamp() Timestamp { return fromMilliseconds(r.Wall.Milliseconds()) }

// Clock is a node's source of time. It is safe for concurrent use.
type Clock interface {
	Read() Reading
}

// SystemClock is the operating system's clock plus an adjustable wall offset for fault injection.
type SystemClock struct {
	offset atomic.Int64
}

// NewSystemClock returns a clock with no offset.
func NewSystemClock() *SystemClock { return &SystemClock{} }

// SetOffset steps the wall clock to the operating system's time plus offset.
func (c *SystemClock) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }
