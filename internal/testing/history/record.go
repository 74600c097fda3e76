// Package history records what clients sent and got, in memory or in one file per process.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Kind is a record's operation. Each comment lists the fields sent, then the fields received.
// The numbers are part of the file format.
type Kind uint8

const (
	// KindPut is Tenant, Shard, Key, Digest, ValueBytes, Condition, Expected, IdempotencyID, TimeToLive, ExpiresAt, After -> Timestamp.
	// An add sends Increment, and receives Digest and ValueBytes.
	// With CODE_CONDITION_FAILED, Timestamp is the one at which the condition was evaluated, or zero.
	KindPut Kind = iota + 1
	// KindDelete is as KindPut, without Digest and ValueBytes.
	KindDelete
	// KindGet is Tenant, Key, At, After -> Timestamp, Version, Digest; or CODE_KEY_NOT_FOUND with Timestamp.
	KindGet
	// KindScan is one page: Tenant, Key (the page's first possible key), End, Since, At, After -> Timestamp, Items, HasMore.
	// A later page has the first page's Timestamp as At.
	KindScan
	// KindHistory is one page: Tenant, Key, Before, At, After -> Timestamp, Items, HasMore.
	KindHistory
	// KindCreateTenant is Name -> Tenant, Timestamp (created_at).
	KindCreateTenant
	// KindResolveTenant is Name -> Tenant, Timestamp (created_at).
	KindResolveTenant
	// KindDeleteTenant is Name, Tenant -> Timestamp (deleted_at).
	KindDeleteTenant
	// KindCreateSnapshot is Tenant (0 for the whole cluster), TTL, IsExact, At, After -> SnapshotID, Timestamp.
	KindCreateSnapshot
	// KindDeleteSnapshot is Tenant, SnapshotID.
	KindDeleteSnapshot
	// KindWatermark is Tenant -> Timestamp (the watermark), SafePoint.
	KindWatermark
	// KindUsage is Tenant, At, After -> Timestamp, Usage, of a usage or a count of all keys. The history must cover every key of the tenant.
	KindUsage
	// KindMultiGet is Tenant, At, After -> Timestamp, Items. It has an item for each key, whose Timestamp is zero for an absent one.
	KindMultiGet
	// KindWatch is what one resolved event completes: Tenant, Key, End, Since -> Timestamp, Items. The items are the events above Since,
	// by key and then in order of arrival. If Since is zero, they are an initial scan.
	KindWatch
	// KindTransaction is Tenant, BatchID, IdempotencyID, ReadRanges, At (the read timestamp), After -> Timestamp.
	// Each of its writes has a record of its own, with the same BatchID.
	KindTransaction
	// KindRestore is the whole content of a restored copy: Tenant (the source), At -> Timestamp (equal to At), Items, which have no Timestamp.
	KindRestore
	// KindSetRetention is Tenant, TTL (its own retention, or 0 for none).
	KindSetRetention
	// KindSetQuota is Tenant, QuotaBytes (its quota of stored bytes, or 0 for none). The history must cover every write and quota of the tenant.
	KindSetQuota
)

var kindNames = [...]string{
	KindPut: "put", KindDelete: "delete", KindGet: "get", KindScan: "scan", KindHistory: "history",
	KindCreateTenant: "create_tenant", KindResolveTenant: "resolve_tenant", KindDeleteTenant: "delete_tenant",
	KindCreateSnapshot: "create_snapshot", KindDeleteSnapshot: "delete_snapshot", KindWatermark: "watermark", KindUsage: "usage",
	KindMultiGet: "multi_get", KindWatch: "watch", KindTransaction: "transaction", KindRestore: "restore", KindSetRetention: "set_retention",
	KindSetQuota: "set_quota",
}

// IsValid reports whether k is one of the declared kinds.
func (k Kind) IsValid() bool { return k >= KindPut && int(k) < len(kindNames) }

// IsWrite reports whether k changes a key.
func (k Kind) IsWrite() bool { return k == KindPut || k == KindDelete }

// IsRead reports whether k reads keys at a timestamp.
func (k Kind) IsRead() bool {
	return k == KindGet || k == KindScan || k == KindHistory || k == KindUsage || k == KindMultiGet
}

// HasDetail reports whether a record of kind k needs a Detail.
func (k Kind) HasDetail() bool { return k > KindGet }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Time is real time in Unix nanoseconds, on the recording host's clock.
type Time int64

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Timestamp returns the lowest timestamp in t's millisecond.
func (t Time) Timestamp() hlc.Timestamp { return hlc.FromTime(time.Unix(0, int64(t))) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

// Record is one client call.
type Record struct {
	Kind Kind
	// IsFinal marks a read of the read-back that follows the last write.
	IsFinal bool
	// Process is the index of the recording process. It only labels output.
	Process   uint16
	Code      wire.Code
	Condition wire.Condition
	// IsByName says that the call gave only Tenant's name. Tenant is the last ID that it tried. Files do not store the flag.
	IsByName bool
	// ValueBytes is the length of a put's value.
	ValueBytes int32
	Tenant     keyspace.TenantID
	// Shard stamped the write, if any shard did. Zero means unknown.
	Shard keyspace.ShardID
	Key   string
	// Digest identifies a value. Two different puts to one key never share it. See ComputeDigest.
	Digest uint64
	// IdempotencyID, if not zero, is shared by the calls on one key that sent the same idempotency key.
	IdempotencyID uint64
	// BatchID, if not zero, is shared by the writes of one atomic batch or transaction, and of its repeats. After
	// CODE_CONDITION_FAILED, only the write whose condition failed has a Condition or a floor.
	BatchID uint64
	// Increment is not nil for a put that is an add.
	Increment *Increment
	// Expected is the version that CONDITION_MATCH names.
	Expected hlc.Timestamp
	// TimeToLive and ExpiresAt are the expiry that a put sent. At most one is not zero.
	TimeToLive time.Duration
	ExpiresAt  hlc.Timestamp
	// After is at most the session timestamp that was sent.
	After hlc.Timestamp
	// At is the requested read timestamp, or zero for a current read.
	At hlc.Timestamp
	// Timestamp is the write's timestamp or the one read at.
	Timestamp hlc.Timestamp
	// Version is the timestamp of the version that a get returned.
	Version hlc.Timestamp
	// Invoked <= Returned, except that Returned is zero if the call never returned. Code is then ignored.
	Invoked, Returned Time
	// Detail is not nil exactly if Kind.HasDetail.
	*Detail
}

// Detail holds the fields that puts, deletes and gets do not need.
type Detail struct {
	// Name is a tenant's name.
	Name string
	// End is a scan's exclusive end. Empty is the end of the tenant.
	End string
	// HasCursor marks a scan whose Since is that of a cursor. Files do not store it.
	HasCursor bool
	// Since, if not zero, limits a scan to the net changes above it. Files store it only for a watch.
	Since hlc.Timestamp
	// Before is the oldest timestamp on the previous history page, or zero on the first.
	Before hlc.Timestamp
	Items  []Item
	// IsReverse marks a scan whose Items descend. A later page has the previous one's last key as End.
	IsReverse bool
	// IsKeysOnly marks a scan whose Items have no meaningful Digest.
	IsKeysOnly bool
	// HasMore means that the page says nothing about what follows its last item.
	HasMore bool
	// IsExact marks a snapshot that holds only its own timestamp.
	IsExact    bool
	SnapshotID uint64
	TTL        time.Duration
	SafePoint  hlc.Timestamp
	Usage      Usage
	QuotaBytes uint64
	// ReadRanges holds the keys and ranges that a transaction has read.
	ReadRanges []Range
}

// Usage holds the totals of a tenant's keys and values.
type Usage struct{ KeyCount, KeyBytes, ValueBytes uint64 }

// Item is one version on a scan or history page. A history item has no Key.
type Item struct {
	Key       string
	Timestamp hlc.Timestamp
	Digest    uint64
	IsDeleted bool
}

// Outcome returns Code, or CODE_OUTCOME_UNKNOWN if the call never returned.
func (r *Record) Outcome() wire.Code {
	if r.Returned == 0 {
		return wire.Code_CODE_OUTCOME_UNKNOWN
	}
	return r.Code
}

// HasExpiry reports whether r is a put with an expiry.
func (r *Record) HasExpiry() bool { return r.TimeToLive != 0 || r.ExpiresAt != 0 }

// IsServed reports whether the call succeeded, which includes a get of an absent key.
func (r *Record) IsServed() bool {
	return r.Outcome() == wire.Code_CODE_OK || (r.Kind == KindGet && r.Outcome() == wire.Code_CODE_KEY_NOT_FOUND)
}

// String describes r on one line, without its zero fields and its items.
func (r *Record) String() string {
	var text strings.Builder
	returned := "never"
	if r.Returned != 0 {
		returned = r.Returned.String()
	}
	fmt.Fprintf(&text, "[%s, %s] process=%d %s", r.Invoked, returned, r.Process, r.Kind)
	detail := r.Detail
	if detail == nil {
		detail = &Detail{}
	}
	writeField(&text, "final=%t", r.IsFinal)
	writeField(&text, "tenant=%d", r.Tenant)
	writeField(&text, "by_name=%t", r.IsByName)
	writeField(&text, "name=%q", detail.Name)
	writeField(&text, "shard=%d", r.Shard)
	writeField(&text, "key=%.80q", r.Key)
	writeField(&text, "end=%.80q", detail.End)
	writeField(&text, "condition=%s", r.Condition)
	writeField(&text, "expected=%d", r.Expected)
	writeField(&text, "idempotency_id=%d", r.IdempotencyID)
	writeField(&text, "batch=%d", r.BatchID)
	if r.Increment != nil {
		fmt.Fprintf(&text, " add=%+v result=%d", *r.Increment, int64(r.Digest))
	}
	if len(detail.ReadRanges) > 0 {
		fmt.Fprintf(&text, " reads=%.80q", detail.ReadRanges)
	}
	writeField(&text, "time_to_live=%s", r.TimeToLive)
	writeField(&text, "expires_at=%d", r.ExpiresAt)
	writeField(&text, "after=%d", r.After)
	writeField(&text, "at=%d", r.At)
	writeField(&text, "since=%d", detail.Since)
	writeField(&text, "reverse=%t", detail.IsReverse)
	writeField(&text, "keys_only=%t", detail.IsKeysOnly)
	writeField(&text, "before=%d", detail.Before)
	writeField(&text, "ttl=%s", detail.TTL)
	writeField(&text, "exact=%t", detail.IsExact)
	fmt.Fprintf(&text, " -> %s", r.Outcome().Name())
	writeField(&text, "timestamp=%d", r.Timestamp)
	writeField(&text, "version=%d", r.Version)
	writeField(&text, "digest=%016x", r.Digest)
	writeField(&text, "item_count=%d", len(detail.Items))
	writeField(&text, "has_more=%t", detail.HasMore)
	writeField(&text, "snapshot=%d", detail.SnapshotID)
	writeField(&text, "safe_point=%d", detail.SafePoint)
	writeField(&text, "usage=%+v", detail.Usage)
	writeField(&text, "quota_bytes=%d", detail.QuotaBytes)
	return text.String()
}

func writeField[T comparable](text *strings.Builder, format string, value T) {
	var zero T
	if value != zero {
		fmt.Fprintf(text, " "+format, value)
	}
}

// Header describes the process that recorded a file.
type Header struct {
	// RunID is shared by the processes of one run.
	RunID        string `json:"run_id"`
	ProcessIndex int    `json:"process_index"`
	ProcessCount int    `json:"process_count"`
	// IsStandalone says that the file covers only keys that no other process writes, so it is checked alone: its scan pages omit all other keys.
	IsStandalone bool `json:"is_standalone,omitempty"`
	// Host names the clock that the file's times come from.
	Host     string `json:"host"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed,string"`
	// Retention is the cluster's retention as the user stated it.
	Retention time.Duration `json:"retention_ns"`
	// ClockOffset is the largest stated distance of a node's clock from real time.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	// Origin is the base of the file's delta encoding.
	Origin Time `json:"origin_ns"`
}

// History holds every write to the keys that it covers, and any reads, in any order.
type History struct {
	Headers []Header
	Records []*Record
	// Defects lists the reasons why records may be missing, such as a truncated file.
	Defects []error
}
