// Package datadir owns a node's data directory: its lock, its identity, and the lifecycle of its storage.
//
//	LOCK             held by the running process
//	BALLAST          disk space for a start on a full volume
//	BALLAST.running  disk space for a running node whose volume has become full
//	identity         disk token, start count, cluster ID, node ID, address, bootstrap plan, cluster version
//	addresses        the address book, which is only a hint
//	absent-nodes     the IDs of the nodes that are lost or inactive
//	reservations     the declarations of lost nodes that are in progress (S3)
//	shown-plan       the last plan of a rebuild that an operator was shown
//	engine/, log/    storage; each has an OWNER file with the disk token
//	*.staging/       storage under construction
//	*.quarantine-N/  rolled-back storage of the former node ID N (S4)
//
// Every change of state commits by replacing the identity file, and Open finishes the renames that
// follow a commit. The package is deterministic: see package task.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	lockName      = "LOCK"
	identityName  = "identity"
	addressesName = "addresses"
)

// Directory is an open, locked data directory. One task at a time may change its identity;
// Identity and the address book may be used beside that task.
type Directory struct {
	// hasRestarted is set once, while the directory is opened.
	hasRestarted bool
	fileSystem   vfs.FS
	path         string
	runtime      task.Runtime
	lock         io.Closer
	// identity is immutable, and is replaced only after its successor is durable.
	identity atomic.Pointer[wire.Identity]
	// absentNodes, reservations and shownPlan are published in the same way.
	absentNodes  atomic.Pointer[wire.AbsentNodes]
	reservations atomic.Pointer[wire.Reservations]
	shownPlan    atomic.Pointer[wire.ShownPlan]
	// isTokenNew is set once this process has generated a disk token.
	isTokenNew bool
}

// Open creates or locks the directory at path, checks that it is complete, and records this start.
// wallTime is the time since the Unix epoch.
func Open(fileSystem vfs.FS, path string, runtime task.Runtime, wallTime time.Duration) (*Directory, error) {
	path = filepath.Clean(path)
	if err := durable.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockName))
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("data directory %s is locked by another process: %w", path, err)
	}
	d := &Directory{fileSystem: fileSystem, path: path, runtime: runtime, lock: lock}
	if err := d.recover(wallTime); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	return d, nil
}

// ReadIdentity returns the identity of the data directory at path. The error matches fs.ErrNotExist if it has none.
func ReadIdentity(fileSystem vfs.FS, path string) (*wire.Identity, error) {
	payload, err := readRecord(fileSystem, fileSystem.PathJoin(path, identityName))
	if err != nil {
		return nil, err
	}
	identity := &wire.Identity{}
	if err := identity.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode %s: %w", identityName, err)
	}
	return identity, nil
}

func (d *Directory) recover(wallTime time.Duration) error {
	identity, err := ReadIdentity(d.fileSystem, d.path)
	if errors.Is(err, fs.ErrNotExist) {
		identity = &wire.Identity{DiskToken: d.generateToken()}
	} else if err != nil {
		return err
	}
	d.identity.Store(identity)
	if err := d.checkClusterVersion(); err != nil {
		return err
	}
	if err := d.loadAbsentNodes(); err != nil {
		return err
	}
	if err := d.loadReservations(); err != nil {
		return err
	}
	if err := d.loadShownPlan(); err != nil {
		return err
	}
	if err := d.AdjustBallast(); err != nil {
		return err
	}
	// A killed process may have left the identity's rename unsynced. The renames below depend on it.
	if err := durable.SyncDirectory(d.fileSystem, d.path); err != nil {
		return err
	}
	if err := d.finishQuarantine(); err != nil {
		return err
	}
	if err := d.finishStorage(); err != nil {
		return err
	}
	// The clock is a lower bound, so that a start from an old copy of the disk still replaces the
	// address that peers remember. Otherwise they could not reach it to report the rollback.
	return d.update(func(identity *wire.Identity) {
		d.hasRestarted = identity.StartCount != 0
		identity.StartCount = max(identity.StartCount+1, uint64(max(wallTime.Milliseconds(), 0)))
	})
}

// HasRestarted reports whether an earlier run has opened the directory.
func (d *Directory) HasRestarted() bool { return d.hasRestarted }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// Identity returns the durable identity. The caller must not modify it.
func (d *Directory) Identity() *wire.Identity { return d.identity.Load() }

// SaveMembership durably records the node's cluster, its ID (0 while it is joining) and, for a founder, the plan.
func (d *Directory) SaveMembership(clusterID string, nodeID uint64, plan *wire.BootstrapPlan) error {
	if current := d.Identity(); current.NodeId != 0 || (current.ClusterId != "" && current.ClusterId != clusterID) {
		return fmt.Errorf("data directory %s cannot become node %d of cluster %s: it is node %d of cluster %s",
			d.path, nodeID, clusterID, current.NodeId, current.ClusterId)
	}
	return d.update(func(identity *wire.Identity) {
		identity.ClusterId, identity.NodeId, identity.Plan, identity.Initiators = clusterID, nodeID, plan, nil
		if plan != nil {
			identity.ClusterVersion = plan.ClusterVersion
		}
	})
}

// SaveInitiators durably replaces the addresses that have called the uninitialized node from init.
func (d *Directory) SaveInitiators(addresses []string) error {
	return d.update(func(identity *wire.Identity) { identity.Initiators = addresses })
}

// SaveAddresses durably replaces the address book.
func (d *Directory) SaveAddresses(nodes []*wire.Node) error {
	payload := wire.Marshal(&wire.Directory{ClusterId: d.Identity().ClusterId, Nodes: nodes})
	return writeRecord(d.fileSystem, d.getPath(addressesName), payload)
}

// LoadAddresses returns the saved address book, or nothing if there is none for this cluster.
func (d *Directory) LoadAddresses() ([]*wire.Node, error) {
	payload, err := readRecord(d.fileSystem, d.getPath(addressesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	book := &wire.Directory{}
	if err := book.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode %s: %w", addressesName, err)
	}
	if book.ClusterId != d.Identity().ClusterId {
		return nil, nil
	}
	return book.Nodes, nil
}

// update commits a change of the identity.
func (d *Directory) update(modify func(*wire.Identity)) error {
	identity := d.Identity().CloneVT()
	modify(identity)
	version := uint32(formatVersion)
	if identity.IsMovePending {
		version = movedFormatVersion
	}
	if err := writeVersionedRecord(d.fileSystem, d.getPath(identityName), version, wire.Marshal(identity)); err != nil {
		return err
	}
	d.identity.Store(identity)
	return nil
}

// IsIdentityNew reports whether this process created the identity, so that no earlier run can have used it.
func (d *Directory) IsIdentityNew() bool { return d.isTokenNew }

func (d *Directory) generateToken() string {
	d.isTokenNew = true
	return fmt.Sprintf("%016x%016x", d.runtime.Uint64(), d.runtime.Uint64())
}

func (d *Directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }
