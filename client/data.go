package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// Result is one key as a read saw it.
type Result struct {
	// Value is nil and Version is 0 unless Found is set.
	Value []byte
	Found bool
	// Version is the timestamp of the write that stored Value. Pass it to [IfMatch].
	Version Timestamp
	// Timestamp is the timestamp that the key was read at.
	Timestamp Timestamp
	// ExpiresAt is the expiry of Value, or 0 for none. See [TTL].
	ExpiresAt Timestamp
}

// Put stores value under key and returns the write's timestamp once a majority of replicas have it on disk.
// With [ErrConditionFailed] it returns the timestamp at which the condition was evaluated.
func (t *Tenant) Put(ctx context.Context, key, value []byte, options ...WriteOption) (Timestamp, error) {
	timestamp, err := t.handle.Write(ctx, applyWriteOptions(kvclient.Write{Key: key, Value: value}, options))
	return timestamp, wrapError(ctx, err)
}

// Delete is [Tenant.Put] for a tombstone. Deleting an absent key succeeds.
func (t *Tenant) Delete(ctx context.Context, key []byte, options ...WriteOption) (Timestamp, error) {
	timestamp, err := t.handle.Write(ctx, applyWriteOptions(kvclient.Write{Key: key, IsDelete: true}, options))
	return timestamp, wrapError(ctx, err)
}

// Get reads key. For an absent key the error is [ErrKeyNotFound], and the result still has its Timestamp.
func (t *Tenant) Get(ctx context.Context, key []byte, options ...ReadOption) (Result, error) {
	result, err := t.handle.Get(ctx, key, mergeReadOptions(options))
	return Result(result), wrapError(ctx, err)
}

// MultiGet reads keys at one timestamp, and returns one result for each, in order. An absent key is not an error.
// Without [At] it is strictly serializable: the results were all current at one moment of the call.
func (t *Tenant) MultiGet(ctx context.Context, keys [][]byte, options ...ReadOption) ([]Result, error) {
	results, err := t.handle.MultiGet(ctx, keys, mergeReadOptions(options))
	return convertSlice(results, func(result kvclient.Result) Result { return Result(result) }), wrapError(ctx, err)
}

// Write is one put or delete of a batch.
type Write struct {
	Key, Value []byte
	// IsDelete requires an empty Value.
	IsDelete bool
	Options  []WriteOption
}

// WriteResult is what [Tenant.Put] or [Tenant.Delete] would have returned for one write of a batch.
type WriteResult struct {
	Timestamp Timestamp
	Err       error
}

// WriteBatch applies writes in parallel and returns one result for each, in order. It is not atomic: see [Tenant.WriteAtomic].
// Writes to the same key are applied in the given order, also if the batch is repeated with an [IdempotencyKey] in each.
// Those after a refused write are therefore not sent and get its code, or [ErrUnavailable] after an unknown outcome.
// A failed condition or a malformed write stops no other. If WriteBatch itself returns an error, no write was applied.
func (t *Tenant) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	results, err := t.handle.WriteBatch(ctx, convertSlice(writes, func(write Write) kvclient.Write {
		return applyWriteOptions(kvclient.Write{Key: write.Key, Value: write.Value, IsDelete: write.IsDelete}, write.Options)
	}))
	return convertSlice(results, func(result kvclient.WriteResult) WriteResult {
		return WriteResult{Timestamp: result.Timestamp, Err: wrapError(ctx, result.Err)}
	}), wrapError(ctx, err)
}
