package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/driftproof/driftproof/internal/base/durable"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	engineName    = "engine"
	logName       = "log"
	ownerName     = "OWNER"
	stagingSuffix = ".staging"
	// earlierQuarantineName holds the quarantine that a restored copy of the same node ID has found beside it.
	earlierQuarantineName = "earlier-quarantine"
	// duplicateName holds the source of a moveDirectory whose target existed.
	duplicateName = "duplicate"

	// RecoveryHint names the remedies for an incomplete data directory.
	RecoveryHint = "restore the whole data directory, or empty it so that the node rejoins under a new ID"
)

var storageNames = [...]string{engineName, logName}

// EnginePath returns the directory of the storage engine.
func (d *Directory) EnginePath() string { return d.getPath(engineName) }

// LogPath returns the directory of the Raft log.
func (d *Directory) LogPath() string { return d.getPath(logName) }

// CreateStorage creates the engine and log directories, unless the identity already has them. It calls
// populate with an empty staging directory for each, which populate must leave durable and closed.
// After a crash either nothing was created or all of it was, so populate never sees existing data.
func (d *Directory) CreateStorage(populate func(enginePath, logPath string) error) error {
	if d.Identity().HasStorage {
		return nil
	}
	for _, name := range storageNames {
		staging := d.getPath(name + stagingSuffix)
		if err := d.fileSystem.RemoveAll(staging); err != nil {
			return err
		}
		if err := durable.CreateDirectory(d.fileSystem, staging); err != nil {
			return err
		}
		if err := writeRecord(d.fileSystem, d.fileSystem.PathJoin(staging, ownerName), []byte(d.Identity().DiskToken)); err != nil {
			return err
		}
	}
	if err := populate(d.getPath(engineName+stagingSuffix), d.getPath(logName+stagingSuffix)); err != nil {
		return err
	}
	if err := d.update(func(identity *wire.Identity) { identity.HasStorage = true }); err != nil {
		return err
	}
	return d.finishStorage()
}

// finishStorage renames committed staging directories, and checks that the storage matches the identity.
func (d *Directory) finishStorage() error {
	identity := d.Identity()
	for _, name := range storageNames {
		path := d.getPath(name)
		if !identity.HasStorage {
			if exists, err := checkExists(d.fileSystem, path); err != nil {
				return err
			} else if exists {
				return fmt.Errorf("%s/ exists, but the %s file is missing or does not record it: %s", name, identityName, RecoveryHint)
			}
			continue
		}
		if err := moveDirectory(d.fileSystem, path+stagingSuffix, path); err != nil {
			return err
		}
		owner, err := readRecord(d.fileSystem, d.fileSystem.PathJoin(path, ownerName))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s/ of node %d is missing or was emptied: %s", name, identity.NodeId, RecoveryHint)
		} else if err != nil {
			return err
		}
		if string(owner) != identity.DiskToken {
			return fmt.Errorf("%s/ belongs to disk token %s, but node %d has disk token %s: %s",
				name, owner, identity.NodeId, identity.DiskToken, RecoveryHint)
		}
	}
	return nil
}

// Quarantine discards the node ID and moves its storage, which must be closed, aside (S4).
// The directory keeps its cluster ID and gets a new disk token.
func (d *Directory) Quarantine() error {
	for _, name := range storageNames {
		earlier := d.getQuarantinePath(name, d.Identity().NodeId)
		if err := moveDirectory(d.fileSystem, earlier, d.fileSystem.PathJoin(d.getPath(name), earlierQuarantineName)); err != nil {
			return err
		}
	}
	err := d.update(func(identity *wire.Identity) {
		identity.QuarantinedNodeIds = append(identity.QuarantinedNodeIds, identity.NodeId)
		identity.IsQuarantinePending = true
		identity.DiskToken, identity.NodeId, identity.Plan, identity.HasStorage = d.generateToken(), 0, nil, false
	})
	if err != nil {
		return err
	}
	return d.finishQuarantine()
}

func (d *Directory) finishQuarantine() error {
	identity := d.Identity()
	if !identity.IsQuarantinePending {
		return nil
	}
	nodeID := identity.QuarantinedNodeIds[len(identity.QuarantinedNodeIds)-1]
	for _, name := range storageNames {
		if err := moveDirectory(d.fileSystem, d.getPath(name), d.getQuarantinePath(name, nodeID)); err != nil {
			return err
		}
	}
	return d.update(func(identity *wire.Identity) { identity.IsQuarantinePending = false })
}

// DeleteQuarantined deletes the data of a former node ID, once no shard has a replica under that ID.
func (d *Directory) DeleteQuarantined(nodeID uint64) error {
	for _, name := range storageNames {
		if err := d.fileSystem.RemoveAll(d.getQuarantinePath(name, nodeID)); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(d.fileSystem, d.path); err != nil {
		return err
	}
	return d.update(func(identity *wire.Identity) {
		identity.QuarantinedNodeIds = slices.DeleteFunc(identity.QuarantinedNodeIds, func(id uint64) bool { return id == nodeID })
	})
}

func (d *Directory) getQuarantinePath(name string, nodeID uint64) string {
	return d.getPath(fmt.Sprintf("%s.quarantine-%d", name, nodeID))
}
