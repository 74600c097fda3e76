package pacing

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps for fractions of a millisecond. An idle Go process waits in epoll, whose timeout it rounds
// up to whole milliseconds. A timerfd in the poller ends that wait on time, and is never read.
type preciseTimer struct {
	file       *os.File
	descriptor uintptr
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: uintptr(descriptor)}, nil
}

func (t *preciseTimer) sleep(duration time.Duration) {
	deadline := time.Now().Add(duration)
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // The arguments are valid.
	time.Sleep(time.Until(deadline))
}

func (t *preciseTimer) close() error { return t.file.Close() }
