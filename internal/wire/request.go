package wire

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// DefaultTimeout bounds a request whose caller has set no timeout or deadline.
const DefaultTimeout = 5 * time.Second

// MaxAttemptTimeout bounds how long a node holds a request, whose caller may have abandoned it or lost its token.
const MaxAttemptTimeout = time.Minute

const (
	// MaxCheckedKeys is the most checked_keys of a request.
	MaxCheckedKeys = 1000
	// MaxWriteHold bounds hold_ms, and with it the time for which readers can delay a write.
	MaxWriteHold = 100 * time.Millisecond
	// MaxImportHold is the same for a bulk write. It is the longest round trip that a client supports.
	MaxImportHold = 2 * time.Second
)

// IsSheddable reports whether an overloaded node may refuse the request.
func (r *Request) IsSheddable() bool {
	return r.TenantId != uint64(keyspace.CatalogTenant) && r.Operation.GetProperties().Cost != CostExempt
}

// IsRateLimited reports whether the request counts toward its tenant's rate limit. A timestamp read
// only names the first tenant of its span, and may be part of a snapshot of the whole cluster,
// unless it checks the keys of a multi-get. The same holds for a poll that spans tenants. The writes of a rollback are an operator's.
func (r *Request) IsRateLimited() bool {
	return r.TenantId != uint64(keyspace.CatalogTenant) && r.Operation.GetProperties().Cost == CostTenant &&
		(r.Operation != Operation_OPERATION_READ_TIMESTAMP || len(r.CheckedKeys) > 0) && !r.Poll.GetSpansTenants() && !r.SkipsChangedKeys
}

// HasZeroFirstAttempt reports whether the caller of an API has named the first attempt 0, which is encoded as 1.
// No shard applies such a write, so its caller may replace that timestamp even after a lost response (T11).
func (r *Request) HasZeroFirstAttempt() bool { return r.HasIdempotencyKey && r.FirstAttempt == 1 }

// IsWrite reports whether the request has EffectWrite.
func (r *Request) IsWrite() bool { return r.Operation.GetProperties().Effect == EffectWrite }

// IsRead reports whether the request has EffectRead.
func (r *Request) IsRead() bool { return r.Operation.GetProperties().Effect == EffectRead }

// MayStore reports whether the request has EffectStore or EffectWrite.
func (r *Request) MayStore() bool { return r.Operation.GetProperties().Effect <= EffectWrite }

// WrittenBytes measures the keys and values of puts, and the keys of deletes.
type WrittenBytes struct{ PutBytes, DeleteBytes int }

// GetTotal returns what the writes add to the stored bytes, since a tombstone has its key.
func (w WrittenBytes) GetTotal() int { return w.PutBytes + w.DeleteBytes }

// Add counts the put or delete of key, and ignores any other operation.
func (w *WrittenBytes) Add(operation Operation, key, value []byte) {
	switch operation {
	case Operation_OPERATION_PUT:
		w.PutBytes += len(key) + len(value)
	case Operation_OPERATION_DELETE:
		w.DeleteBytes += len(key)
	}
}

// MeasureWrites measures the request and its first stepCount steps. It returns zeros unless MayStore.
func (r *Request) MeasureWrites(stepCount int) (written WrittenBytes) {
	if r.MayStore() {
		written.Add(r.Operation, r.Key, r.Value)
		for _, step := range r.Steps[:stepCount] {
			written.Add(step.Operation, step.Key, step.Value)
		}
	}
	return written
}

// HasPut reports whether the request may store a value.
func (r *Request) HasPut() bool { return r.MeasureWrites(len(r.Steps)).PutBytes > 0 }

// MeasurePayload returns the bytes of the value, of the keys and values of the steps, of the checked keys and of the ranges.
func (r *Request) MeasurePayload() int {
	byteCount := len(r.Value) + measureSteps(r.Steps) + measureRanges(r.Ranges)
	for _, checked := range r.CheckedKeys {
		byteCount += len(checked.Key)
	}
	return byteCount
}

// GetTimeout returns TimeoutMs as a duration of at most MaxAttemptTimeout. 0 selects the receiver's default.
func (r *Request) GetTimeout() time.Duration {
	return min(time.Duration(r.TimeoutMs)*time.Millisecond, MaxAttemptTimeout)
}
