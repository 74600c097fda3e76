package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// Transaction is one attempt of [Tenant.RunTransaction], whose context it uses. It reads at the timestamp of its first read,
// and sees its own writes, which it buffers until the commit. It is not safe for concurrent use.
//
// After any error but [ErrKeyNotFound] it commits nothing, and RunTransaction returns that error.
type Transaction struct {
	ctx    context.Context
	tenant *Tenant
	// readTimestamp is 0 before the first read.
	readTimestamp Timestamp
	readKeys      map[string]bool
	readRanges    []*KeyRange
	writes        map[string]AtomicItem
	// counters has the result of each add that has become a put.
	counters map[string]int64
	err      error
}

// Get is [Tenant.Get]. A value that the transaction has written has Version 0, and its [TTL] counts from the read timestamp.
func (t *Transaction) Get(key []byte) (Result, error) {
	results, err := t.readKeysWithWrites([][]byte{key})
	if err != nil {
		return Result{}, err
	}
	if !results[0].Found {
		return results[0], wire.Errorf(wire.Code_CODE_KEY_NOT_FOUND, "key %.128q has no value in the transaction", key)
	}
	return results[0], nil
}

// MultiGet is [Tenant.MultiGet].
func (t *Transaction) MultiGet(keys [][]byte) ([]Result, error) { return t.readKeysWithWrites(keys) }

// Put stores value under key. Its options are [TTL] and [ExpiresAt].
func (t *Transaction) Put(key, value []byte, options ...WriteOption) {
	t.bufferWrite(PutItem(key, value, options...))
}

// Delete deletes key.
func (t *Transaction) Delete(key []byte) { t.bufferWrite(DeleteItem(key)) }

// Add is [AddItem] with the options [Floor], [TTL] and [ExpiresAt]. It does not read key, and so causes no conflict,
// unless the transaction uses key again.
func (t *Transaction) Add(key []byte, amount int64, options ...AddOption) {
	t.bufferWrite(AddItem(key, amount, options...))
}

// fail keeps the first error, and returns it.
func (t *Transaction) fail(err error) error {
	t.err = cmp.Or(t.err, err)
	return t.err
}

func (t *Transaction) bufferWrite(write AtomicItem) {
	item := &write.item
	if item.IfMatch.IsSet || item.IfAbsent {
		_ = t.fail(wire.InvalidArgumentf("the write of key %.128q has a condition; in a transaction, read the key instead", item.Key))
	}
	if t.evaluateAdd(item.Key) != nil {
		return
	}
	if earlier, isWritten := t.writes[string(item.Key)]; isWritten && item.Addition != nil {
		t.bufferSum(write, &earlier.item.Write)
		return
	}
	delete(t.counters, string(item.Key))
	t.writes[string(item.Key)] = write
}

// evaluateAdd replaces a buffered add to key by a read and a put. It returns the transaction's error.
func (t *Transaction) evaluateAdd(key []byte) error {
	if add := t.writes[string(key)]; add.item.Addition != nil && t.err == nil {
		results, err := t.readStoredKeys([][]byte{key})
		if err != nil {
			return err
		}
		stored := results[0]
		t.bufferSum(add, &kvclient.Write{
			Value: stored.Value, IsDelete: !stored.Found, Expiry: kvclient.Expiry{At: kvclient.OptionalTimestamp{Value: stored.ExpiresAt, IsSet: stored.ExpiresAt != 0}},
		})
	}
	return t.err
}

// bufferSum buffers the put that add amounts to on top of previous.
func (t *Transaction) bufferSum(add AtomicItem, previous *kvclient.Write) {
	put := &add.item
	addition := &wire.Addition{Amount: put.Addition.Amount, Floor: put.Addition.Floor}
	sum, err := addition.ComputeSum(previous.Value, !previous.IsDelete)
	if err != nil {
		_ = t.fail(wire.Errorf(wire.CodeOf(err), "key %.128q: %s", put.Key, wire.ErrorResponse(err).Message))
		return
	}
	if put.Addition, put.Value = nil, wire.FormatCounter(sum); !put.Expiry.IsSet() {
		put.Expiry = previous.Expiry
	}
	if t.counters == nil {
		t.counters = map[string]int64{}
	}
	t.writes[string(put.Key)], t.counters[string(put.Key)] = add, sum
}

func (t *Transaction) readKeysWithWrites(keys [][]byte) ([]Result, error) {
	var unwrittenKeys [][]byte
	for _, key := range keys {
		if err := t.evaluateAdd(key); err != nil {
			return nil, err
		}
		if write, isWritten := t.writes[string(key)]; !isWritten {
			unwrittenKeys = append(unwrittenKeys, key)
		} else if write.item.Expiry.HasTTL && t.readTimestamp == 0 { // getExpiry needs a read timestamp.
			if _, err := t.readStoredKeys([][]byte{key}); err != nil {
				return nil, err
			}
		}
	}
	stored, err := t.readStoredKeys(unwrittenKeys)
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(keys))
	for index, key := range keys {
		if write, isWritten := t.writes[string(key)]; isWritten {
			results[index] = Result{Value: bytes.Clone(write.item.Value), Found: !write.item.IsDelete, Timestamp: t.readTimestamp, ExpiresAt: t.getExpiry(write)}
		} else {
			results[index], stored = stored[0], stored[1:]
		}
	}
	return results, nil
}

// getExpiry returns the expiry of a buffered write, or 0. For a TTL it is an estimate, because the commit has no timestamp yet.
func (t *Transaction) getExpiry(write AtomicItem) Timestamp {
	if expiry := write.item.Expiry; expiry.HasTTL {
		return t.readTimestamp.Add(expiry.TTL)
	}
	return write.item.Expiry.At.Value
}

// readStoredKeys ignores the buffered writes.
func (t *Transaction) readStoredKeys(keys [][]byte) ([]Result, error) {
	var results []Result
	remaining := keys
	// The commit validates the reads, so they need not pay for the checks of a current multi-get. One get chooses the timestamp.
	if len(keys) == 1 || (len(keys) > 1 && t.readTimestamp == 0) {
		first, err := t.tenant.Get(t.ctx, keys[0], t.getReadOption())
		if err != nil && !errors.Is(err, ErrKeyNotFound) {
			return nil, t.fail(err)
		}
		results, remaining, t.readTimestamp = []Result{first}, keys[1:], first.Timestamp
	}
	if len(remaining) > 0 {
		others, err := t.tenant.MultiGet(t.ctx, remaining, t.getReadOption())
		if err != nil {
			return nil, t.fail(err)
		}
		results = append(results, others...)
	}
	for _, key := range keys {
		t.readKeys[string(key)] = true
	}
	if len(t.readKeys) > MaxTransactionKeys {
		return nil, t.fail(wire.Errorf(wire.Code_CODE_TOO_LARGE, "the transaction has read %d keys; the limit is %d, but a scan counts as one range", len(t.readKeys), MaxTransactionKeys))
	}
	return results, nil
}

// getReadOption accepts an outdated first read, which the commit would refuse.
func (t *Transaction) getReadOption() ReadOption {
	if t.readTimestamp == 0 {
		return Lease()
	}
	return At(t.readTimestamp)
}

func (t *Transaction) listItems() []AtomicItem {
	return convertSlice(slices.Sorted(maps.Keys(t.writes)), func(key string) AtomicItem { return t.writes[key] })
}
