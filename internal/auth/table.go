package auth

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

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

// table is the result of a prefix of the log. It is safe for concurrent use.
type table struct {
	mutex sync.RWMutex
	// entryCount is the sequence number of the last applied entry.
	entryCount uint64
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

func (t *table) getCounts() (entryCount uint64, activeCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entryCount, t.activeCount
}

func (t *table) listActive() (tokens []*wire.Token) {
	t.mutex.RLock()
	for _, principal := range t.byID {
		if !principal.isRevoked.Load() {
			tokens = append(tokens, principal.token)
		}
	}
	t.mutex.RUnlock()
	slices.SortFunc(tokens, func(a, b *wire.Token) int { return cmp.Compare(a.Id, b.Id) })
	return tokens
}

// applyItem ignores an entry that is already applied. It never skips one, which might be a revocation.
func (t *table) applyItem(item *wire.Item) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sequence := t.entryCount + 1
	switch order := slices.Compare(item.Key, makeLogKey(sequence)); {
	case order < 0:
		return nil
	case order > 0:
		return fmt.Errorf("the token log lacks entry %d", sequence)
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
		revoked.isRevoked.Store(true)
		t.activeCount--
	default:
		return fmt.Errorf("entry %d of the token log neither creates nor revokes a token", sequence)
	}
	t.entryCount = sequence
	return nil
}
