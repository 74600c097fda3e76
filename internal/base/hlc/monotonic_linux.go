package hlc

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readMonotonic counts time spent in suspend, which Go's own monotonic clock does not. A lease must.
// The call is raw because unix.ClockGettime wakes the runtime's monitor thread (journal/measurements/put-latency.md).
func readMonotonic(result *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(result)), 0); errno != 0 {
		return errno
	}
	return nil
}
