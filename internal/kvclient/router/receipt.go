package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// Receipt tells a load generator where one request went, and which shard stamped it if it is a write. The shard that answers is
// not always that one: after a split or a merge, another shard recognizes a retry.
type Receipt struct {
	shard       keyspace.ShardID
	isAmbiguous bool
	address     string
}

type receiptKey struct{}

// WithReceipt makes a get, put or delete under the returned context fill receipt. The write must have no idempotency key.
func WithReceipt(ctx context.Context, receipt *Receipt) context.Context {
	return context.WithValue(ctx, receiptKey{}, receipt)
}

// GetReceipt returns the receipt of WithReceipt, or nil.
func GetReceipt(ctx context.Context) *Receipt {
	receipt, _ := ctx.Value(receiptKey{}).(*Receipt)
	return receipt
}

// Address returns the node of the last attempt, or "" if there was none.
func (r *Receipt) Address() string { return r.address }

// Shard returns the only shard that can have applied the write, or 0 if there are none or several.
func (r *Receipt) Shard() keyspace.ShardID {
	if r.isAmbiguous {
		return 0
	}
	return r.shard
}

// addCandidate records that shard may have applied the write. It does nothing on a nil receipt.
func (r *Receipt) addCandidate(shard keyspace.ShardID) {
	if r != nil {
		r.shard, r.isAmbiguous = shard, r.isAmbiguous || (r.shard != 0 && r.shard != shard)
	}
}
