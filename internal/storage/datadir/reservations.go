package datadir

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	reservationsName   = "reservations"
	maxReleasedIDCount = 256
)

// GetReservations returns the durable record. It takes no lock. The caller must not modify the result.
func (d *Directory) GetReservations() []*wire.Declaration {
	return d.reservations.Load().GetDeclarations()
}

// HasReleasedDeclaration reports whether id is among the latest declarations that have left the record.
func (d *Directory) HasReleasedDeclaration(id uint64) bool {
	return slices.Contains(d.reservations.Load().GetReleasedIds(), id)
}

// SaveReservations durably replaces the record, and keeps declarations. One task at a time may call it.
func (d *Directory) SaveReservations(declarations []*wire.Declaration) error {
	previous := d.reservations.Load()
	releasedIDs := slices.Clone(previous.GetReleasedIds())
	for _, stored := range previous.GetDeclarations() {
		if !slices.ContainsFunc(declarations, func(kept *wire.Declaration) bool { return kept.Id == stored.Id }) {
			releasedIDs = append(releasedIDs, stored.Id)
		}
	}
	record := &wire.Reservations{Declarations: declarations, ReleasedIds: releasedIDs[max(len(releasedIDs)-maxReleasedIDCount, 0):]}
	if err := writeRecord(d.fileSystem, d.getPath(reservationsName), wire.Marshal(record)); err != nil {
		return err
	}
	d.reservations.Store(record)
	return nil
}

func (d *Directory) loadReservations() error {
	record := &wire.Reservations{}
	isFound, err := d.readMessage(reservationsName, record)
	if isFound {
		d.reservations.Store(record)
	}
	return err
}
