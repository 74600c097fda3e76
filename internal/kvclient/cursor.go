package kvclient

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A cursor says up to which timestamp a consumer has each key span, and from which history of its shard (W3). A timestamp alone
// cannot, because after a rollback it shows other data. It lists spans and not shards, so splits, merges and moves are ordinary redirects.
// Scans and watches share it. It is encoded as a page token with the lowest timestamp, whose position is
//
//	format (1 byte) | digest of the query (8) | hold ID (varint) | segments
const cursorFormat = 2

const (
	// maxPartitionCount bounds the count of PartitionCursor.
	maxPartitionCount = 1024
	// maxSharedBytes is far above the catalog's segments, of which each partition gets a copy.
	maxSharedBytes = 2 << 10
)

// cursorChecksumSeed is the same for all queries, because PartitionCursor has only the cursor.
var cursorChecksumSeed = digestQuery("cursor", "")

var errDamagedCursor = wire.InvalidArgumentf("cursor is damaged")

type cursor struct {
	query queryDigest
	// tenant is allTenants for a watch of all.
	tenant keyspace.TenantID
	// holdID is the snapshot that the watch held last, or 0.
	holdID   uint64
	segments segments
}

func digestCursor(tenantName string, keys keyRange) queryDigest {
	return digestQuery("cursor", tenantName, keys.start, keys.end)
}

func (c cursor) encode() string {
	position := binary.AppendUvarint(binary.BigEndian.AppendUint64([]byte{cursorFormat}, uint64(c.query)), c.holdID)
	base := c.segments.getLowestTimestamp()
	return pageToken{timestamp: base, tenant: c.tenant, position: c.segments.appendEncoded(position, base)}.encode(cursorChecksumSeed)
}

// checkCursorLength refuses to give out a cursor that no request would accept, so that the consumer keeps its previous one.
func checkCursorLength(text string) error {
	if len(text) <= MaxTokenLength {
		return nil
	}
	return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the cursor lists the bounds of the keys' shards, and would have %d bytes; the limit is %d, "+
		"so select fewer keys, or divide the last cursor into partitions", len(text), MaxTokenLength)
}

// decodeCursor accepts white space and a byte order mark around text, which is usually kept in a file.
func decodeCursor(text string) (c cursor, err error) {
	if len(text) > MaxTokenLength {
		return c, wire.Errorf(wire.Code_CODE_TOO_LARGE, "cursor has %d bytes; the limit is %d", len(text), MaxTokenLength)
	}
	token, err := decodePageToken(strings.Trim(text, " \t\r\n\uFEFF"), cursorChecksumSeed)
	if err != nil || len(token.position) == 0 {
		return c, errDamagedCursor
	}
	if token.position[0] != cursorFormat {
		return c, wire.InvalidArgumentf("cursor is from another release: it has format %d, expected %d", token.position[0], cursorFormat)
	}
	reader := &fieldReader{data: token.position[1:]}
	c = cursor{query: queryDigest(reader.readFixed()), tenant: token.tenant, holdID: reader.readVarint()}
	if c.segments = decodeSegments(reader, token.timestamp); reader.isMalformed || len(reader.data) > 0 {
		return cursor{}, errDamagedCursor
	}
	return c, nil
}

// PeekCursorTenant returns the tenant that a cursor claims to continue, or 0. The query that takes the cursor verifies it.
func PeekCursorTenant(text string) keyspace.TenantID {
	c, _ := decodeCursor(text)
	return c.tenant
}

// decodeCursorOf is decodeCursor for a query of keys in the tenant with tenantName, or of all tenants if that is empty.
func decodeCursorOf(text, tenantName string, keys keyRange) (cursor, error) {
	c, err := decodeCursor(text)
	if err != nil {
		return c, err
	}
	// The checksum is no signature, and a node polls with its own credentials.
	permitted := listWatchedSpans(c.tenant, keys)
	// safeguard: cursor-spans
	isForeign := slices.ContainsFunc(c.segments, func(s segment) bool { return !permitted.Covers(s.span) })
	if c.query != digestCursor(tenantName, keys) || (c.tenant == allTenants) != (tenantName == "") || isForeign {
		return cursor{}, wire.InvalidArgumentf("cursor belongs to a scan or watch of another tenant name, key, prefix, start or end")
	}
	return c, nil
}

// listWatchedSpans returns keys of tenant or, for allTenants, the index of tenants and all their keys.
func listWatchedSpans(tenant keyspace.TenantID, keys keyRange) keyspace.SpanSet {
	if tenant == allTenants {
		return keyspace.SpanSet{keyspace.TenantIndexSpan(), {Start: keyspace.TenantSpan(keyspace.CatalogTenant).End}}
	}
	return keyspace.SpanSet{keyspace.UserSpan(tenant, keys.start, keys.end)}
}

// PartitionCursor divides a cursor into at most count, each with about the same number of shards, and so of requests.
// Each key belongs to one of them. All have the creations and deletions of tenants, if the cursor has those.
func PartitionCursor(text string, count int) (cursors []string, err error) {
	if count < 1 || count > maxPartitionCount {
		return nil, wire.InvalidArgumentf("count is %d, expected 1 to %d", count, maxPartitionCount)
	}
	whole, err := decodeCursor(text)
	if err != nil {
		return nil, err
	}
	sharedCount := 0
	for sharedCount < len(whole.segments) && whole.segments[sharedCount].isInCatalog() {
		sharedCount++
	}
	shared, divided := whole.segments[:sharedCount], whole.segments[sharedCount:]
	if len(shared.appendEncoded(nil, 0)) > maxSharedBytes {
		return nil, errDamagedCursor
	}
	count = max(min(count, len(divided)), 1)
	for index := range count {
		own := divided[index*len(divided)/count : (index+1)*len(divided)/count]
		// None takes over the hold, which the others still need.
		cursors = append(cursors, cursor{query: whole.query, tenant: whole.tenant, segments: slices.Concat(shared, own)}.encode())
	}
	return cursors, nil
}

// segment is a span whose versions up to timestamp a consumer has.
type segment struct {
	span      keyspace.Span
	timestamp hlc.Timestamp
	// lineageID is 0 until a shard has given evidence.
	lineageID        uint64
	appliedTimestamp hlc.Timestamp
	// needsScan is set while the consumer lacks the values at timestamp.
	needsScan bool

	// The remaining fields are not encoded. isVerified is set once a shard has answered in this watch.
	isVerified bool
	// fencedAt is 0 unless no version will follow timestamp.
	fencedAt hlc.Timestamp
}

func (s *segment) isInCatalog() bool { return s.span.Start.Tenant() == keyspace.CatalogTenant }

func (s *segment) getEvidence() *wire.Evidence {
	return &wire.Evidence{LineageId: s.lineageID, AppliedTimestamp: uint64(s.appliedTimestamp), Timestamp: uint64(s.timestamp)}
}

func makeSegment(span keyspace.Span, evidence *wire.Evidence) segment {
	return segment{span: span, timestamp: hlc.Timestamp(evidence.Timestamp), lineageID: evidence.LineageId, appliedTimestamp: hlc.Timestamp(evidence.AppliedTimestamp)}
}

// segments are in key order, and neither empty nor overlapping.
type segments []segment

// getLowestTimestamp returns 0 if there is no segment.
func (s segments) getLowestTimestamp() (lowest hlc.Timestamp) {
	for index := range s {
		if index == 0 || s[index].timestamp < lowest {
			lowest = s[index].timestamp
		}
	}
	return lowest
}

func (s segments) getHighestTimestamp() (highest hlc.Timestamp) {
	for index := range s {
		highest = max(highest, s[index].timestamp)
	}
	return highest
}

// add appends next, unless that is empty. It extends the last segment instead if both are equally advanced in one lineage.
func (s segments) add(next segment) segments {
	if next.span.IsEmpty() {
		return s
	}
	if count := len(s); count > 0 {
		if last := &s[count-1]; last.lineageID == next.lineageID && last.timestamp == next.timestamp && last.needsScan == next.needsScan &&
			last.isVerified == next.isVerified && bytes.Equal(last.span.End, next.span.Start) {
			last.span.End, last.appliedTimestamp, last.fencedAt = next.span.End, max(last.appliedTimestamp, next.appliedTimestamp), max(last.fencedAt, next.fencedAt)
			return s
		}
	}
	return append(s, next)
}

// selectSpan returns a copy of the parts of s in span.
func (s segments) selectSpan(span keyspace.Span) (selected segments) {
	for _, current := range s {
		current.span = current.span.Intersect(span)
		selected = selected.add(current)
	}
	return selected
}
