//go:build unix

package hlc

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read implements Clock. Only nodes use it, and they do not run on Windows.
func (c *SystemClock) Read() Reading {
	var monotonic unix.Timespec
	if err := readMonotonic(&monotonic); err != nil {
		panic("read the monotonic clock: " + err.Error())
	}
	return Reading{Wall: time.Duration(time.Now().UnixNano() + c.offset.Load()), Monotonic: time.Duration(monotonic.Nano())}
}
