package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// maxCursorFileBytes is above the length of any cursor.
const maxCursorFileBytes = 1 << 20

// cursorFile keeps a consumer's cursor between runs of a command.
type cursorFile struct {
	path string
	// cursor is empty if the file did not exist.
	cursor string
	// next replaces the file. It is created first, so that an unusable directory fails the command before any output.
	next *os.File
}

// openCursorFile reads the file at path, if it exists. The caller calls close.
func openCursorFile(path string) (*cursorFile, error) {
	cursor, err := readCursor(path)
	if err != nil {
		return nil, fmt.Errorf("--cursor-file: %w", err)
	}
	next, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return nil, fmt.Errorf("--cursor-file: %w", err)
	}
	return &cursorFile{path: path, cursor: cursor, next: next}, nil
}

func readCursor(path string) (string, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxCursorFileBytes))
	if err == nil && len(content) == 0 {
		err = fmt.Errorf("%q is empty; delete it to start with a scan of all keys", path)
	}
	return string(content), err
}

// saveCursor replaces the file atomically and durably.
func (f *cursorFile) saveCursor(cursor string) error {
	_, err := f.next.WriteString(cursor + "\n")
	if err = errors.Join(err, f.next.Sync(), f.next.Close()); err == nil {
		err = os.Rename(f.next.Name(), f.path)
	}
	if err == nil {
		err = durable.SyncDirectory(vfs.Default, filepath.Dir(f.path))
	}
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}

// close removes the replacement. After saveCursor both of its calls fail without effect.
func (f *cursorFile) close() {
	_ = f.next.Close()
	_ = os.Remove(f.next.Name())
}
