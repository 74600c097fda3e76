package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/wire"
)

// Each error of this package matches one of these with [errors.Is]. Its text names the cause.
// The error of a call that was canceled before it had an answer also matches [context.Canceled].
// A timeout is reported by its cause, shortly before the context's deadline, and does not match [context.DeadlineExceeded].
var (
	// ErrInvalidArgument means that the call is malformed, or reuses the [IdempotencyKey] of another write.
	ErrInvalidArgument = newSentinel(wire.Code_CODE_INVALID_ARGUMENT, "invalid argument")
	// ErrFutureTimestamp means that the read or session timestamp is too far ahead of the cluster's time.
	ErrFutureTimestamp = newSentinel(wire.Code_CODE_FUTURE_TIMESTAMP, "timestamp is in the future")
	// ErrTooLarge means that a key, value or batch exceeds its limit.
	ErrTooLarge = newSentinel(wire.Code_CODE_TOO_LARGE, "size limit exceeded")
	// ErrUnauthenticated means that the credentials are missing or invalid.
	ErrUnauthenticated = newSentinel(wire.Code_CODE_UNAUTHENTICATED, "not authenticated")
	// ErrPermissionDenied means that the credentials do not allow the call.
	ErrPermissionDenied = newSentinel(wire.Code_CODE_PERMISSION_DENIED, "permission denied")
	// ErrKeyNotFound means that the key has no value at the read timestamp.
	ErrKeyNotFound = newSentinel(wire.Code_CODE_KEY_NOT_FOUND, "key not found")
	// ErrTenantNotFound means that the tenant does not exist at the call's timestamp.
	ErrTenantNotFound = newSentinel(wire.Code_CODE_TENANT_NOT_FOUND, "tenant not found")
	// ErrSnapshotNotFound means that the snapshot has expired, was deleted or never existed.
	ErrSnapshotNotFound = newSentinel(wire.Code_CODE_SNAPSHOT_NOT_FOUND, "snapshot not found")
	// ErrTenantExists means that another tenant has the name.
	ErrTenantExists = newSentinel(wire.Code_CODE_TENANT_EXISTS, "tenant exists")
	// ErrConflict means that a key or range that a transaction has read has changed. Read again, and repeat the transaction.
	ErrConflict = newSentinel(wire.Code_CODE_CONFLICT, "transaction conflict")
	// ErrConditionFailed means that the [IfMatch], [IfAbsent] or [Floor] condition did not hold.
	ErrConditionFailed = newSentinel(wire.Code_CODE_CONDITION_FAILED, "condition failed")
	// ErrBelowWatermark means that garbage collection has passed the read timestamp.
	ErrBelowWatermark = newSentinel(wire.Code_CODE_BELOW_WATERMARK, "timestamp is below the watermark")
	// ErrHistoryChanged means that a Cursor is from before a rollback, or from another tenant of that name. Start again without it.
	ErrHistoryChanged = newSentinel(wire.Code_CODE_HISTORY_CHANGED, "history has changed")
	// ErrLimitExceeded means that the call would exceed a limit on the number of snapshots or tokens, or puts a key
	// in a group that it would enlarge beyond [MaxGroupBytes], or in a tenant that has reached its StoredBytes in [Limits]. A retry fails until some are removed.
	ErrLimitExceeded = newSentinel(wire.Code_CODE_LIMIT_EXCEEDED, "limit exceeded")
	// ErrOverloaded means that the tenant is over a rate limit, or that the node stayed too busy during a wait of up to 2 s. Back off before you repeat the call.
	ErrOverloaded = newSentinel(wire.Code_CODE_OVERLOADED, "node is overloaded")
	// ErrDiskFull means that the shard has no majority of replicas with room for the write.
	ErrDiskFull = newSentinel(wire.Code_CODE_DISK_FULL, "disk is full")
	// ErrUnavailable means that no leader answered in time.
	ErrUnavailable = newSentinel(wire.Code_CODE_UNAVAILABLE, "unavailable")
	// ErrCeilingExhausted means that the shard could not renew its timestamp ceiling in time.
	ErrCeilingExhausted = newSentinel(wire.Code_CODE_CEILING_EXHAUSTED, "timestamp ceiling is exhausted")
	// ErrClockSkew means that the leader's clock stayed outside the skew bound.
	ErrClockSkew = newSentinel(wire.Code_CODE_CLOCK_SKEW, "clock skew exceeds the bound")
	// ErrOutcomeUnknown means that the change may have been applied, or may still be.
	// Repeat a write that had an [IdempotencyKey] with the same one, until it succeeds or fails with ErrConditionFailed
	// or ErrConflict. Any other error is only about that repeat.
	ErrOutcomeUnknown = newSentinel(wire.Code_CODE_OUTCOME_UNKNOWN, "outcome is unknown")
)

func newSentinel(code wire.Code, message string) error {
	return &wire.Error{Code: code, Message: message}
}

// ErrorCode returns the code that the HTTP API has for err, such as "key_not_found", or "ok" for nil.
func ErrorCode(err error) string { return wire.CodeOf(err).Name() }

// wrapError makes the failure of a canceled call match context.Canceled as well, unless its code is a definitive answer.
func wrapError(ctx context.Context, err error) error {
	if wire.IsTransient(err) && errors.Is(ctx.Err(), context.Canceled) {
		return fmt.Errorf("%w: %w", err, context.Canceled)
	}
	return err
}
