package keyspace

import (
	"bytes"
	"fmt"
)

// A tenant's GroupRule is part of its ID, and so of every Key. It cannot change, and whatever chooses,
// proposes or applies a split knows it without a lookup. The ID stays below 2^53.
//
//	bits 0 to 39: sequence number | 40 to 47: Delimiter | from 48: Depth
const (
	delimiterShift = 40
	depthShift     = 48
	// MaxGroupDepth is the highest GroupRule.Depth.
	MaxGroupDepth = 15
)

const (
	// MaxGroupBytes is the size beyond which no put may enlarge a key group. It counts current keys and values.
	MaxGroupBytes = 32 << 20
	// GroupKeyOverheadBytes is added for each key, which bounds the number of keys in a group.
	GroupKeyOverheadBytes = 256
)

// GroupRule defines a key group as the keys that share a prefix up to and including the Depth-th Delimiter.
// A key with fewer delimiters is in no group. The zero value defines no groups.
type GroupRule struct {
	Delimiter byte
	Depth     int
}

func (r GroupRule) String() string {
	return fmt.Sprintf("delimiter %q, depth %d", string(r.Delimiter), r.Depth)
}

// MakeTenantID requires 0 <= rule.Depth <= MaxGroupDepth.
func MakeTenantID(sequence uint64, rule GroupRule) TenantID {
	return TenantID(sequence | uint64(rule.Delimiter)<<delimiterShift | uint64(rule.Depth)<<depthShift)
}

// Sequence returns the part of the ID that counts tenants in the order of their creation.
func (t TenantID) Sequence() uint64 { return uint64(t) & (1<<delimiterShift - 1) }

// HasGroups reports whether the tenant has a GroupRule.
func (t TenantID) HasGroups() bool { return t>>depthShift != 0 && t>>depthShift <= MaxGroupDepth }

// GroupRule returns the rule that the tenant was created with.
func (t TenantID) GroupRule() GroupRule {
	if !t.HasGroups() {
		return GroupRule{}
	}
	return GroupRule{Delimiter: byte(t >> delimiterShift), Depth: int(t >> depthShift)}
}

// FindGroup returns the prefix of userKey that identifies its group, or nil if it is in none.
func (t TenantID) FindGroup(userKey []byte) (prefix []byte) {
	rule := t.GroupRule()
	for range rule.Depth {
		index := bytes.IndexByte(userKey[len(prefix):], rule.Delimiter)
		if index < 0 {
			return nil
		}
		length := len(prefix) + index + 1
		prefix = userKey[:length:length]
	}
	return prefix
}

// AlignToGroup returns the start of k's group, or k if it is in none. A shard may start there.
func (k Key) AlignToGroup() Key {
	if prefix := k.Tenant().FindGroup(k.UserKey()); prefix != nil {
		return k[:PrefixBytes+len(prefix)]
	}
	return k
}

// CheckBoundary returns an error if a shard that starts at k would divide a key group (A2).
func (k Key) CheckBoundary() error {
	if start := k.AlignToGroup(); len(start) < len(k) {
		return fmt.Errorf("a split at key %.128q would divide key group %.128q; split at the group's prefix instead", k.UserKey(), start.UserKey())
	}
	return nil
}

// GroupSpan returns the span of the group that starts at start. A delimiter is ASCII, so it has a successor.
func GroupSpan(start Key) Span {
	end := bytes.Clone(start)
	end[len(end)-1]++
	return Span{Start: start, End: end}
}
