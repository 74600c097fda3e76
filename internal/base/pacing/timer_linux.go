package pacing

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps for fractions of a millisecond, until a timerfd in the poller or a timer of the runtime ends the wait.
// An idle Go process waits in epoll, whose timeout it rounds up to whole milliseconds, and an idle slot that marks for
// the garbage collector polls but runs no timers. A busy slot runs timers, but rarely polls.
type preciseTimer struct {
	file       *os.File
	connection syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	connection, err := file.SyscallConn()
	if err = errors.Join(err, file.SetReadDeadline(time.Time{})); err != nil { // Only a file in the poller has deadlines.
		return nil, errors.Join(err, file.Close())
	}
	return &preciseTimer{file: file, connection: connection}, nil
}

// sleep never reads the timerfd, since setting it again also clears its readiness. It returns early only after close.
func (t *preciseTimer) sleep(duration time.Duration) {
	deadline := time.Now().Add(duration)
	_ = t.file.SetReadDeadline(deadline) // Both calls fail only at the deadline, or after close.
	_ = t.connection.Read(func(descriptor uintptr) (isDone bool) {
		remaining := time.Until(deadline)
		if remaining > 0 {
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // The arguments are valid.
		}
		return remaining <= 0
	})
}

func (t *preciseTimer) close() error { return t.file.Close() }
