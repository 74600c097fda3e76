package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/driftproof/driftproof/internal/wire"
)

const acceptedMovesName = "accepted-moves"

// GetAcceptedMoves returns the durable record. It takes no lock. The caller must not modify the result.
func (d *Directory) GetAcceptedMoves() []*wire.AcceptedMove { return d.acceptedMoves.Load().GetMoves() }

// SaveAcceptedMoves durably replaces the record, and keeps moves. One task at a time may call it.
func (d *Directory) SaveAcceptedMoves(moves []*wire.AcceptedMove) error {
	record := &wire.AcceptedMoves{ClusterId: d.Identity().ClusterId, Moves: moves}
	if err := writeRecord(d.fileSystem, d.getPath(acceptedMovesName), wire.Marshal(record)); err != nil {
		return err
	}
	d.acceptedMoves.Store(record)
	return nil
}

// loadAcceptedMoves ignores the record of another cluster.
func (d *Directory) loadAcceptedMoves() error {
	payload, err := readRecord(d.fileSystem, d.getPath(acceptedMovesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	record := &wire.AcceptedMoves{}
	if err := record.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode %s: %w", acceptedMovesName, err)
	}
	if record.ClusterId == d.Identity().ClusterId {
		d.acceptedMoves.Store(record)
	}
	return nil
}
