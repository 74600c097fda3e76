package pacing

import (
	"os"
	"syscall"
	_ "unsafe" // For go:linkname.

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
func runBlockingSyscall(number, descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(number, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}

func syncDescriptor(name string, number, descriptor uintptr) error {
	for {
		switch errno := runBlockingSyscall(number, descriptor); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return os.NewSyscallError(name, errno)
		}
	}
}

// yieldingFile is a file of the operating system whose syncs let other goroutines run.
type yieldingFile struct{ vfs.File }

func (f yieldingFile) Sync() error { return syncDescriptor("fsync", unix.SYS_FSYNC, f.Fd()) }

func (f yieldingFile) SyncData() error {
	return syncDescriptor("fdatasync", unix.SYS_FDATASYNC, f.Fd())
}
