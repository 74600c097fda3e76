package client

import (
	"bytes"
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// MaxAtomicBatchBytes is 5 MiB: the most bytes of keys and values in one [Tenant.WriteAtomic].
	MaxAtomicBatchBytes = wire.MaxAtomicBatchBytes
	// MaxGroupBytes is 32 MiB. It counts a key group's current keys and values, and 256 bytes for each key.
	// A write that would enlarge a group beyond it fails with [ErrLimitExceeded]. Reads and deletes still work.
	MaxGroupBytes = keyspace.MaxGroupBytes
)

// CreateGroupedTenant is [Client.CreateTenant] for a tenant that takes [Tenant.WriteAtomic]. A key group is the keys that share
// a prefix up to and including the depth-th delimiter, which is one ASCII character. depth is 1 to 15. The rule cannot be changed.
func (c *Client) CreateGroupedTenant(ctx context.Context, name, delimiter string, depth int) (*Tenant, error) {
	info, err := c.session.CreateGroupedTenant(ctx, name, delimiter, int64(depth))
	if err != nil {
		return nil, wrapError(ctx, err)
	}
	return c.newTenant(info), nil
}

// GetGroupRule returns the arguments of [Client.CreateGroupedTenant], or "" and 0 for a tenant without key groups.
func (info TenantInfo) GetGroupRule() (delimiter string, depth int) {
	return wire.FormatGroupRule(info.ID.GroupRule())
}

// AtomicItem is one element of [Tenant.WriteAtomic] or [Tenant.Transact]. It has its own copy of the key and the value.
type AtomicItem struct{ item kvclient.TransactionItem }

func newAtomicItem(write kvclient.Write, isCheck bool, options ...WriteOption) AtomicItem {
	write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
	return AtomicItem{kvclient.TransactionItem{AtomicItem: kvclient.AtomicItem{Write: applyWriteOptions(write, options), IsCheck: isCheck}}}
}

func unwrapItems(items []AtomicItem) []kvclient.TransactionItem {
	return convertSlice(items, func(item AtomicItem) kvclient.TransactionItem { return item.item })
}

// PutItem stores value under key. Its options are [IfMatch], [IfAbsent], [TTL] and [ExpiresAt].
func PutItem(key, value []byte, options ...WriteOption) AtomicItem {
	return newAtomicItem(kvclient.Write{Key: key, Value: value}, false, options...)
}

// DeleteItem is [PutItem] for a tombstone.
func DeleteItem(key []byte, options ...WriteOption) AtomicItem {
	return newAtomicItem(kvclient.Write{Key: key, IsDelete: true}, false, options...)
}

// CheckItem requires [IfMatch] or [IfAbsent] of key, and does not write it.
func CheckItem(key []byte, condition WriteOption) AtomicItem {
	return newAtomicItem(kvclient.Write{Key: key}, true, condition)
}

// ConditionError is the [ErrConditionFailed] of [Tenant.WriteAtomic], for [errors.As]. Its field Index identifies the
// first item whose condition failed, and Version is what that key had at Timestamp, or 0 if it was absent.
// That of [Tenant.Transact] has only the Index of one failed item.
type ConditionError = kvclient.ConditionError

// WriteAtomic applies all of items at one timestamp, which it returns, or none of them. They are 1 to [MaxBatchLength]
// distinct keys of one key group. Every condition is evaluated against the state before the batch.
// The only option is [IdempotencyKey], whose scope is the key group.
func (t *Tenant) WriteAtomic(ctx context.Context, items []AtomicItem, options ...WriteOption) (Timestamp, error) {
	idempotencyKey, err := getIdempotencyKey("WriteAtomic", options)
	if err != nil {
		return 0, err
	}
	batch, err := kvclient.ConvertToAtomicItems(unwrapItems(items))
	if err != nil {
		return 0, err
	}
	timestamp, err := t.handle.WriteAtomic(ctx, batch, idempotencyKey)
	return timestamp, wrapError(ctx, err)
}

// getIdempotencyKey refuses the other options, which method does not take.
func getIdempotencyKey(method string, options []WriteOption) (string, error) {
	merged := applyWriteOptions(kvclient.Write{}, options)
	if merged.IfMatch.IsSet || merged.IfAbsent || merged.IgnoresGroupLimit || merged.Expiry.IsSet() {
		return "", wire.InvalidArgumentf("%s takes only IdempotencyKey as an option; a condition belongs to an item, as does an expiry", method)
	}
	return merged.IdempotencyKey, nil
}

// IgnoreGroupLimit exempts a put from [MaxGroupBytes], so that a restore can load every group of a backup. It needs the admin role.
func IgnoreGroupLimit() WriteOption { return WriteOption{ignoresGroupLimit: true} }
