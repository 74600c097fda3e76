package auth

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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

// logEntry is an entry as the catalog stores it.
type logEntry struct {
	value     []byte
	timestamp uint64
}

// table is the result of a prefix of the log. It is safe for concurrent use.
type table struct {
	mutex sync.RWMutex
	// entries is kept for peers. The entry at index i has the sequence number i+1.
	entries []logEntry
	// lastRevocation is the sequence number of the last entry that revokes a token, or 0.
	lastRevocation atomic.Uint64
	// Both maps keep revoked tokens, so that a delayed creation cannot restore one.
	byHash map[tokenHash]*Principal
	byID   map[uint64]*Principal
	// activeCount excludes revoked tokens.
	activeCount int
}

func newTable() *table {
	return &table{byHash: map[tokenHash]*Principal{}, byID: map[uint64]*Principal{}}
}

func (t *table) findByHash(hash tokenHash) *Principal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byHash[hash]
}

func (t *table) findByID(id uint64) *Principal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[id]
}

func (t *table) countEntries() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return uint64(len(t.entries))
}

func (t *table) countActive() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.activeCount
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

func (t *table) listActive() (tokens []*wire.Token) {
	t.mutex.RLock()
	for _, principal := range t.byID {
		if !principal.isRevoked() {
			tokens = append(tokens, principal.token)
		}
	}
	t.mutex.RUnlock()
	slices.SortFunc(tokens, func(a, b *wire.Token) int { return cmp.Compare(a.Id, b.Id) })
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
	switch creation, revoked := entry.Creation, t.byID[entry.RevokedId]; {
	case entry.FormatVersion != logFormatVersion:
		return fmt.Errorf("entry %d of the token log has format version %d; this binary supports version %d", sequence, entry.FormatVersion, logFormatVersion)
	case creation.GetToken() != nil && len(creation.Hash) == len(tokenHash{}):
		creation.Token.Id, creation.Token.CreatedAt = sequence, item.Timestamp
		created := &Principal{token: creation.Token}
		t.byHash[tokenHash(creation.Hash)], t.byID[sequence] = created, created
		t.activeCount++
	case revoked != nil:
		revoked.revocationSequence.Store(sequence)
		t.lastRevocation.Store(sequence)
		t.activeCount--
	default:
		return fmt.Errorf("entry %d of the token log neither creates nor revokes a token", sequence)
	}
	t.entries = append(t.entries, logEntry{value: slices.Clone(item.Value), timestamp: item.Timestamp}) // The original may alias a large buffer.
	return nil
}
