package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
)

// An attempt has made progress if it has received 1/progressDivisor of its range, or else sufficientProgressBytes.
// The fraction is for small ranges, of which many share a link at once.
const progressDivisor, sufficientProgressBytes = 8, 256 << 10

// Download is a read that keeps its bytes after an error, so that it can be resumed. Objects are immutable, so the parts are consistent.
type Download struct {
	store Store
	name  string
	// length is ToEnd for a whole object, which may have maxBytes.
	offset, length, maxBytes int64
	data                     bytes.Buffer
	isResumed                bool
}

// NewRangeDownload returns a Download of exactly length bytes from offset. length is positive.
func NewRangeDownload(store Store, name string, offset, length int64) *Download {
	download := &Download{store: store, name: name, offset: offset, length: length}
	download.data.Grow(int(length) + bytes.MinRead)
	return download
}

// NewObjectDownload returns a Download of a whole object, which fails if that has more than maxBytes.
func NewObjectDownload(store Store, name string, maxBytes int64) *Download {
	return &Download{store: store, name: name, length: ToEnd, maxBytes: maxBytes}
}

// GetBytes returns the bytes that have been received. They are complete once Resume has succeeded.
func (d *Download) GetBytes() []byte { return d.data.Bytes() }

// GetMinProgressBytes returns the positive number of bytes from which a failed call of Resume counts as progress.
func (d *Download) GetMinProgressBytes() int {
	if d.length == ToEnd {
		return sufficientProgressBytes
	}
	return int(min(d.length/progressDivisor+1, sufficientProgressBytes))
}

// IsResumed reports whether the download has kept the bytes of a failed response.
func (d *Download) IsResumed() bool { return d.isResumed }

// Resume requests the missing bytes once. It is not called after it has succeeded.
func (d *Download) Resume(ctx context.Context) error {
	d.isResumed = d.data.Len() > 0
	if d.length == ToEnd {
		return d.resumeObject(ctx)
	}
	return d.resumeRange(ctx)
}

func (d *Download) resumeRange(ctx context.Context) error {
	receivedBytes := int64(d.data.Len())
	reader, err := d.store.Open(ctx, d.name, d.offset+receivedBytes, d.length-receivedBytes)
	if err != nil {
		return err
	}
	defer reader.Close()
	// Unlike io.ReadFull, this distinguishes the end of the object from that of a broken connection.
	if _, err = d.data.ReadFrom(io.LimitReader(reader, d.length-receivedBytes)); int64(d.data.Len()) == d.length {
		return nil
	}
	return fmt.Errorf("read %d bytes at offset %d of %s: %w", d.length, d.offset, d.name, cmp.Or(err, ErrTruncated))
}

func (d *Download) resumeObject(ctx context.Context) error {
	receivedBytes := int64(d.data.Len())
	reader, err := d.store.Open(ctx, d.name, receivedBytes, ToEnd)
	if err == nil {
		defer reader.Close()
		if _, err = d.data.ReadFrom(io.LimitReader(reader, d.maxBytes+1-receivedBytes)); err != nil {
			err = fmt.Errorf("read %s: %w", d.name, err)
		}
	}
	switch {
	case int64(d.data.Len()) > d.maxBytes:
		return fmt.Errorf("%s has more than %d bytes", d.name, d.maxBytes)
	case receivedBytes > 0 && errors.Is(err, ErrTruncated): // The previous response failed after its last byte.
		return nil
	}
	return err
}

// ReadRange makes one attempt of NewRangeDownload.
func ReadRange(ctx context.Context, store Store, name string, offset, length int64) ([]byte, error) {
	return NewRangeDownload(store, name, offset, length).readOnce(ctx)
}

// ReadAll makes one attempt of NewObjectDownload.
func ReadAll(ctx context.Context, store Store, name string, maxBytes int64) ([]byte, error) {
	return NewObjectDownload(store, name, maxBytes).readOnce(ctx)
}

func (d *Download) readOnce(ctx context.Context) ([]byte, error) {
	if err := d.Resume(ctx); err != nil {
		return nil, err
	}
	return d.GetBytes(), nil
}
