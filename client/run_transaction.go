package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// The longest pause after a conflict doubles from minConflictBackoff to maxConflictBackoff.
const minConflictBackoff, maxConflictBackoff = time.Millisecond, 128 * time.Millisecond

// RunTransaction calls function, and commits its writes at one timestamp if nothing that it has read has changed.
// Otherwise it calls function again with a new [Transaction], so function must have no other effects.
// It gives up with [ErrConflict] shortly before the deadline of ctx, or after 5 seconds if there is none.
//
// If function returns an error, nothing is written. RunTransaction returns that error, or that of a [Floor], only if the reads are still current.
// After [ErrOutcomeUnknown] the writes may have been committed, once. To repeat such a call safely, let function
// put a key that names the operation, and do nothing if that key exists.
func (t *Tenant) RunTransaction(ctx context.Context, function func(*Transaction) error) (TransactionResult, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(wire.DefaultTimeout)
	}
	for attemptCount, backoff := 1, minConflictBackoff; ; attemptCount, backoff = attemptCount+1, min(2*backoff, maxConflictBackoff) {
		startedAt := time.Now()
		transaction := &Transaction{ctx: ctx, tenant: t, writes: map[string]AtomicItem{}, readKeys: map[string]bool{}}
		result, isOutdated, err := transaction.finish(function(transaction))
		if !isOutdated {
			return result, err
		}
		// An attempt that the deadline interrupts would have an unknown outcome.
		if time.Until(deadline) < maxConflictBackoff+backoff+time.Since(startedAt) {
			return result, fmt.Errorf("%w (after %d attempts)", err, attemptCount)
		}
		select {
		case <-time.After(rand.N(backoff)):
		case <-ctx.Done():
			return result, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

// finish commits t unless it has failed. isOutdated is set for a conflict of t itself.
func (t *Transaction) finish(functionError error) (result TransactionResult, isOutdated bool, err error) {
	failure := functionError
	if t.err != nil && !errors.Is(functionError, t.err) {
		failure = errors.Join(t.err, functionError)
	}
	if t.err != nil && !errors.Is(t.err, ErrConditionFailed) {
		return result, false, failure
	}
	if failure == nil {
		// A floor can fail in one shard before another has validated the reads that its amount came from.
		if result, failure = t.commit(t.listItems()); !errors.Is(failure, ErrConditionFailed) {
			return result, errors.Is(failure, ErrConflict), failure
		}
	}
	switch _, err := t.commit(nil); {
	case err == nil:
		return result, false, failure
	case errors.Is(err, ErrConflict):
		return result, true, err
	default:
		return result, false, wrapError(t.ctx, describeFailedValidation(failure, err))
	}
}

// commit sends the reads of t with items, unless there are neither.
func (t *Transaction) commit(items []AtomicItem) (result TransactionResult, err error) {
	request := TransactionRequest{ReadTimestamp: t.readTimestamp, ReadRanges: mergeRanges(t.readRanges), Items: items}
	for key := range t.readKeys {
		request.ReadKeys = append(request.ReadKeys, []byte(key))
	}
	if len(items)+len(request.ReadKeys)+len(request.ReadRanges) == 0 {
		return result, nil
	}
	if result, err = t.tenant.Transact(t.ctx, request); err != nil {
		return result, err
	}
	for key, value := range t.counters {
		result.setCounter(key, value)
	}
	return result, nil
}

// describeFailedValidation does not wrap failure, which outdated reads may have caused. A validation writes nothing, so its outcome is never unknown.
func describeFailedValidation(failure, err error) error {
	code := wire.CodeOf(err)
	if code == wire.Code_CODE_OUTCOME_UNKNOWN {
		code = wire.Code_CODE_UNAVAILABLE
	}
	return wire.Errorf(code, "the transaction failed (%v), and its reads could not be validated: %s", failure, wire.ErrorResponse(err).Message)
}
