package framing

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/task"
)

// The socket never blocks, so these calls bypass the runtime. An ordinary system call wakes its
// monitor thread, which may also hand the scheduler slot to another thread during a long write.

var delaysAcknowledgements = task.HasExperiment("quickack")

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return callRaw(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	if delaysAcknowledgements {
		var zero int32
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&zero)), 4, 0)
	}
	return callRaw(unix.SYS_WRITE, descriptor, data)
}

func callRaw(number uintptr, descriptor int, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlError, err)
}
