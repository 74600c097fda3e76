package kvclient

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// cursorScan is one page's part in a scan that takes or returns a cursor. Its methods do nothing for nil, which is any other scan.
type cursorScan struct {
	query queryDigest
	// base is zero unless the scan continues a cursor.
	base cursor
	// scanned covers the pages so far. The page token carries it.
	scanned segments
}

// newCursorScan returns nil unless query takes or returns a cursor.
func newCursorScan(tenantName string, query *ScanQuery, keys keyRange) (scan *cursorScan, err error) {
	switch {
	case query.Cursor == "" && !query.WithCursor:
		return nil, nil
	case query.IsReverse || query.UncheckedSince != 0:
		return nil, wire.InvalidArgumentf("cursor and with_cursor exclude reverse and unchecked_since")
	}
	scan = &cursorScan{query: digestCursor(tenantName, keys)}
	if query.Cursor == "" {
		return scan, nil
	}
	if scan.base, err = decodeCursorOf(query.Cursor, tenantName, keys); err != nil {
		return nil, err
	}
	var complete keyspace.SpanSet
	for _, current := range scan.base.segments {
		if !current.needsScan {
			complete = complete.Add(current.span)
		}
	}
	if !keys.isEmpty() && !complete.Covers(keyspace.UserSpan(scan.base.tenant, keys.start, keys.end)) {
		return nil, wire.InvalidArgumentf("cursor is from a partition or from an incomplete initial scan, so only a watch can continue it")
	}
	return scan, nil
}

// digestPages distinguishes the scan's page tokens from those of a scan with another cursor, or none.
func (s *cursorScan) digestPages() queryDigest {
	if s == nil {
		return 0
	}
	return digestQuery("cursor-pages", s.base.encode())
}

// encodePosition returns the position of the page token that continues at resumeKey.
func (s *cursorScan) encodePosition(resumeKey []byte, timestamp hlc.Timestamp) []byte {
	if s == nil {
		return resumeKey
	}
	return append(s.scanned.appendEncoded(nil, timestamp), resumeKey...)
}

// decodePosition is the inverse of encodePosition, and restores s.scanned.
func (s *cursorScan) decodePosition(token pageToken) (resumeKey []byte, err error) {
	if s == nil {
		return token.position, nil
	}
	reader := &fieldReader{data: token.position}
	if s.scanned = decodeSegments(reader, token.timestamp); reader.isMalformed {
		return nil, errTokenMismatch
	}
	return reader.data, nil
}

// checkView refuses a cursor of another tenant of the same name, or one that is ahead of the read.
func (s *cursorScan) checkView(view readView) error {
	if s == nil || len(s.base.segments) == 0 {
		return nil
	}
	if view.tenant != s.base.tenant || view.createdAt > s.base.segments.getLowestTimestamp() {
		return describeReplacedTenant(s.base)
	}
	if highest := s.base.segments.getHighestTimestamp(); view.at != 0 && view.at < highest {
		return wire.InvalidArgumentf("the cursor's timestamp is %d, which is above the read timestamp %d", highest, view.at)
	}
	return nil
}

func describeReplacedTenant(c cursor) error {
	return wire.Errorf(wire.Code_CODE_HISTORY_CHANGED,
		"the tenant was re-created or restored after the cursor's timestamp %d; start again without cursor", c.segments.getLowestTimestamp())
}

// sendScan sends the request for one shard's page. It limits the request to one segment of the base, and records the response's evidence.
func (s *cursorScan) sendScan(request *wire.Request, send func(*wire.Request) *wire.Response) *wire.Response {
	if s == nil {
		return send(request)
	}
	tenant := keyspace.TenantID(request.TenantId)
	requested := keyspace.UserSpan(tenant, request.Key, request.EndKey)
	span := requested
	request.Evidence, request.AllowFollower = &wire.Evidence{}, false
	if index := slices.IndexFunc(s.base.segments, func(base segment) bool { return base.span.Contains(tenant, request.Key) }); index >= 0 {
		span = span.Intersect(s.base.segments[index].span)
		request.Evidence, request.EndKey = s.base.segments[index].getEvidence(), getUserEnd(span)
	}
	response := send(request)
	switch {
	case response.Code != wire.Code_CODE_OK:
		return response
	case response.Evidence == nil:
		return wire.ErrorResponse(wire.ErrNoEvidence)
	case len(response.ResumeKey) > 0:
		span.End = keyspace.MakeKey(tenant, response.ResumeKey)
	case !bytes.Equal(span.End, requested.End):
		response.ResumeKey = span.End.UserKey()
	}
	// An earlier attempt of this page may have read from the same key, or in a predecessor of the tenant.
	earlier := keyspace.Span{Start: keyspace.TenantSpan(tenant).Start, End: span.Start}
	s.scanned = s.scanned.selectSpan(earlier).add(makeSegment(span, response.Evidence))
	return response
}

// getUserEnd returns the end_key of a span within one tenant.
func getUserEnd(span keyspace.Span) []byte {
	if len(span.End) == 0 || span.End.Tenant() != span.Start.Tenant() {
		return nil
	}
	return span.End.UserKey()
}

// encodeCursor follows the last page.
func (s *cursorScan) encodeCursor(tenant keyspace.TenantID) string {
	if s == nil {
		return ""
	}
	return cursor{query: s.query, tenant: tenant, segments: s.scanned}.encode()
}
