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

	// Package clustertime sets the remaining fields. Correction is the cluster's time less Wall.
	Correction time.Duration
	// IsUnverified forbids issuing timestamps and granting ceilings with this reading (T6).
	IsUnverified bool
}

// Timestamp returns the lowest timestamp in the present millisecond of the cluster's time.
func (r Reading) Timestamp() Timestamp {
	return fromMilliseconds((r.Wall + r.Correction).Milliseconds())
}

// Offset returns Wall less Monotonic, which changes only when the wall clock steps.
func (r Reading) Offset() time.Duration { return r.Wall - r.Monotonic }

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
