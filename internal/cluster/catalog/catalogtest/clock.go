package catalogtest

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// Clock is an hlc.Clock that follows the time of a synctest bubble, which the system's monotonic clock does not.
type Clock struct {
	origin time.Time
	offset atomic.Int64
}

// NewClock returns a clock without an offset.
func NewClock() *Clock { return &Clock{origin: time.Now()} } //nolint:forbidigo // Only tests use it.

// SetOffset shifts the wall clock.
func (c *Clock) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }

// Read implements hlc.Clock.
func (c *Clock) Read() hlc.Reading {
	now := time.Now() //nolint:forbidigo // Only tests use it.
	return hlc.Reading{Wall: time.Duration(now.UnixNano() + c.offset.Load()), Monotonic: now.Sub(c.origin)}
}
