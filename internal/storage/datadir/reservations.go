package datadir

import (
	"github.com/driftproof/driftproof/internal/wire"
)

const reservationsName = "reservations"

// GetReservations returns the durable record. It takes no lock. The caller must not modify the result.
func (d *Directory) GetReservations() []*wire.Declaration {
	return d.reservations.Load().GetDeclarations()
}

// SaveReservations durably replaces the record, and keeps declarations. One task at a time may call it.
func (d *Directory) SaveReservations(declarations []*wire.Declaration) error {
	record := &wire.Reservations{Declarations: declarations}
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
