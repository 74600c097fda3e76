package bulk

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/wire"
)

// writeOverheadBytes estimates a write on the link without its key and value.
const writeOverheadBytes = 64

// Write is one put or delete.
type Write struct {
	Key, Value []byte
	IsDelete   bool
	// ExpiresAt is 0 for no expiry.
	ExpiresAt client.Timestamp
	// Line is the write's position in the input. It identifies the write in a WriteError.
	Line int64
}

func (w *Write) measure() int { return len(w.Key) + len(w.Value) }

func sumBytes(writes []Write) (byteCount int) {
	for index := range writes {
		byteCount += writes[index].measure()
	}
	return byteCount
}

// WriteOptions apply to all writes of one load.
type WriteOptions struct {
	// IgnoresGroupLimit needs the admin role.
	IgnoresGroupLimit bool
	// ClearsExpiry writes each value without its expiry.
	ClearsExpiry bool
}

// WriteError says how far the writes got.
type WriteError struct {
	// Line is that of the write that failed first, with Cause.
	Line  int64
	Cause error
	// Every write before FirstUnconfirmedLine was applied, and none after LastSentLine. Those between may have been.
	FirstUnconfirmedLine, LastSentLine int64
}

func (e *WriteError) Error() string { return e.Cause.Error() }
func (e *WriteError) Unwrap() error { return e.Cause }

// ErrWriterStopped is the error of a write that is refused after a failure or Close. The load's own error has the cause.
var ErrWriterStopped = errors.New("the writer has stopped")

// sender sends the batches of one load. After the first failure it sends nothing more, so a later write never overtakes an unresolved one.
type sender struct {
	job      Job
	options  WriteOptions
	importID uint64
	// admittedCount counts the writes since the last overloaded response. A batch is at most that long, so it takes
	// a tenant's rate limit into a deficit only by what that limit has just admitted.
	admittedCount atomic.Int64

	mutex        sync.Mutex
	failure      *WriteError
	lastSentLine int64
}

// countBatch returns how many of writes to send now.
func (s *sender) countBatch(writes []Write) int {
	return countFullBatch(writes[:min(len(writes), int(max(s.admittedCount.Load(), 1)))])
}

// countFullBatch returns how many of writes fit one request.
func countFullBatch(writes []Write) int {
	writes, byteCount := writes[:min(len(writes), wire.MaxBulkWriteLength)], 0
	for index := range writes {
		if byteCount += writes[index].measure(); byteCount > wire.BulkWriteTargetBytes {
			return max(index, 1)
		}
	}
	return len(writes)
}

// sendWrites sends writes, which have distinct keys and ascending lines, one batch at a time.
func (s *sender) sendWrites(ctx context.Context, tenant *client.Tenant, writes []Write) {
	for len(writes) > 0 {
		count := s.countBatch(writes)
		batch := writes[:count]
		// The error is in s.failure.
		_ = s.job.Progress.window.runTransfer(sumBytes(batch)+count*writeOverheadBytes, s.job.Timeout, func() error {
			if !s.admit(batch) {
				return ErrWriterStopped
			}
			return s.sendBatch(ctx, tenant, batch)
		})
		writes = writes[count:]
	}
}

// sendBatch repeats the writes that a node has refused as overloaded.
func (s *sender) sendBatch(ctx context.Context, tenant *client.Tenant, batch []Write) error {
	var failedLine int64
	err := s.job.repeatWhileOverloaded(ctx, maxOverloadDelay, func() (err error) {
		for err == nil && len(batch) > 0 {
			batch, failedLine, err = s.attemptBatch(ctx, tenant, batch)
		}
		return err
	})
	if err != nil {
		s.recordFailure(failedLine, err)
		s.recordUnconfirmed(batch[0].Line)
	}
	return err
}

// attemptBatch sends the start of writes, and returns those that remain, in order.
func (s *sender) attemptBatch(ctx context.Context, tenant *client.Tenant, writes []Write) (remaining []Write, failedLine int64, err error) {
	requests := make([]client.BulkWrite, s.countBatch(writes))
	for index, write := range writes[:len(requests)] {
		requests[index] = client.BulkWrite{
			Key: write.Key, Value: write.Value, IsDelete: write.IsDelete, IgnoresGroupLimit: s.options.IgnoresGroupLimit, IsImported: true, ImportID: s.importID,
		}
		if write.ExpiresAt != 0 && !s.options.ClearsExpiry {
			requests[index].Expiry.At.Value, requests[index].Expiry.At.IsSet = write.ExpiresAt, true
		}
	}
	result := tenant.WriteBulk(ctx, requests)
	for _, index := range result.Unconfirmed {
		remaining = append(remaining, writes[index])
	}
	confirmedCount := len(requests) - len(remaining)
	s.job.Progress.AddRecords(confirmedCount, sumBytes(writes[:len(requests)])-sumBytes(remaining))
	if s.admittedCount.Add(int64(confirmedCount)); errors.Is(result.Err, client.ErrOverloaded) {
		s.admittedCount.Store(0)
	}
	return append(remaining, writes[len(requests):]...), writes[result.FailedIndex].Line, result.Err
}

// admit records that batch is either sent or dropped, and reports whether it is sent.
func (s *sender) admit(batch []Write) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		s.failure.FirstUnconfirmedLine = min(s.failure.FirstUnconfirmedLine, batch[0].Line)
		return false
	}
	s.lastSentLine = max(s.lastSentLine, batch[len(batch)-1].Line)
	return true
}

// recordFailure keeps only the first failure.
func (s *sender) recordFailure(line int64, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = &WriteError{Line: line, Cause: cause, FirstUnconfirmedLine: math.MaxInt64, LastSentLine: s.lastSentLine}
	}
}

// recordUnconfirmed follows a failure.
func (s *sender) recordUnconfirmed(line int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure.FirstUnconfirmedLine = min(s.failure.FirstUnconfirmedLine, line)
}

// getFailure returns nil or a *WriteError, whose lines are final once nothing is being sent.
func (s *sender) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		return nil
	}
	return s.failure
}
