package core

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
)

// GetVersionGate returns the gate for the commands and formats of each cluster version.
func (n *Node) GetVersionGate() clusterversion.Gate { return n.directory.GetClusterVersion }

// saveClusterVersion stores what the agent has learned. Only the task that may change the identity calls it.
func (c *incarnation) saveClusterVersion() error {
	learned, gate := c.learnedVersion.Swap(nil), c.node.GetVersionGate()
	if stored := gate(); learned == nil || stored.Merge(learned.GetState()) == stored {
		return nil
	}
	state := learned.GetState()
	if err := clusterversion.GetSupported().CheckState(state); err != nil {
		return err
	}
	if err := c.node.directory.SaveClusterVersion(state); err != nil {
		return fmt.Errorf("save cluster version %d: %w", state.Required, err)
	}
	c.logger.Info("stored a new cluster version", "version", state.Required, "is_active", gate.IsActive(state.Required))
	return nil
}
