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
	"github.com/driftproof/driftproof/internal/kvclient"
)

// maxCursorFileBytes is above the length of any cursor.
const maxCursorFileBytes = 2 * kvclient.MaxTokenLength

// cursorFile keeps a consumer's cursor between runs of a command.
type cursorFile struct {
	path string
	// cursor is empty if the file did not exist.
	cursor string
}

// openCursorFile reads the file at path, if it exists. It also tries the directory, so that an unusable one fails the command before any output.
func openCursorFile(path string) (*cursorFile, error) {
	if path == "" || path == "-" {
		return nil, fmt.Errorf("--cursor-file is %q, expected a path", path)
	}
	cursor, err := readCursor(path)
	if err != nil {
		return nil, fmt.Errorf("--cursor-file: %w", err)
	}
	file := &cursorFile{path: path, cursor: cursor}
	next, err := file.createReplacement()
	if err == nil {
		err = errors.Join(next.Close(), os.Remove(next.Name()))
	}
	if err != nil {
		return nil, fmt.Errorf("--cursor-file: %w", err)
	}
	return file, nil
}

// removeNextCursorFile keeps a failed run from leaving the cursor of an earlier one, whose reader may have failed. nextPath may be empty, or equal path.
func removeNextCursorFile(path, nextPath string) error {
	next, err := os.Stat(nextPath)
	if err != nil || !next.Mode().IsRegular() { // openCursorFile reports an unusable path.
		return nil
	}
	if current, err := os.Stat(path); err == nil && os.SameFile(current, next) {
		return nil
	}
	return os.Remove(nextPath)
}

func (f *cursorFile) createReplacement() (*os.File, error) {
	return os.CreateTemp(filepath.Dir(f.path), filepath.Base(f.path)+".*.partial")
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
		err = fmt.Errorf("%q is empty; delete it to start again", path)
	}
	return string(content), err
}

// cursorOutput is the output that a cursor covers. A cursor file must not get ahead of it.
type cursorOutput struct {
	// file is nil unless the output is a regular file.
	file *os.File
	// isPipe is also set for a socket. A write to either succeeds although its reader may never handle the data.
	isPipe bool
}

func inspectCursorOutput(output *os.File) (cursorOutput, error) {
	status, err := output.Stat()
	switch {
	case err != nil:
		return cursorOutput{}, err
	case status.Mode().IsRegular():
		return cursorOutput{file: output}, nil
	}
	return cursorOutput{isPipe: status.Mode()&fs.ModeDevice == 0}, nil
}

// saveCursorAfter first makes output durable, so that a power loss cannot keep the cursor and lose the changes before it.
func (f *cursorFile) saveCursorAfter(output cursorOutput, cursor string) error {
	if output.file != nil {
		if err := output.file.Sync(); err != nil {
			return err
		}
	}
	return f.saveCursor(cursor)
}

// saveCursor replaces the file atomically and durably.
func (f *cursorFile) saveCursor(cursor string) error {
	next, err := f.createReplacement()
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	defer os.Remove(next.Name()) // After the rename it has no effect.
	_, err = next.WriteString(cursor + "\n")
	if err = errors.Join(err, next.Sync(), next.Close()); err == nil {
		err = os.Rename(next.Name(), f.path)
	}
	if err == nil {
		err = durable.SyncDirectory(vfs.Default, filepath.Dir(f.path))
	}
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}
