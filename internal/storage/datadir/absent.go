package datadir

import (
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
	absent := &wire.AbsentNodes{}
	isFound, err := d.readMessage(absentNodesName, absent)
	if isFound && absent.ClusterId == d.Identity().ClusterId {
		d.absentNodes.Store(absent)
	}
	return err
}
