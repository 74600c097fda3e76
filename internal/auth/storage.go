package auth

// A node keeps one number on disk: the sequence number of the last revocation that it has applied. After a restart
// it accepts no token until it has the log up to that entry, so an outdated copy cannot undo a revocation.

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// refreshSaveTimeout keeps a stalled disk from delaying the next read of the log.
const refreshSaveTimeout = minRefreshInterval

// Storage holds that number: the methods of datadir.RevocationFile.
type Storage interface {
	LoadSequence() (uint64, error)
	SaveSequence(sequence uint64) error
}

// savedRevocation keeps that number in Storage.
type savedRevocation struct {
	table   *table
	storage Storage
	// sequence is the number in storage, or math.MaxUint64 if that was unreadable.
	sequence atomic.Uint64
	saves    singleflight.Group
}

func (r *savedRevocation) load(logger *slog.Logger) {
	sequence, err := r.storage.LoadSequence()
	if err != nil {
		logger.Warn("cannot read the last revocation; accepting no token until the catalog's leader answers", "error", err)
		sequence = math.MaxUint64
	}
	r.sequence.Store(sequence)
}

// findUnsavedSequence lowers the saved number only for a loaded table, which then holds the log of the catalog's leader.
func (r *savedRevocation) findUnsavedSequence() (sequence uint64, isUnsaved bool) {
	isLoaded, saved := r.table.isLoaded.Load(), r.sequence.Load()
	sequence = r.table.lastRevocation.Load()
	return sequence, sequence > saved || (isLoaded && sequence < saved)
}

// save stores the table's last revocation, and returns only errors of the disk. After timeout, or once ctx
// is done, the write continues in the background.
func (r *savedRevocation) save(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if _, isUnsaved := r.findUnsavedSequence(); !isUnsaved {
			return nil
		}
		select {
		case result := <-r.saves.DoChan("", func() (any, error) { return nil, r.writeSequence() }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// writeSequence is not called concurrently.
func (r *savedRevocation) writeSequence() error {
	if sequence, isUnsaved := r.findUnsavedSequence(); isUnsaved {
		if err := r.storage.SaveSequence(sequence); err != nil {
			return fmt.Errorf("save the last revocation of a token: %w", err)
		}
		r.sequence.Store(sequence)
	}
	return nil
}
