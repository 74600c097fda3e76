package mvcc

import (
	"context"
	"reflect"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// blobBuffers lets one Reader fetch the value blocks of blob files past Pebble's block cache. An insertion there costs
// several times the read from the page cache, and evicts a block of keys (journal/measurements/storage-structure.md).
//
// Pebble reads this way in compactions, but has no such option for iterators. blobBuffers therefore wraps one unexported field of
// an iterator's blob.ValueFetcher.
type blobBuffers struct {
	// pool must outlive the iterators that have fetched a value.
	pool    block.BufferPool
	storage [8]block.AllocedBuffer
}

var readerProviderField, _ = reflect.TypeFor[blob.ValueFetcher]().FieldByName("readerProvider")

// bypassCache precedes the fetch of value.
func (b *blobBuffers) bypassCache(value pebble.LazyValue) {
	if value.Fetcher == nil {
		return
	}
	fetcher, isBlob := value.Fetcher.Fetcher.(*blob.ValueFetcher)
	if !isBlob {
		return
	}
	provider := reflect.NewAt(readerProviderField.Type, unsafe.Add(unsafe.Pointer(fetcher), readerProviderField.Offset)).Interface().(*blob.ReaderProvider)
	if _, isWrapped := (*provider).(interface{ markUncached() }); !isWrapped {
		*provider = newUncachedProvider((*provider).GetValueReader, &b.pool)
	}
}

// uncachedProvider is a blob.ReaderProvider. It is generic because Pebble does not export the type of a file number.
type uncachedProvider[FileNumber any] struct {
	getReader func(context.Context, FileNumber) (blob.ValueReader, func(), error)
	pool      *block.BufferPool
}

func newUncachedProvider[FileNumber any](
	getReader func(context.Context, FileNumber) (blob.ValueReader, func(), error), pool *block.BufferPool,
) *uncachedProvider[FileNumber] {
	return &uncachedProvider[FileNumber]{getReader, pool}
}

func (*uncachedProvider[FileNumber]) markUncached() {}

func (p *uncachedProvider[FileNumber]) GetValueReader(ctx context.Context, number FileNumber) (blob.ValueReader, func(), error) {
	reader, closeReader, err := p.getReader(ctx, number)
	if err != nil {
		return nil, nil, err
	}
	return &uncachedReader{reader, p.pool}, closeReader, nil
}

// uncachedReader still caches the index block of its file.
type uncachedReader struct {
	blob.ValueReader
	pool *block.BufferPool
}

func (r *uncachedReader) ReadValueBlock(ctx context.Context, env block.ReadEnv, reads objstorage.ReadHandle, handle block.Handle) (block.BufferHandle, error) {
	env.BufferPool = r.pool
	return r.ValueReader.ReadValueBlock(ctx, env, reads, handle)
}
