package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/kvclient/loading"
)

const (
	// readerCount sections are decoded at once.
	readerCount = 16
	// Each part may have partPendingCost in flight, which is what one shard commits in a long round trip.
	partPendingCost, maxLoadPendingCost = 8 << 20, 128 << 20
	// A section has at least minSectionBytes, and a load has about maxSectionCount at most, beside one for each tenant.
	minSectionBytes, maxSectionCount = 1 << 20, 1 << 16
)

// ChooseSectionBytes returns the length at which a section of an input with totalBytes should end.
func ChooseSectionBytes(totalBytes int64) int64 {
	return max(totalBytes/maxSectionCount, minSectionBytes)
}

// InputError is an invalid record.
type InputError struct {
	Line  int64
	Cause error
}

func (e *InputError) Error() string { return e.Cause.Error() }

// loader writes sections in any order.
type loader struct {
	sender
	pendingCost *semaphore.Weighted
	batches     sync.WaitGroup
}

// Load writes the parts that loading.Spread has returned, all at the same time. No key may occur twice in them. Its error is a *WriteError.
func (j Job) Load(ctx context.Context, parts [][]Section, options WriteOptions) error {
	l := &loader{
		sender:      sender{job: j, options: options, importID: rand.Uint64()},
		pendingCost: semaphore.NewWeighted(min(int64(len(parts)+1)*partPendingCost, maxLoadPendingCost)),
	}
	ctx = j.withIdleTimeout(ctx)
	var readers errgroup.Group
	readers.SetLimit(readerCount)
	for _, section := range loading.Interleave(parts) {
		readers.Go(func() error { l.loadSection(ctx, section); return nil })
	}
	_ = readers.Wait() // The failure is in l.
	l.batches.Wait()
	return l.getFailure()
}

func (l *loader) loadSection(ctx context.Context, section Section) {
	err := l.getFailure()
	if err == nil {
		err = section.Read(func(writes []Write) error { return l.startBatches(ctx, section, writes) })
	}
	if err == nil {
		return
	}
	line := section.FirstLine
	if invalid, isInvalid := errors.AsType[*InputError](err); isInvalid {
		line, err = invalid.Line, invalid.Cause
	}
	l.recordFailure(line, err)
	l.recordUnconfirmed(section.FirstLine)
}

func (l *loader) startBatches(ctx context.Context, section Section, writes []Write) error {
	for len(writes) > 0 {
		batch := writes[:countFullBatch(writes)]
		writes = writes[len(batch):]
		cost := loading.ComputeCost(len(batch), sumBytes(batch))
		if l.getFailure() != nil {
			return ErrWriterStopped
		}
		if l.pendingCost.Acquire(ctx, cost) != nil {
			return context.Cause(ctx)
		}
		l.batches.Go(func() {
			defer l.pendingCost.Release(cost)
			l.sendWrites(ctx, section.Tenant, batch)
		})
	}
	return nil
}
