package mvcc

import (
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/pacing"
)

var maxSpareBytes = int64(pacing.GetSetting("SPARE", 0)) << 20

type spareFile struct {
	path string
	size int64
}

type spareFiles struct {
	mutex sync.Mutex
	files []spareFile
	size  int64
}

func (fs *tableFS) Remove(name string) error {
	defer pacing.RecordTime("remove", time.Now())
	if strings.HasSuffix(name, ".blob") && maxSpareBytes > 0 {
		fs.spares.mutex.Lock()
		if info, err := fs.Stat(name); err == nil && fs.spares.size+info.Size() <= maxSpareBytes && fs.Rename(name, name+".spare") == nil {
			fs.spares.files = append(fs.spares.files, spareFile{name + ".spare", info.Size()})
			fs.spares.size += info.Size()
			fs.spares.mutex.Unlock()
			return nil
		}
		fs.spares.mutex.Unlock()
	}
	return fs.FS.Remove(name)
}

func (fs *tableFS) createFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.spares.mutex.Lock()
	defer fs.spares.mutex.Unlock()
	if !strings.HasSuffix(name, ".blob") || len(fs.spares.files) == 0 {
		return fs.FS.Create(name, category)
	}
	best := 0
	for index, file := range fs.spares.files {
		if (file.size > fs.spares.files[best].size) == (category == flushCategory) {
			best = index
		}
	}
	spare := fs.spares.files[best]
	if category != flushCategory && spare.size > 16<<20 {
		return fs.FS.Create(name, category)
	}
	fs.spares.files = append(fs.spares.files[:best], fs.spares.files[best+1:]...)
	fs.spares.size -= spare.size
	if err := os.Rename(spare.path, name); err != nil {
		return nil, err
	}
	pacing.AddCount("b_recycled", spare.size)
	file, err := fs.OpenReadWrite(name, category)
	return &recycledFile{File: file}, err
}

type recycledFile struct {
	vfs.File
	size int64
}

func (f *recycledFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.size += int64(count)
	return count, err
}

func (f *recycledFile) SyncData() error {
	return errors.Join(syscall.Ftruncate(int(f.Fd()), f.size), f.File.Sync())
}
