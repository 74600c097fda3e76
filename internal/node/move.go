package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/storage/datadir"
)

// Move binds a stopped node's data directory to the advertised address, and returns the node's ID (S11).
func Move(dataDirectory, address string) (nodeID uint64, err error) {
	if err := validateDialAddress("--to", address); err != nil {
		return 0, err
	}
	return datadir.Move(vfs.Default, dataDirectory, task.System{}, address)
}
