package store

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// minStagingCreditBytes is the least space that a snapshot reserves at once.
const minStagingCreditBytes = 64 << 10

// stagingSpace reserves the space of a snapshot's entries before they are written, since many transfers write at once.
// The size of a chunk would be too much, because a differential import skips the versions that are stored.
type stagingSpace struct {
	guard    *spaceGuard
	transfer *transfer
	// reservedBytes is the last credit and the entry before it, which a table keeps in memory until its next one.
	reservedBytes, lastEntryBytes int64
	// creditBytes is the unused part of the last credit.
	creditBytes int64
}

func (g *spaceGuard) stageChunk(t *transfer, chunk []byte) error {
	if t.staged.Space == nil {
		t.staged.Space = &stagingSpace{guard: g, transfer: t}
	}
	t.receivedBytes += uint64(len(chunk))
	if err := t.staged.Write(chunk); err != nil {
		return err
	}
	return g.checkTransfer(t)
}

func (g *spaceGuard) checkTransfer(t *transfer) error {
	if !g.admitSnapshot(t.sender.node, t.header, t.staged.GetStagedBytes(), t.receivedBytes < t.replacedBytes) {
		return fmt.Errorf("node %d cannot stage shard %d: %w", g.store.config.Node, t.header.State.Shard.ShardId, diskspace.ErrNoSpace)
	}
	return nil
}

func (s *stagingSpace) Allocate(byteCount int64) (err error) {
	if byteCount > s.creditBytes {
		s.creditBytes = max(byteCount, minStagingCreditBytes)
		s.setReservation(s.lastEntryBytes + s.creditBytes)
		err = s.guard.checkTransfer(s.transfer)
	}
	s.creditBytes, s.lastEntryBytes = s.creditBytes-byteCount, byteCount
	return err
}

func (s *stagingSpace) Release() { s.setReservation(0) }

func (s *stagingSpace) setReservation(byteCount int64) {
	s.guard.store.config.Space.AdjustReservation(byteCount - s.reservedBytes)
	s.reservedBytes = byteCount
}
