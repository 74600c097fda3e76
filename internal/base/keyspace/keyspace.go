// Package keyspace defines the identifiers, the limits and the ordered key space that shards divide.
package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// TenantID identifies one incarnation of a tenant. It is never reused.
type TenantID uint64

// ShardID identifies a shard. It is never reused.
type ShardID uint64

// NodeID identifies one data directory. It is never reused; zero means "no node".
type NodeID uint64

// ReplicaID is a replica's Raft ID. It is never reused within a shard.
type ReplicaID uint64

// RequestID identifies a write across its attempts. The zero value disables deduplication.
type RequestID [16]byte

const (
	// CatalogTenant owns the catalog's keys. Users' tenant IDs start at 1.
	CatalogTenant TenantID = 0
	// CatalogShard covers exactly TenantSpan(CatalogTenant). It never splits or merges.
	CatalogShard ShardID = 1
)

const (
	// MaxKeyBytes is the longest user key.
	MaxKeyBytes = 4 << 10
	// MaxValueBytes is the longest value.
	MaxValueBytes = 4 << 20
	// PrefixBytes is the length of the tenant prefix of a Key.
	PrefixBytes = 8
)

// Key is a position in the key space: a tenant prefix followed by a user key.
// It has at least PrefixBytes bytes and orders bytewise.
type Key []byte

// prefix reverses the ID's bits: a bijection that spreads consecutive IDs evenly over the key space.
func (t TenantID) prefix() uint64 { return bits.Reverse64(uint64(t)) }

// AppendKey appends the Key of userKey in tenant to buffer.
func AppendKey(buffer []byte, tenant TenantID, userKey []byte) Key {
	return append(binary.BigEndian.AppendUint64(buffer, tenant.prefix()), userKey...)
}

// MakeKey returns the Key of userKey in tenant.
func MakeKey(tenant TenantID, userKey []byte) Key {
	return AppendKey(make([]byte, 0, PrefixBytes+len(userKey)), tenant, userKey)
}

// Tenant returns the tenant that owns k.
func (k Key) Tenant() TenantID { return TenantID(bits.Reverse64(binary.BigEndian.Uint64(k))) }

// UserKey returns k without its prefix.
func (k Key) UserKey() []byte { return k[PrefixBytes:] }

// Compare orders k against MakeKey(tenant, userKey) without allocating.
func (k Key) Compare(tenant TenantID, userKey []byte) int {
	switch own, other := binary.BigEndian.Uint64(k), tenant.prefix(); {
	case own < other:
		return -1
	case own > other:
		return 1
	}
	return bytes.Compare(k.UserKey(), userKey)
}

// Span is the interval [Start, End). An empty End is the end of the key space.
type Span struct {
	Start, End Key
}

// FullSpan returns the whole key space.
func FullSpan() Span { return Span{Start: MakeKey(CatalogTenant, nil)} }

// TenantSpan returns the span of all of tenant's keys.
func TenantSpan(tenant TenantID) Span {
	span := Span{Start: MakeKey(tenant, nil)}
	if prefix := tenant.prefix(); prefix != math.MaxUint64 {
		span.End = binary.BigEndian.AppendUint64(nil, prefix+1)
	}
	return span
}

// UserSpan returns tenant's user keys in [start, end). An empty end is the end of the tenant.
func UserSpan(tenant TenantID, start, end []byte) Span {
	if len(end) == 0 {
		return Span{Start: MakeKey(tenant, start), End: TenantSpan(tenant).End}
	}
	return Span{Start: MakeKey(tenant, start), End: MakeKey(tenant, end)}
}

// Contains reports whether s holds userKey of tenant.
func (s Span) Contains(tenant TenantID, userKey []byte) bool {
	return s.Start.Compare(tenant, userKey) <= 0 && (len(s.End) == 0 || s.End.Compare(tenant, userKey) > 0)
}

// IsEmpty reports whether s holds no key.
func (s Span) IsEmpty() bool { return len(s.End) > 0 && bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys in both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if len(s.End) == 0 || (len(other.End) > 0 && bytes.Compare(other.End, s.End) < 0) {
		s.End = other.End
	}
	return s
}

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// CatalogRootKey is the key of CatalogTenant that holds the wire.CatalogRoot.
const CatalogRootKey = "root"

// GroupedIDPrefix starts the keys of CatalogTenant that record each issued ID that has a GroupRule or is not consecutive. A key continues
// with the ID's sequence number in 8 big-endian bytes.
const GroupedIDPrefix = "grouped/"

// TenantIndexPrefix starts the keys of CatalogTenant that exist for exactly the lifetime of each tenant. A key continues with the
// tenant's ID in 8 big-endian bytes, and its value is a wire.Tenant with only the name.
const TenantIndexPrefix = "tenant/"

// TenantNamePrefix and SettingsKey are the keys of CatalogTenant that a continuous backup holds. The first continues with a name.
const (
	TenantNamePrefix = "name/"
	SettingsKey      = "settings"
)

// TenantIndexSpan returns the keys with TenantIndexPrefix.
func TenantIndexSpan() Span {
	span := UserSpan(CatalogTenant, []byte(TenantIndexPrefix), []byte(TenantIndexPrefix))
	span.End[len(span.End)-1]++
	return span
}

// TokenLogPrefix starts the keys of CatalogTenant that hold the log of access tokens. The key of
// entry N continues with N in 8 big-endian bytes, from 1. Only revoked tokens leave gaps.
const TokenLogPrefix = "access-token/"

// SafePointKey and RetentionSamplesKey are large keys of CatalogTenant that change with every cleanup. They are read
// only at the present, so an exact snapshot keeps no version of them (G3).
const (
	SafePointKey        = "safe-point"
	RetentionSamplesKey = "samples"
)
