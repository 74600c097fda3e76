package objectstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
)

const (
	// maxMountCallCount bounds the threads and the objects that a mount which does not answer can keep.
	maxMountCallCount = 32
	// maxMountChunkBytes is the default read-ahead of Linux.
	maxMountChunkBytes = 128 << 10
)

// mountCalls has the semaphore of each Directory, so that a mount which does not answer blocks no other.
var mountCalls sync.Map

// mount is a Store whose calls return once ctx is done, although those of inner do not. A network file system can block indefinitely,
// which would otherwise keep a controller from ending its term.
type mount struct {
	inner Directory
	calls chan struct{}
}

func openMount(inner Directory) mount {
	calls, _ := mountCalls.LoadOrStore(inner, make(chan struct{}, maxMountCallCount))
	return mount{inner: inner, calls: calls.(chan struct{})}
}

func callUntilDone[T any](ctx context.Context, calls chan struct{}, name string, call func() (T, error)) (zero T, _ error) {
	type outcome struct {
		result T
		err    error
	}
	finished := make(chan outcome, 1)
	select {
	case calls <- struct{}{}:
		go func() {
			defer func() { <-calls }()
			result, err := call()
			finished <- outcome{result, err}
		}()
	case <-ctx.Done():
	}
	select {
	case done := <-finished:
		return done.result, done.err
	case <-ctx.Done():
		return zero, fmt.Errorf("the file system has not answered for %s: %w", name, ctx.Err())
	}
}

func (m mount) Create(ctx context.Context, name string, data []byte) error {
	_, err := callUntilDone(ctx, m.calls, name, func() (any, error) { return nil, m.inner.Create(ctx, name, data) })
	return err
}

// Open streams the range, so that a read which times out has delivered its first chunks.
func (m mount) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	go func() {
		_, err := callUntilDone(ctx, m.calls, name, func() (int64, error) {
			file, err := m.inner.Open(ctx, name, offset, length)
			if err != nil {
				return 0, err
			}
			defer file.Close()
			chunkBytes := int64(maxMountChunkBytes)
			if length != ToEnd {
				chunkBytes = min(chunkBytes, length)
			}
			return io.CopyBuffer(writer, file, make([]byte, chunkBytes))
		})
		writer.CloseWithError(err)
	}()
	buffered := bufio.NewReader(reader)
	if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, reader}, nil
}

func (m mount) List(ctx context.Context, directory, startAfter string, limit int) ([]string, error) {
	return callUntilDone(ctx, m.calls, directory, func() ([]string, error) { return m.inner.List(ctx, directory, startAfter, limit) })
}

func (m mount) Delete(ctx context.Context, name string) error {
	_, err := callUntilDone(ctx, m.calls, name, func() (any, error) { return nil, m.inner.Delete(ctx, name) })
	return err
}
