package framing

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The socket never blocks, so these calls bypass the runtime. An ordinary system call wakes its
// monitor thread, which may also hand the scheduler slot to another thread during a long write.

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return callRaw(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return callRaw(unix.SYS_WRITE, descriptor, data)
}

func callRaw(number uintptr, descriptor int, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	return setOption(socket, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func setLowWater(socket syscall.RawConn, byteCount int) error {
	return setOption(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
}

func setOption(socket syscall.RawConn, level, option, value int) (err error) {
	controlError := socket.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlError, err)
}

func readSegmentTotals(socket syscall.RawConn) (totals segmentTotals, isKnown bool) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			totals, isKnown = segmentTotals{sent: info.Data_segs_out, retransmitted: info.Total_retrans, duplicated: info.Dsack_dups}, true
		}
	})
	return totals, isKnown
}
