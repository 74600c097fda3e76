package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// Directory is a Store of the files below a path. Create needs a file system with hard links.
type Directory struct {
	// Root is the directory that no name or symbolic link may leave.
	Root string
	// Prefix is the store's path relative to Root, or empty.
	Prefix string
}

// runInRoot passes the path of name, relative to root, to operation.
func (d Directory) runInRoot(name string, operation func(root *os.Root, target string) error) error {
	if err := checkName(name); err != nil {
		return err
	}
	root, err := os.OpenRoot(d.Root)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := operation(root, path.Join(d.Prefix, name)); err != nil {
		return fmt.Errorf("in %s: %w", d.Root, err)
	}
	return nil
}

// Create implements Store. An interrupted call can leave a file whose name is that of the object with a suffix.
func (d Directory) Create(_ context.Context, name string, data []byte) error {
	if err := durable.CreateDirectory(vfs.Default, d.Root); err != nil {
		return err
	}
	return d.runInRoot(name, func(root *os.Root, target string) error {
		// A symbolic link that leaves the root fails with fs.ErrExist here, which would mean that the object exists.
		if err := root.MkdirAll(path.Dir(target), 0o700); err != nil {
			return errors.New(err.Error())
		}
		temporary := fmt.Sprintf("%s.tmp%d", target, rand.Uint64())
		file, err := root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		defer func() { _ = root.Remove(temporary) }() // Pruning deletes what remains.
		_, err = file.Write(data)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		// Unlike a rename, a link fails if the name is taken.
		if err := root.Link(temporary, target); err != nil {
			return err
		}
		return syncAncestors(root, target)
	})
}

// syncAncestors makes the path of target durable, whichever process has created its directories.
func syncAncestors(root *os.Root, target string) error {
	for target != "." {
		target = path.Dir(target)
		directory, err := root.Open(target)
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Open implements Store.
func (d Directory) Open(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var file *os.File
	err := d.runInRoot(name, func(root *os.Root, target string) (err error) {
		file, err = root.Open(target)
		return err
	})
	if err != nil {
		return nil, err
	}
	if length == ToEnd {
		length = math.MaxInt64 - offset
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

// List implements Store.
func (d Directory) List(_ context.Context, directory, startAfter string, limit int) (names []string, err error) {
	var entries []fs.DirEntry
	err = d.runInRoot(directory, func(root *os.Root, target string) (err error) {
		entries, err = fs.ReadDir(root.FS(), target)
		return err
	})
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); name > startAfter && !entry.IsDir() && len(names) < limit {
			names = append(names, name)
		}
	}
	return names, ignoreAbsence(err)
}

// Delete implements Store.
func (d Directory) Delete(_ context.Context, name string) error {
	return ignoreAbsence(d.runInRoot(name, (*os.Root).Remove))
}
