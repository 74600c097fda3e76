package auth

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The tokens are an append-only log in the catalog, so a reader fetches only what it has not seen.
const (
	// logEnd is the first key after the log.
	logEnd           = "access-token0"
	logFormatVersion = 1
)

func makeLogKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.TokenLogPrefix), sequence)
}

// logEntry is an entry as the catalog stores it. Only the tokens in use are kept decoded,
// because the log also holds every revoked token and those of deleted tenants.
type logEntry struct {
	value     []byte
	timestamp uint64
	// revocationSequence is the sequence number of the entry that revoked this entry's token, or 0.
	revocationSequence uint64
	// principal is nil until the token is looked up. It then has the same revocationSequence.
	principal *Principal
}

// tokenOwner is what a limit applies to: a tenant ID, or the role of a token without a tenant.
type tokenOwner struct {
	tenantID uint64
	role     wire.TokenRole
}

func getOwner(token *wire.Token) tokenOwner {
	if token.Tenant != nil {
		return tokenOwner{tenantID: token.Tenant.Id}
	}
	return tokenOwner{role: token.Role}
}

// table is the result of a prefix of the log. It is safe for concurrent use.
type table struct {
	mutex sync.RWMutex
	// entries is kept for peers. The entry at index i has the sequence number i+1.
	entries []logEntry
	// isLoaded is set permanently once the table holds the whole log of the catalog's leader, or that of another
	// replica or a peer if the saved revocations can be enforced with it. Until then no token is accepted.
	isLoaded atomic.Bool
	// isIsolated suspends every token while no revocation can reach the node.
	isIsolated atomic.Bool
	// suspendedIDs is nil, or an immutable bit set of the tokens that neighbors have reported as revoked without sending that entry.
	suspendedIDs atomic.Pointer[big.Int]
	// revokedIDs has a bit for each revoked token.
	revokedIDs big.Int
	// lastRevocation is the sequence number of the last entry that revokes a token, or 0.
	lastRevocation atomic.Uint64
	// idsByHash keeps revoked tokens, so that a delayed creation cannot restore one.
	idsByHash map[tokenHash]uint64
	// activeCounts excludes revoked tokens.
	activeCounts map[tokenOwner]int
}

func newTable() *table {
	return &table{idsByHash: map[tokenHash]uint64{}, activeCounts: map[tokenOwner]int{}}
}

func (t *table) findByHash(hash tokenHash) (principal *Principal) {
	t.mutex.RLock()
	id, isKnown := t.idsByHash[hash]
	if isKnown {
		principal = t.entries[id-1].principal
	}
	t.mutex.RUnlock()
	if isKnown && principal == nil {
		return t.findByID(id)
	}
	return principal
}

func (t *table) findByID(id uint64) *Principal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	token := t.decodeToken(id)
	if token == nil {
		return nil
	}
	entry := &t.entries[id-1]
	if entry.principal == nil {
		entry.principal = &Principal{token: token, isNodeIsolated: &t.isIsolated, suspendedIDs: &t.suspendedIDs}
		entry.principal.revocationSequence.Store(entry.revocationSequence)
	}
	return entry.principal
}

// decodeToken returns nil unless id is the sequence number of a creation. It requires t.mutex.
func (t *table) decodeToken(id uint64) *wire.Token {
	if id == 0 || id > uint64(len(t.entries)) {
		return nil
	}
	decoded := &wire.TokenLogEntry{}
	_ = decoded.UnmarshalVT(t.entries[id-1].value) // applyItem has decoded it before.
	token := decoded.Creation.GetToken()
	if token != nil {
		token.Id, token.CreatedAt = id, t.entries[id-1].timestamp
	}
	return token
}

func (t *table) countEntries() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return uint64(len(t.entries))
}

// copyRevocations returns lastRevocation, and the tokens that were revoked up to that entry.
func (t *table) copyRevocations() (sequence uint64, revokedIDs *big.Int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.lastRevocation.Load(), new(big.Int).Set(&t.revokedIDs)
}

// suspendTokens adds the bit set ids to suspendedIDs.
func (t *table) suspendTokens(ids *big.Int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspendedIDs.Store(new(big.Int).Or(ids, loadBitSet(&t.suspendedIDs)))
}

// loadBitSet returns the empty set for nil.
func loadBitSet(pointer *atomic.Pointer[big.Int]) *big.Int {
	return cmp.Or(pointer.Load(), new(big.Int))
}

func (t *table) countActive(owner tokenOwner) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.activeCounts[owner]
}

// listItems returns at most limit entries that follow sequence number after.
func (t *table) listItems(after uint64, limit int) (items []*wire.Item) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for index := after; index < uint64(len(t.entries)) && len(items) < limit; index++ {
		items = append(items, &wire.Item{Key: makeLogKey(index + 1), Value: t.entries[index].value, Timestamp: t.entries[index].timestamp})
	}
	return items
}

// listActive returns at most limit tokens that are not revoked and have an ID above afterID.
func (t *table) listActive(afterID uint64, limit int) (tokens []*wire.Token) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for index := afterID; index < uint64(len(t.entries)) && len(tokens) < limit; index++ {
		if token := t.decodeToken(index + 1); token != nil && t.entries[index].revocationSequence == 0 {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// errMissingEntry marks an entry that cannot be applied before an earlier one.
var errMissingEntry = errors.New("the token log lacks entry")

func (t *table) applyItems(items []*wire.Item) error {
	for _, item := range items {
		if err := t.applyItem(item); err != nil {
			return err
		}
	}
	return nil
}

// applyItem ignores an entry that is already applied. It never skips one, which might be a revocation.
func (t *table) applyItem(item *wire.Item) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sequence := uint64(len(t.entries)) + 1
	switch order := slices.Compare(item.Key, makeLogKey(sequence)); {
	case order < 0:
		return nil
	case order > 0:
		return fmt.Errorf("%w %d", errMissingEntry, sequence)
	}
	entry := &wire.TokenLogEntry{}
	if err := entry.UnmarshalVT(item.Value); err != nil {
		return fmt.Errorf("decode entry %d of the token log: %w", sequence, err)
	}
	switch creation, revoked := entry.Creation, t.decodeToken(entry.RevokedId); {
	case entry.FormatVersion != logFormatVersion:
		return fmt.Errorf("entry %d of the token log has format version %d; this binary supports version %d",
			sequence, entry.FormatVersion, logFormatVersion)
	case creation.GetToken() != nil && len(creation.Hash) == len(tokenHash{}):
		t.idsByHash[tokenHash(creation.Hash)] = sequence
		t.activeCounts[getOwner(creation.Token)]++
	case revoked != nil:
		stored := &t.entries[revoked.Id-1]
		stored.revocationSequence = sequence
		if stored.principal != nil {
			stored.principal.revocationSequence.Store(sequence)
		}
		t.lastRevocation.Store(sequence)
		t.revokedIDs.SetBit(&t.revokedIDs, int(revoked.Id), 1)
		t.activeCounts[getOwner(revoked)]--
	default:
		return fmt.Errorf("entry %d of the token log neither creates nor revokes a token", sequence)
	}
	t.entries = append(t.entries, logEntry{value: slices.Clone(item.Value), timestamp: item.Timestamp}) // The original may alias a large buffer.
	return nil
}
