package auth

// A token expires its TTL after the timestamp of its log entry, which the catalog's leader has issued. Each node compares that
// with the cluster's time, and only while most nodes confirm its clock. journal/decisions/token-expiry.md has the alternatives.

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// readTime returns the cluster's time, or 0 while the node's clock is not verified.
func (t *table) readTime() hlc.Timestamp {
	if t.readClock != nil {
		// safeguard: token-verified-clock
		if reading := t.readClock(); !reading.IsUnverified {
			return reading.Timestamp()
		}
	}
	return 0
}

// hasExpired takes a result of Token.GetExpiry and one of readTime.
func hasExpired(expiry, now hlc.Timestamp) bool { return expiry != 0 && expiry <= now }

// checkExpiry reads no clock for a token that never expires.
func (p *Principal) checkExpiry() error {
	expiry := p.token.GetExpiry()
	if expiry == 0 {
		return nil
	}
	switch now := p.table.readTime(); {
	case hasExpired(expiry, now):
		return wire.Errorf(wire.Code_CODE_UNAUTHENTICATED, "token %d expired at %s", p.token.Id, expiry.Time().Format(time.RFC3339))
	case now == 0 && !p.isRevoked():
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
			"the cluster has not verified this node's clock, so the node cannot check whether token %d has expired; use another node", p.token.Id)
	}
	return nil
}

// findExpiredToken returns the lowest ID among the owner's tokens that have expired and are not revoked, or 0.
func (t *table) findExpiredToken(owner tokenOwner) (lowestID uint64) {
	now := t.readTime()
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, sequence := range t.activeIDs[owner] {
		if entry := t.findEntry(sequence); hasExpired(entry.expiry, now) {
			return entry.decodeCreation().Token.Id
		}
	}
	return 0
}

// revokeExpiredToken revokes at most one token of owner. It precedes each creation, so expired tokens never fill an owner's limit or the table.
func (a *Authenticator) revokeExpiredToken(ctx context.Context, owner tokenOwner) (isRevoked bool, err error) {
	id := a.table.findExpiredToken(owner)
	if id != 0 {
		_, err = a.revokeToken(ctx, id)
	}
	return id != 0, err
}
