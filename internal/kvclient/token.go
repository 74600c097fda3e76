package kvclient

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A page token is the unpadded URL-safe base64 of
//
//	version (1 byte) | timestamp (8) | tenant ID (8) | position | checksum (8)
//
// The checksum also covers the query, so it detects a token of another query as well as damage.
// It is no signature: a forged token selects only what the caller could have requested anyway.
const (
	tokenVersion       = 1
	tokenHeaderBytes   = 1 + 8 + 8
	tokenChecksumBytes = 8
	// MaxTokenLength admits a cursor, or the page token of its scan, for about 15,000 shards.
	MaxTokenLength = 1 << 20
)

var tokenEncoding = base64.RawURLEncoding.Strict()

type pageToken struct {
	timestamp hlc.Timestamp
	tenant    keyspace.TenantID
	// position is the next user key of a scan, the next timestamp of a history, or the next name of a usage list, whose tenant is 0.
	position []byte
}

// queryDigest identifies the parameters that all pages of one query share.
type queryDigest uint64

func digestQuery(kind, tenantName string, parameters ...[]byte) queryDigest {
	data := []byte(kind + "/" + tenantName + "/")
	for _, parameter := range parameters {
		data = append(binary.AppendUvarint(data, uint64(len(parameter))), parameter...)
	}
	return queryDigest(xxhash.Sum64(data))
}

func (q queryDigest) computeChecksum(payload []byte) uint64 {
	digest := xxhash.NewWithSeed(uint64(q))
	_, _ = digest.Write(payload) // Write never fails.
	return digest.Sum64()
}

func (p pageToken) encode(query queryDigest) string {
	data := binary.BigEndian.AppendUint64([]byte{tokenVersion}, uint64(p.timestamp))
	data = append(binary.BigEndian.AppendUint64(data, uint64(p.tenant)), p.position...)
	return tokenEncoding.EncodeToString(binary.BigEndian.AppendUint64(data, query.computeChecksum(data)))
}

var errTokenMismatch = wire.InvalidArgumentf("page_token is damaged or belongs to a query with other parameters")

func decodePageToken(text string, query queryDigest) (pageToken, error) {
	if len(text) > MaxTokenLength {
		return pageToken{}, wire.InvalidArgumentf("page_token has %d bytes; the limit is %d", len(text), MaxTokenLength)
	}
	data, err := tokenEncoding.DecodeString(text)
	if err != nil || len(data) < tokenHeaderBytes+tokenChecksumBytes {
		return pageToken{}, errTokenMismatch
	}
	if data[0] != tokenVersion {
		return pageToken{}, wire.InvalidArgumentf("page_token has format version %d, expected %d", data[0], tokenVersion)
	}
	payload, checksum := data[:len(data)-tokenChecksumBytes], data[len(data)-tokenChecksumBytes:]
	token := pageToken{
		timestamp: hlc.Timestamp(binary.BigEndian.Uint64(payload[1:])),
		tenant:    keyspace.TenantID(binary.BigEndian.Uint64(payload[9:])),
		position:  payload[tokenHeaderBytes:],
	}
	if binary.BigEndian.Uint64(checksum) != query.computeChecksum(payload) {
		return pageToken{}, errTokenMismatch
	}
	return token, nil
}

// PeekPageTokenTenant returns the tenant that a page token claims to continue, or 0. The query that takes the token verifies it.
func PeekPageTokenTenant(text string) keyspace.TenantID {
	data, err := tokenEncoding.DecodeString(text)
	if err != nil || len(data) < tokenHeaderBytes {
		return 0
	}
	return keyspace.TenantID(binary.BigEndian.Uint64(data[9:]))
}

func decodePageTokenAt(text string, query queryDigest, at OptionalTimestamp) (pageToken, error) {
	token, err := decodePageToken(text, query)
	if err == nil && at.IsSet && at.Value != token.timestamp {
		err = wire.InvalidArgumentf("at is %d, but page_token continues a read at %d", at.Value, token.timestamp)
	}
	return token, err
}

// resumeQuery decodes a token and returns a handle that is pinned to the token's tenant.
// The name is still resolved by N3, so a token cannot reach a tenant of another name.
func (t *Tenant) resumeQuery(text string, query queryDigest, at OptionalTimestamp) (*Tenant, pageToken, error) {
	token, err := decodePageTokenAt(text, query, at)
	switch {
	case err != nil:
		return nil, token, err
	case token.tenant == keyspace.CatalogTenant:
		return nil, token, errTokenMismatch
	case !t.matchesPin(token.tenant):
		return nil, token, wire.InvalidArgumentf("the tenant ID is %d, but page_token continues a read of tenant ID %d", t.pinnedID, token.tenant)
	}
	pinned := *t
	pinned.pinnedID = token.tenant
	return &pinned, token, nil
}
