package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// tokenHash needs no salt and no stretching, because a secret is random.
type tokenHash [sha256.Size]byte

// The tokens are a log in the catalog, so a reader fetches only what it has not seen.
const (
	// logEnd is the first key after the log.
	logEnd           = "access-token0"
	logFormatVersion = 1
	// expiringFormatVersion is that of a creation with a TTL.
	expiringFormatVersion = 2
)

func makeLogKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.TokenLogPrefix), sequence)
}

// parseLogKey returns 0 unless key is a result of makeLogKey.
func parseLogKey(key []byte) (sequence uint64) {
	if suffix, hasPrefix := bytes.CutPrefix(key, []byte(keyspace.TokenLogPrefix)); hasPrefix && len(suffix) == 8 {
		return binary.BigEndian.Uint64(suffix)
	}
	return 0
}

// logEntry is an entry as the catalog stores it. Only the tokens in use are kept decoded,
// because the log also holds revoked tokens and those of deleted tenants.
type logEntry struct {
	sequence  uint64
	value     []byte
	timestamp uint64
	// expiry is Token.GetExpiry of a creation.
	expiry hlc.Timestamp
	// revocationSequence is 0 for an active token, and otherwise at or above the sequence number of its revocation. A revocation has its own.
	revocationSequence uint64
	// principal is nil until the token is looked up. It then has the same revocationSequence.
	principal *Principal
}

// decodeCreation returns nil for a revocation.
func (e *logEntry) decodeCreation() *wire.TokenCreation {
	decoded := &wire.TokenLogEntry{}
	_ = decoded.UnmarshalVT(e.value) // appendItem has decoded it before.
	if !isCreation(decoded) {
		return nil
	}
	decoded.Creation.Token.Id, decoded.Creation.Token.CreatedAt = e.sequence, e.timestamp
	if decoded.Creation.HasCheckedId {
		decoded.Creation.Token.Id = makeCheckedID(e.sequence, decoded.Creation.Hash)
	}
	return decoded.Creation
}

func isCreation(entry *wire.TokenLogEntry) bool {
	return entry.Creation.GetToken() != nil && len(entry.Creation.Hash) == len(tokenHash{})
}

func decodeEntry(sequence uint64, value []byte) (*wire.TokenLogEntry, error) {
	decoded := &wire.TokenLogEntry{}
	switch err := decoded.UnmarshalVT(value); {
	case err != nil:
		return nil, fmt.Errorf("decode entry %d of the token log: %w", sequence, err)
	case decoded.FormatVersion < logFormatVersion || decoded.FormatVersion > expiringFormatVersion:
		return nil, fmt.Errorf("entry %d of the token log has format version %d; this binary supports versions %d to %d",
			sequence, decoded.FormatVersion, logFormatVersion, expiringFormatVersion)
	case !isCreation(decoded) && (decoded.RevokedId == 0 || decoded.RevokedId >= sequence):
		return nil, fmt.Errorf("entry %d of the token log neither creates nor revokes a token", sequence)
	}
	return decoded, nil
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
	// versionGate is nil if the table is never compacted.
	versionGate clusterversion.Gate
	// readClock is Config.ReadClock.
	readClock func() hlc.Reading
	// entries is kept for peers, in sequence order. It ends with the last applied entry: see compaction.go.
	entries []logEntry
	// revokedEntryCount counts the entries with a revocationSequence.
	revokedEntryCount int
	// checkpointSequence is that of the newest checkpoint whose revocations the table has: see checkpoint.go.
	checkpointSequence uint64
	// Of the creations up to fingerprintSequence, fingerprints has those that the catalog never deletes,
	// and recentFingerprints has the others above checkpointSequence.
	fingerprints        []uint64
	recentFingerprints  []recentFingerprint
	fingerprintSequence uint64
	// isLoaded is set permanently once the table holds the whole log of the catalog's leader, or that of another
	// replica or a peer if the saved revocations can be enforced with it. Until then no token is accepted.
	isLoaded atomic.Bool
	// refusalCause, unless it is nil, suspends every token. It is a predicate whose subject is the node.
	refusalCause atomic.Pointer[string]
	age          tableAge
	// suspendedIDs is nil, or an immutable bit set of the tokens that neighbors have reported as revoked without sending that entry.
	suspendedIDs atomic.Pointer[big.Int]
	// revokedIDs has a bit for each revoked token.
	revokedIDs big.Int
	// lastRevocation is the sequence number of the last entry that revokes a token, or 0. After a gap, entries may not reach it yet.
	lastRevocation atomic.Uint64
	// idsByHash has each creation in entries.
	idsByHash map[tokenHash]uint64
	// activeIDs has the tokens that are not revoked, in ascending order. It has no empty slice.
	activeIDs map[tokenOwner][]uint64
	// revokedWriters has each revoked token with pending writes.
	revokedWriters []*Principal
}

func newTable() *table {
	return &table{idsByHash: map[tokenHash]uint64{}, activeIDs: map[tokenOwner][]uint64{}}
}

func (t *table) findByHash(hash tokenHash) (principal *Principal) {
	t.mutex.RLock()
	id, isKnown := t.idsByHash[hash]
	if isKnown {
		principal = t.findEntry(id).principal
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
	entry := t.findEntry(id)
	if entry == nil {
		return nil
	}
	if creation := entry.decodeCreation(); creation != nil && entry.principal == nil {
		entry.principal = t.newPrincipal(creation.Token, entry.revocationSequence)
	}
	return entry.principal
}

func (t *table) newPrincipal(token *wire.Token, revocationSequence uint64) *Principal {
	principal := &Principal{token: token, table: t}
	principal.revocationSequence.Store(revocationSequence)
	return principal
}

// listEntriesAfter returns a suffix of t.entries. It requires t.mutex.
func (t *table) listEntriesAfter(sequence uint64) []logEntry {
	return t.entries[sort.Search(len(t.entries), func(index int) bool { return t.entries[index].sequence > sequence }):]
}

// findEntry returns nil if the table lacks that entry. It requires t.mutex.
func (t *table) findEntry(sequence uint64) *logEntry {
	if entries := t.listEntriesAfter(sequence - 1); len(entries) > 0 && entries[0].sequence == sequence {
		return &entries[0]
	}
	return nil
}

// getLastSequence requires t.mutex.
func (t *table) getLastSequence() uint64 {
	if len(t.entries) == 0 {
		return 0
	}
	return t.entries[len(t.entries)-1].sequence
}

// countEntries returns the length of the applied log, with its removed entries.
func (t *table) countEntries() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.getLastSequence()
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
	return len(t.activeIDs[owner])
}

// listActive returns at most limit tokens that are neither revoked nor expired, and have an ID above afterID.
func (t *table) listActive(afterID uint64, limit int) (tokens []*wire.Token) {
	now := t.readTime()
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, entry := range t.listEntriesAfter(getSequence(afterID)) {
		if len(tokens) == limit {
			break
		}
		if entry.revocationSequence == 0 && !hasExpired(entry.expiry, now) {
			tokens = append(tokens, entry.decodeCreation().Token)
		}
	}
	return tokens
}

// errMissingEntry marks an entry that cannot be applied before an earlier one.
var errMissingEntry = errors.New("the token log lacks entry")

// applyItems applies consecutive entries.
func (t *table) applyItems(items []*wire.Item) error { return t.applyPage(items, nil) }

func (t *table) applyItem(item *wire.Item) error { return t.applyItems([]*wire.Item{item}) }

// appendItem takes at most the fingerprint of an entry that is already applied. It skips no entry,
// which might be a revocation, unless maySkip says that revokedIDs has the effect of the missing ones.
func (t *table) appendItem(item *wire.Item, maySkip bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sequence, lastSequence := parseLogKey(item.Key), t.getLastSequence()
	needsFingerprint := sequence == t.fingerprintSequence+1
	switch {
	case sequence == 0 || (sequence > lastSequence+1 && !maySkip):
		return fmt.Errorf("%w %d", errMissingEntry, lastSequence+1)
	case sequence <= lastSequence && !needsFingerprint:
		return nil
	}
	decoded, err := decodeEntry(sequence, item.Value)
	if err != nil {
		return err
	}
	if sequence > lastSequence {
		entry := logEntry{sequence: sequence, value: slices.Clone(item.Value), timestamp: item.Timestamp} // The original may alias a large buffer.
		t.addEntry(entry, decoded)
	}
	if needsFingerprint {
		if t.fingerprintSequence++; isCreation(decoded) {
			t.addFingerprint(sequence, decoded.Creation)
		}
	}
	return nil
}

// addEntry requires t.mutex.
func (t *table) addEntry(entry logEntry, decoded *wire.TokenLogEntry) {
	if isCreation(decoded) {
		t.idsByHash[tokenHash(decoded.Creation.Hash)] = entry.sequence
		token, owner := decoded.Creation.Token, getOwner(decoded.Creation.Token)
		token.CreatedAt = entry.timestamp
		entry.expiry, t.activeIDs[owner] = token.GetExpiry(), append(t.activeIDs[owner], entry.sequence)
		if t.revokedIDs.Bit(int(entry.sequence)) == 1 {
			t.revokeEntry(&entry, t.lastRevocation.Load())
		}
		t.entries = append(t.entries, entry)
		return
	}
	// The table lacks the creation if it has read that part of the log from a source with a later checkpoint.
	if revoked := t.findEntry(decoded.RevokedId); revoked != nil {
		t.revokeEntry(revoked, entry.sequence)
	}
	t.revokedIDs.SetBit(&t.revokedIDs, int(decoded.RevokedId), 1)
	raiseSequence(&t.lastRevocation, entry.sequence)
	entry.revocationSequence = entry.sequence
	t.entries = append(t.entries, entry)
	t.revokedEntryCount++
}

// revokeEntry ignores all but the creation of an active token. It requires t.mutex.
func (t *table) revokeEntry(entry *logEntry, revocationSequence uint64) {
	if entry.revocationSequence != 0 {
		return
	}
	entry.revocationSequence = revocationSequence
	if entry.principal != nil {
		entry.principal.revocationSequence.Store(revocationSequence)
		t.revokedWriters = slices.DeleteFunc(append(t.revokedWriters, entry.principal), func(p *Principal) bool { return p.writes.isEmpty() })
	}
	t.revokedEntryCount++
	owner := getOwner(entry.decodeCreation().Token)
	if t.activeIDs[owner] = slices.DeleteFunc(t.activeIDs[owner], func(id uint64) bool { return id == entry.sequence }); len(t.activeIDs[owner]) == 0 {
		delete(t.activeIDs, owner)
	}
}
