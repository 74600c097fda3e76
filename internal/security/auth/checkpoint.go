package auth

// The catalog deletes both entries of a revoked token, in the transaction that adds its ID to the checkpoint. Three rules keep it revoked:
//
//   - A reader passes a missing entry only after it has applied a checkpoint that covers it.
//   - An append requires an unchanged checkpoint, so a delayed one cannot fill the place of a deleted entry.
//   - A creation names the log's length before its first attempt, and is refused once the checkpoint has passed that.
//     One that names none is never deleted, because only its hash identifies a delayed repeat.

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	checkpointKey = "access-token-checkpoint"
	// checkpointInterval is the least age of a deleted entry, so the attempts of a creation may take that long.
	checkpointInterval = 10 * time.Minute
	// maxCheckpointStep bounds the entries that one transaction adds to the checkpoint.
	maxCheckpointStep = 400
)

// runCheckpoints returns when ctx is done. Every node runs it, and most find that another has done the work.
func (a *Authenticator) runCheckpoints(ctx context.Context) {
	for entryCount := uint64(0); sleep(ctx, checkpointInterval+rand.N(checkpointInterval), nil); entryCount = a.table.countEntries() {
		if !a.config.VersionGate.IsActive(clusterversion.Guarded) {
			continue
		}
		err := a.revokeUnusableTokens(ctx)
		// The last entries stay, since they show the log's length.
		if target := entryCount - min(entryCount, recentEntryCount); target > a.table.getCheckpointSequence() {
			err = cmp.Or(a.advanceCheckpoint(ctx, target), err)
		}
		if err != nil && wire.CodeOf(err) != wire.Code_CODE_CONDITION_FAILED && ctx.Err() == nil {
			a.config.Logger.Warn("cannot delete unusable tokens from the catalog; this will be retried", "error", err)
		}
	}
}

// advanceCheckpoint deletes the tokens that were revoked up to the entry target. It takes nothing from the table, which may be from before a rollback.
func (a *Authenticator) advanceCheckpoint(ctx context.Context, target uint64) error {
	for {
		checkpoint, version, err := a.readCheckpoint(ctx, a.scanLeader)
		if err != nil || checkpoint.Sequence >= target {
			return err
		}
		pages, err := a.scanLeader(ctx, makeLogKey(checkpoint.Sequence+1), makeLogKey(min(target, checkpoint.Sequence+maxCheckpointStep)+2))
		if err != nil || len(pages[0].Items) < 2 {
			return err
		}
		items := pages[0].Items
		steps, err := a.extendCheckpoint(ctx, checkpoint, items[:len(items)-1]) // An entry follows each deleted one.
		if err != nil {
			return err
		}
		update := makeCheckpointCheck(version)
		update.Operation, update.Value = wire.Operation_OPERATION_PUT, wire.Marshal(checkpoint)
		commitContext, cancel := context.WithTimeout(ctx, wire.DefaultTimeout)
		err = a.commitSteps(commitContext, append(steps, update)...).Err()
		cancel()
		if err != nil {
			return err
		}
	}
}

// extendCheckpoint adds the entries that follow checkpoint to it, and returns the deletes that it then permits.
func (a *Authenticator) extendCheckpoint(ctx context.Context, checkpoint *wire.TokenCheckpoint, items []*wire.Item) (steps []*wire.TransactionStep, err error) {
	revokedIDs := new(big.Int).SetBytes(checkpoint.RevokedIds)
	for _, item := range items {
		checkpoint.Sequence = parseLogKey(item.Key)
		entry, err := decodeEntry(checkpoint.Sequence, item.Value)
		if err != nil {
			return nil, err
		}
		if isCreation(entry) {
			continue
		}
		creation, err := a.readCreation(ctx, entry.RevokedId)
		if err != nil {
			return nil, err
		}
		if creation != nil && creation.AfterSequence != nil {
			steps = append(steps, &wire.TransactionStep{Operation: wire.Operation_OPERATION_DELETE, Key: makeLogKey(entry.RevokedId)})
		}
		steps = append(steps, &wire.TransactionStep{Operation: wire.Operation_OPERATION_DELETE, Key: item.Key})
		revokedIDs.SetBit(revokedIDs, int(entry.RevokedId), 1)
		checkpoint.LastRevocation = checkpoint.Sequence
	}
	checkpoint.RevokedIds = revokedIDs.Bytes()
	return steps, nil
}

// makeCheckpointCheck returns a step that requires a version from readCheckpoint.
func makeCheckpointCheck(version uint64) *wire.TransactionStep {
	step := &wire.TransactionStep{Operation: wire.Operation_OPERATION_GET, Key: []byte(checkpointKey), Condition: wire.Condition_CONDITION_ABSENT}
	if version != 0 {
		step.Condition, step.ExpectedTimestamp = wire.Condition_CONDITION_MATCH, version
	}
	return step
}

func (a *Authenticator) commitSteps(ctx context.Context, steps ...*wire.TransactionStep) *wire.Response {
	return a.config.Send(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_TRANSACTION, TenantId: uint64(keyspace.CatalogTenant), Key: steps[0].Key, Steps: steps,
	})
}

// readCheckpoint applies the checkpoint of each source of scan, and returns the last one. It is empty, with version 0, if none exists.
func (a *Authenticator) readCheckpoint(ctx context.Context, scan scanFunction) (checkpoint *wire.TokenCheckpoint, version uint64, err error) {
	pages, err := scan(ctx, []byte(checkpointKey), []byte(checkpointKey+"\x00"))
	if err != nil {
		return nil, 0, err
	}
	checkpoint = &wire.TokenCheckpoint{}
	for _, page := range pages {
		for _, item := range page.Items {
			checkpoint, version = &wire.TokenCheckpoint{}, item.Timestamp
			if err := checkpoint.UnmarshalVT(item.Value); err != nil {
				return nil, 0, fmt.Errorf("decode the checkpoint of the token log: %w", err)
			}
			a.table.applyCheckpoint(checkpoint)
		}
	}
	return checkpoint, version, nil
}

func (t *table) applyCheckpoint(checkpoint *wire.TokenCheckpoint) {
	// safeguard: token-checkpoint
	t.mergeRevocations(new(big.Int).SetBytes(checkpoint.RevokedIds), checkpoint.LastRevocation)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkpointSequence = max(t.checkpointSequence, checkpoint.Sequence)
	t.recentFingerprints = slices.DeleteFunc(t.recentFingerprints, func(recent recentFingerprint) bool { return recent.sequence <= t.checkpointSequence })
}

func (t *table) getCheckpointSequence() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.checkpointSequence
}

// skipDeletedEntries reports whether the checkpoint covers the entries (after, last], which the catalog lacks. They then need no fingerprints.
func (t *table) skipDeletedEntries(after, last uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isCovered := last <= t.checkpointSequence
	if isCovered && after <= t.fingerprintSequence {
		t.fingerprintSequence = max(t.fingerprintSequence, last)
	}
	return isCovered
}
