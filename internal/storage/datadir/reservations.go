package datadir

import (
	"errors"
	"fmt"
	"io/fs"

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
	payload, err := readRecord(d.fileSystem, d.getPath(reservationsName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	record := &wire.Reservations{}
	if err := record.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode %s: %w", reservationsName, err)
	}
	d.reservations.Store(record)
	return nil
}
