package hlc

import "golang.org/x/sys/unix"

// readMonotonic counts time in system suspend, which Go's own monotonic clock does not. A lease must.
func readMonotonic(result *unix.Timespec) error {
	return unix.ClockGettime(unix.CLOCK_MONOTONIC, result)
}
