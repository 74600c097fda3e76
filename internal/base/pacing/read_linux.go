package pacing

import (
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Open returns a file whose reads let other goroutines run while they wait for the disk.
func (fs yieldingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(fs.FS.Open(name, options...))
}

// ReadAt keeps its scheduler slot only for the part that is in the page cache, because giving it up wakes another thread.
func (f yieldingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	// The reads below report any error that does not concern RWF_NOWAIT.
	total, _ := unix.Preadv2(int(f.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	for total = max(total, 0); total < len(buffer); {
		rest := buffer[total:]
		count, err := runBlocking("pread", unix.SYS_PREAD64, f.Fd(), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(offset)+uintptr(total))
		switch {
		case err != nil:
			return total, err
		case count == 0:
			return total, io.EOF
		}
		total += count
	}
	return total, nil
}
