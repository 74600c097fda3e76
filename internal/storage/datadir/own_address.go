package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxFormerAddresses = 8

// Move durably binds the stopped node's data directory at path, and so every later copy of it, to address (S11).
// It returns the node's ID.
func Move(fileSystem vfs.FS, path string, runtime task.Runtime, address string) (nodeID uint64, err error) {
	// Open would create a missing directory.
	identity, err := ReadIdentity(fileSystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("data directory %s: %w", path, err)
	} else if identity.GetNodeId() == 0 {
		return 0, fmt.Errorf("%s is not the data directory of a node that has joined a cluster", path)
	}
	d, err := Open(fileSystem, path, runtime, 0)
	if err != nil {
		return 0, err
	}
	err = d.update(func(identity *wire.Identity) { identity.Address, identity.IsMovePending = address, true })
	return identity.NodeId, errors.Join(err, d.Close())
}

// CheckPendingMove returns an error if Move has bound the directory to another address.
func (d *Directory) CheckPendingMove(address string) error {
	if identity := d.Identity(); identity.IsMovePending && identity.Address != address {
		return fmt.Errorf("data directory %s has been moved to %s, so it does not start at %s: delete it if a copy has run there, "+
			"and otherwise use that address or repeat 'driftproof node move' with this one", d.path, identity.Address, address)
	}
	return nil
}

// SaveOwnAddress durably records that the store opens at address, which completes a pending move.
func (d *Directory) SaveOwnAddress(address string) error {
	if identity := d.Identity(); identity.Address == address && !identity.IsMovePending {
		return nil
	}
	return d.update(func(identity *wire.Identity) { identity.Address, identity.IsMovePending = address, false })
}

// SaveFormerAddress durably records that the node's last run was at address, and this one is not.
func (d *Directory) SaveFormerAddress(address string) error {
	return d.update(func(identity *wire.Identity) {
		identity.Address = cmp.Or(identity.Address, address) // Before cluster version 4, only the address book had it.
		addresses := append(slices.DeleteFunc(identity.FormerAddresses, func(former string) bool { return former == address }), address)
		identity.FormerAddresses = addresses[max(0, len(addresses)-maxFormerAddresses):]
	})
}
