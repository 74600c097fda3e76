package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/driftproof/driftproof/internal/wire"
)

const absentNodesName = "absent-nodes"

// GetAbsentNodes returns the durable record, or nil if there is none. It takes no lock. The caller must not modify the record.
func (d *Directory) GetAbsentNodes() *wire.AbsentNodes { return d.absentNodes.Load() }

// SaveAbsentNodes durably replaces the record, and keeps absent. One task at a time may call it.
func (d *Directory) SaveAbsentNodes(absent *wire.AbsentNodes) error {
	if err := writeRecord(d.fileSystem, d.getPath(absentNodesName), wire.Marshal(absent)); err != nil {
		return err
	}
	d.absentNodes.Store(absent)
	return nil
}

// loadAbsentNodes ignores the record of another cluster.
func (d *Directory) loadAbsentNodes() error {
	payload, err := readRecord(d.fileSystem, d.getPath(absentNodesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	absent := &wire.AbsentNodes{}
	if err := absent.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode %s: %w", absentNodesName, err)
	}
	if absent.ClusterId == d.Identity().ClusterId {
		d.absentNodes.Store(absent)
	}
	return nil
}
