package auth

// A node keeps one number on disk: the sequence number of the last revocation that it has applied. After a restart
// it accepts no token until it has the log up to that entry, so an outdated copy cannot undo a revocation.

import (
	"context"
	"fmt"
	"math"
	"time"
)

// refreshSaveTimeout keeps a stalled disk from delaying the next read of the log.
const refreshSaveTimeout = minRefreshInterval

// Storage holds that number: the methods of datadir.RevocationFile.
type Storage interface {
	LoadSequence() (uint64, error)
	SaveSequence(sequence uint64) error
}

func (a *Authenticator) loadRevocation() {
	sequence, err := a.config.Storage.LoadSequence()
	if err != nil {
		a.config.Logger.Warn("cannot read the last revocation; accepting no token until the catalog's leader answers", "error", err)
		sequence = math.MaxUint64
	}
	a.savedRevocation.Store(sequence)
}

// findUnsavedRevocation lowers the saved number only for a loaded table, which then holds the log of the catalog's leader.
func (a *Authenticator) findUnsavedRevocation() (sequence uint64, isUnsaved bool) {
	isLoaded, saved := a.HasTokens(), a.savedRevocation.Load()
	sequence = a.table.lastRevocation.Load()
	return sequence, sequence > saved || (isLoaded && sequence < saved)
}

// saveRevocation saves the table's last revocation, and returns only errors of the disk. After timeout, or once ctx
// is done, the write continues in the background.
func (a *Authenticator) saveRevocation(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if _, isUnsaved := a.findUnsavedRevocation(); !isUnsaved {
			return nil
		}
		select {
		case result := <-a.saves.DoChan("", func() (any, error) { return nil, a.writeRevocation() }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// writeRevocation is not called concurrently.
func (a *Authenticator) writeRevocation() error {
	if sequence, isUnsaved := a.findUnsavedRevocation(); isUnsaved {
		if err := a.config.Storage.SaveSequence(sequence); err != nil {
			return fmt.Errorf("save the last revocation of a token: %w", err)
		}
		a.savedRevocation.Store(sequence)
	}
	return nil
}
