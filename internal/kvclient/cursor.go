package kvclient

import (
	"encoding/binary"
	"strings"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A cursor names the state of a key range that a consumer has. A timestamp alone cannot, because after a
// rollback the same timestamp shows other data. It is encoded as a page token whose position is
//
//	evidence kind (1 byte) | evidence
//
// The only kind is the range's checksum at the timestamp. Callers never parse a cursor, so another kind needs no change of the API.
const (
	checksumEvidence = 1
	checksumBytes    = 8
)

type cursor struct {
	timestamp hlc.Timestamp
	tenant    keyspace.TenantID
	checksum  uint64
}

func digestCursor(tenantName string, keys keyRange) queryDigest {
	return digestQuery("cursor", tenantName, keys.start, keys.end)
}

func (c cursor) encode(query queryDigest) string {
	return pageToken{timestamp: c.timestamp, tenant: c.tenant, position: binary.BigEndian.AppendUint64([]byte{checksumEvidence}, c.checksum)}.encode(query)
}

// decodeCursor accepts white space and a byte order mark around text, which is usually kept in a file.
func decodeCursor(text string, query queryDigest) (cursor, error) {
	token, err := decodePageToken(strings.Trim(text, " \t\r\n\uFEFF"), query)
	switch {
	case err != nil || token.timestamp == 0 || len(token.position) == 0:
		return cursor{}, wire.InvalidArgumentf("cursor is damaged, or belongs to a scan of another tenant name, prefix, start or end")
	case token.position[0] != checksumEvidence || len(token.position) != 1+checksumBytes:
		return cursor{}, wire.InvalidArgumentf("cursor is from a later release: it has evidence of kind %d, expected %d", token.position[0], checksumEvidence)
	}
	return cursor{timestamp: token.timestamp, tenant: token.tenant, checksum: binary.BigEndian.Uint64(token.position[1:])}, nil
}

// cursorScan is one page's part in a scan that takes or returns a cursor. Its methods do nothing for nil, which is any other scan.
type cursorScan struct {
	digest queryDigest
	// base is zero unless the scan continues a cursor.
	base cursor
	// checksum and sinceChecksum are the sums of the pages so far. The page token carries them.
	checksum, sinceChecksum uint64
}

// newCursorScan returns nil unless query takes or returns a cursor.
func newCursorScan(tenantName string, query *ScanQuery, keys keyRange) (scan *cursorScan, err error) {
	switch {
	case query.Cursor == "" && !query.WithCursor:
		return nil, nil
	case query.IsReverse || query.UncheckedSince != 0:
		return nil, wire.InvalidArgumentf("cursor and with_cursor exclude reverse and unchecked_since")
	}
	scan = &cursorScan{digest: digestCursor(tenantName, keys)}
	if query.Cursor != "" {
		scan.base, err = decodeCursor(query.Cursor, scan.digest)
	}
	return scan, err
}

// digestPages distinguishes the scan's page tokens from those of a scan with another cursor, or none.
func (s *cursorScan) digestPages() queryDigest {
	if s == nil {
		return 0
	}
	return digestQuery("cursor-pages", s.base.encode(s.digest))
}

// encodePosition returns the position of the page token that continues at resumeKey.
func (s *cursorScan) encodePosition(resumeKey []byte) []byte {
	if s == nil {
		return resumeKey
	}
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.checksum), s.sinceChecksum), resumeKey...)
}

// decodePosition is the inverse of encodePosition, and restores the sums.
func (s *cursorScan) decodePosition(position []byte) (resumeKey []byte, err error) {
	switch {
	case s == nil:
		return position, nil
	case len(position) < 2*checksumBytes:
		return nil, errTokenMismatch
	}
	s.checksum, s.sinceChecksum = binary.BigEndian.Uint64(position), binary.BigEndian.Uint64(position[checksumBytes:])
	return position[2*checksumBytes:], nil
}

// checkTenant refuses a cursor of another tenant of the same name.
func (s *cursorScan) checkTenant(view readView) error {
	if s == nil || s.base.timestamp == 0 || (view.tenant == s.base.tenant && view.createdAt <= s.base.timestamp) {
		return nil
	}
	return wire.Errorf(wire.Code_CODE_HISTORY_CHANGED,
		"the tenant was re-created or restored after the cursor's timestamp %d; start again with a scan without cursor", s.base.timestamp)
}

// addPage adds the checksums of page. For the last page it verifies the base, and sets page.Cursor.
func (s *cursorScan) addPage(page *Page, tenant keyspace.TenantID, isLast bool) error {
	if s == nil {
		return nil
	}
	s.checksum, s.sinceChecksum = s.checksum+page.Checksum, s.sinceChecksum+page.SinceChecksum
	if !isLast {
		return nil
	}
	// safeguard: cursor-checksum
	if s.sinceChecksum != s.base.checksum {
		return wire.Errorf(wire.Code_CODE_HISTORY_CHANGED, "the keys at the cursor's timestamp %d differ from those that its scan read, "+
			"so the cluster was rolled back or replaced; discard this scan's pages, and start again with a scan without cursor", s.base.timestamp)
	}
	page.Cursor = cursor{timestamp: page.Timestamp, tenant: tenant, checksum: s.checksum}.encode(s.digest)
	return nil
}
