// Package objectstore reads and writes immutable objects in an S3 bucket or a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// ToEnd is the length that reads the rest of an object.
const ToEnd = -1

// Store holds objects whose names are paths with slashes. It is safe for concurrent use. Its errors contain no credentials.
type Store interface {
	// Create stores data durably and atomically. The error matches fs.ErrExist if the name is taken, possibly by an attempt of this call.
	// After another error the object may exist, or appear later.
	Create(ctx context.Context, name string, data []byte) error
	// Open reads at most length bytes from offset. length is positive or ToEnd. The error matches fs.ErrNotExist if there is no such object.
	Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// List returns the first limit names in ascending order that are directly in directory, and above the name startAfter. All include directory.
	// Some servers keep no order, or omit new names, so nothing but progress may depend on either.
	List(ctx context.Context, directory, startAfter string, limit int) ([]string, error)
	// Delete also succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
}

// ErrTruncated means that an object ends before a requested range.
var ErrTruncated = errors.New("the object is truncated")

// ErrAccessDenied means that a bucket's policy refuses a request. For a read, the object may also be absent.
var ErrAccessDenied = errors.New("the server answered 403")

func checkName(name string) error {
	if !fs.ValidPath(name) || name == "." {
		return fmt.Errorf("object name %.256q is not a relative path without dot segments", name)
	}
	return nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
