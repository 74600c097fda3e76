package hlc

import "golang.org/x/sys/unix"

// monotonicClockID counts time spent asleep, which Go's own monotonic clock does not. A lease must.
const monotonicClockID = unix.CLOCK_MONOTONIC
