package pacing

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A goroutine in an ordinary system call keeps its scheduler slot until the
// runtime's monitor notices, which on a busy process takes 10 ms or more. With one
// slot, the core then idles through every sync. These calls give it up at once.
// The runtime keeps both functions linkable (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// runBlockingSyscall must not grow the stack between the two runtime calls.
//
//go:nosplit
//go:norace
func runBlockingSyscall(number, descriptor, address, length, offset uintptr) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(number, descriptor, address, length, offset, 0, 0)
	exitSyscall()
	return result, errno
}

// syncCount is the number of the process's threads that are in a sync.
var syncCount atomic.Int64

// yieldToSyncs offers the core to those threads. A sync wakes its thread once for the data and once for the
// flush, and each time the kernel would first let a busy thread on that core finish its time slice of 3 to 4 ms.
func yieldToSyncs() {
	if syncCount.Load() > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	}
}

// runSync makes a system call that waits for the disk to sync. address may be a converted pointer.
//
//go:uintptrescapes
func runSync(name string, number, descriptor, address, length, offset uintptr) (int, error) {
	syncCount.Add(1)
	defer syncCount.Add(-1)
	return runBlocking(name, number, descriptor, address, length, offset)
}

// runBlocking repeats runBlockingSyscall until no signal interrupts it.
//
//go:uintptrescapes
func runBlocking(name string, number, descriptor, address, length, offset uintptr) (int, error) {
	for {
		switch result, errno := runBlockingSyscall(number, descriptor, address, length, offset); errno {
		case 0:
			return int(result), nil
		case unix.EINTR:
		default:
			return 0, os.NewSyscallError(name, errno)
		}
	}
}

// Remove lets other goroutines run, because freeing a table's cached pages and blocks takes 10 ms or more.
func (fs yieldingFS) Remove(name string) error {
	if path, err := unix.BytePtrFromString(name); err == nil {
		directory := unix.AT_FDCWD
		if _, err := runBlocking("unlinkat", unix.SYS_UNLINKAT, uintptr(directory), uintptr(unsafe.Pointer(path)), 0, 0); err == nil {
			return nil
		}
	}
	return fs.FS.Remove(name) // It removes a directory, or reports the error.
}

// yieldingFile is a file of the operating system whose syncs let other goroutines run.
type yieldingFile struct{ vfs.File }

func (f yieldingFile) Sync() error {
	_, err := runSync("fsync", unix.SYS_FSYNC, f.Fd(), 0, 0, 0)
	return err
}

func (f yieldingFile) SyncData() error {
	_, err := runSync("fdatasync", unix.SYS_FDATASYNC, f.Fd(), 0, 0, 0)
	return err
}

// SyncTo waits for the previous writeback of the first length bytes, and starts the next.
func (f yieldingFile) SyncTo(length int64) (isFullSync bool, err error) {
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	if _, err = runBlocking("sync_file_range", unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), flags); errors.Is(err, errors.ErrUnsupported) {
		return f.File.SyncTo(length)
	}
	return false, err
}
