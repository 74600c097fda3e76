package auth

// A table removes both entries of a token some time after its revocation, without waiting for the catalog's checkpoint.
// Two things remain of a removed token:
//
//   - Its bit in revokedIDs. A peer gets that bit set with every page that has a gap, and so misses no revocation.
//   - The fingerprint of its hash, for as long as a delayed repeat of its creation could otherwise restore it. A node that has
//     passed a peer's gap reads the missing fingerprints from the catalog before it creates a token.

import (
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// recentEntryCount is the length of the log's suffix whose revoked tokens stay, so that they are refused without a read of the catalog.
const recentEntryCount = 256

// compactEntries removes the tokens that were revoked before the recent entries, once they justify a pass over the table.
func (t *table) compactEntries() {
	// A peer of an earlier version stops at a gap.
	if t.versionGate == nil || !t.versionGate.IsActive(clusterversion.Fenced) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.revokedEntryCount < 3*recentEntryCount+len(t.entries)/8 {
		return
	}
	lastRemovedSequence := t.getLastSequence() - recentEntryCount
	t.entries = slices.DeleteFunc(t.entries, func(entry logEntry) bool {
		if entry.revocationSequence == 0 || entry.revocationSequence > lastRemovedSequence {
			return false
		}
		if creation := entry.decodeCreation(); creation != nil {
			delete(t.idsByHash, tokenHash(creation.Hash))
		}
		t.revokedEntryCount--
		return true
	})
}

// listPage returns at most limit entries that follow sequence number after. gaps is nil if the entries need none.
func (t *table) listPage(after uint64, limit int) (items []*wire.Item, gaps *wire.TokenLogGaps) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	entries := t.listEntriesAfter(after)
	entries = entries[:min(len(entries), limit)]
	for _, entry := range entries {
		items = append(items, &wire.Item{Key: makeLogKey(entry.sequence), Value: entry.value, Timestamp: entry.timestamp})
	}
	hasGap := len(entries) > 0 && entries[len(entries)-1].sequence > after+uint64(len(entries))
	if lastRevocation := t.lastRevocation.Load(); hasGap || lastRevocation > t.getLastSequence() {
		gaps = &wire.TokenLogGaps{AfterSequence: after, RevokedIds: t.revokedIDs.Bytes(), LastRevocation: lastRevocation}
	}
	return items, gaps
}

// applyPage applies the result of a peer's listPage.
func (t *table) applyPage(items []*wire.Item, gaps *wire.TokenLogGaps) error {
	defer t.compactEntries()
	maySkip := gaps != nil && gaps.AfterSequence <= t.countEntries()
	if maySkip {
		t.mergeRevocations(new(big.Int).SetBytes(gaps.RevokedIds), gaps.LastRevocation)
	}
	for _, item := range items {
		if err := t.appendItem(item, maySkip); err != nil {
			return err
		}
	}
	return nil
}

// mergeRevocations revokes the bit set ids, which has every revocation up to lastRevocation. It modifies ids.
func (t *table) mergeRevocations(ids *big.Int, lastRevocation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ids.AndNot(ids, &t.revokedIDs).Sign() == 0 {
		return
	}
	for index := range t.entries {
		if entry := &t.entries[index]; ids.Bit(int(entry.sequence)) == 1 {
			t.revokeEntry(entry, lastRevocation)
		}
	}
	t.revokedIDs.Or(&t.revokedIDs, ids)
	raiseSequence(&t.lastRevocation, lastRevocation)
}

func (t *table) isRevoked(id uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return id <= t.getLastSequence() && t.revokedIDs.Bit(int(id)) == 1
}

// makeFingerprint keeps 64 bits. A collision only refuses the creation of a token.
func makeFingerprint(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) }

type recentFingerprint struct{ sequence, fingerprint uint64 }

// addFingerprint requires t.mutex.
func (t *table) addFingerprint(sequence uint64, creation *wire.TokenCreation) {
	if fingerprint := makeFingerprint(creation.Hash); creation.AfterSequence == nil {
		t.fingerprints = append(t.fingerprints, fingerprint)
	} else if sequence > t.checkpointSequence {
		t.recentFingerprints = append(t.recentFingerprints, recentFingerprint{sequence, fingerprint})
	}
}

// getFingerprintSequence returns the sequence number up to which hasFingerprint covers the log.
func (t *table) getFingerprintSequence() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.fingerprintSequence
}

func (t *table) hasFingerprint(hash []byte) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	fingerprint := makeFingerprint(hash)
	return slices.Contains(t.fingerprints, fingerprint) ||
		slices.ContainsFunc(t.recentFingerprints, func(recent recentFingerprint) bool { return recent.fingerprint == fingerprint })
}
