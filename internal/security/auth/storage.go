package auth

// A node keeps its revocations on disk: the sequence number of the last one that it has applied, and the IDs of the revoked
// tokens. After a restart it refuses those tokens, so an outdated copy of the log cannot undo a revocation.
// Without the IDs, it accepts no token until it has the log up to that entry.

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// refreshSaveTimeout keeps a stalled disk from delaying the next read of the log.
const refreshSaveTimeout = minRefreshInterval

// Storage holds the revocations: the methods of datadir.RevocationFile. revokedIDs is a bit set, and nil if only sequence is stored.
type Storage interface {
	LoadRevocations() (sequence uint64, revokedIDs *big.Int, err error)
	SaveRevocations(sequence uint64, revokedIDs *big.Int) error
	// SaveCompleteAt stores a time up to which the saved revocations are complete. LoadCompleteAt returns it, or the zero time.
	SaveCompleteAt(wallTime time.Time) error
	LoadCompleteAt() time.Time
}

// savedRevocation keeps the table's revocations in Storage.
type savedRevocation struct {
	table   *table
	storage Storage
	// sequence is the number in storage, or math.MaxUint64 if that was unreadable.
	sequence atomic.Uint64
	// revokedIDs is the immutable bit set in storage, or nil.
	revokedIDs atomic.Pointer[big.Int]
	// hasLeaderLog is set permanently once the table holds the whole log of the catalog's leader, which overrides storage.
	hasLeaderLog atomic.Bool
	saves        singleflight.Group
}

func (r *savedRevocation) load(logger *slog.Logger) {
	sequence, revokedIDs, err := r.storage.LoadRevocations()
	if err != nil {
		logger.Warn("cannot read the last revocation; accepting no token until the catalog's leader answers", "error", err)
		sequence, revokedIDs = math.MaxUint64, nil
	}
	r.sequence.Store(sequence)
	r.revokedIDs.Store(revokedIDs)
}

// canEnforceRevocations reports whether the table and revokedIDs together identify every token that the node has refused as revoked.
func (r *savedRevocation) canEnforceRevocations() bool {
	return r.revokedIDs.Load() != nil || r.table.countEntries() >= r.sequence.Load()
}

// isRevokedInStorage reports whether storage has revoked the token with id, which the table may not show yet.
func (r *savedRevocation) isRevokedInStorage(id uint64) bool {
	revokedIDs := r.revokedIDs.Load()
	return !r.hasLeaderLog.Load() && revokedIDs != nil && revokedIDs.Bit(int(id)) == 1
}

// encodeSuspendedIDs returns TokenSyncResponse.suspended_ids. A restart keeps the revoked IDs, but not their entries.
func (r *savedRevocation) encodeSuspendedIDs() []byte {
	ids := new(big.Int).Set(loadBitSet(&r.table.suspendedIDs))
	if !r.hasLeaderLog.Load() {
		ids.Or(ids, loadBitSet(&r.revokedIDs))
	}
	_, loggedIDs := r.table.copyRevocations()
	return ids.AndNot(ids, loggedIDs).Bytes()
}

// adoptSuspendedIDs suspends the tokens of a neighbor's encodeSuspendedIDs, except those that this node has saved as revoked.
func (r *savedRevocation) adoptSuspendedIDs(encoded []byte) {
	if ids := new(big.Int).SetBytes(encoded); ids.AndNot(ids, loadBitSet(&r.revokedIDs)).Sign() != 0 {
		r.table.suspendTokens(ids)
	}
}

// isUnsaved reports whether storage must change. Only the log of the catalog's leader lowers the saved number.
func (r *savedRevocation) isUnsaved() bool {
	hasLeaderLog, saved := r.hasLeaderLog.Load(), r.sequence.Load()
	sequence := r.table.lastRevocation.Load()
	if sequence == saved {
		return saved != 0 && r.revokedIDs.Load() == nil
	}
	return sequence > saved || hasLeaderLog
}

// save stores the table's revocations, and returns only errors of the disk. After timeout, or once ctx
// is done, the write continues in the background.
func (r *savedRevocation) save(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for r.isUnsaved() {
		select {
		case result := <-r.saves.DoChan("", func() (any, error) { return nil, r.writeRevocations() }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// writeRevocations is not called concurrently.
func (r *savedRevocation) writeRevocations() error {
	if r.isUnsaved() {
		sequence, revokedIDs := r.table.copyRevocations()
		if err := r.storage.SaveRevocations(sequence, revokedIDs); err != nil {
			return fmt.Errorf("save the last revocation of a token: %w", err)
		}
		r.revokedIDs.Store(revokedIDs)
		r.sequence.Store(sequence)
	}
	return nil
}
