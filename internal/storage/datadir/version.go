package datadir

import (
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// FormatVersion is the version of the identity file that this build writes, except during a pending move. It also reads the earlier ones.
const FormatVersion = formatVersion

// GetClusterVersion is the node's clusterversion.Gate.
func (d *Directory) GetClusterVersion() clusterversion.State {
	identity := d.Identity()
	if identity.ClusterVersion == nil && identity.NodeId == 0 {
		return clusterversion.State{}
	}
	return identity.ClusterVersion.GetState()
}

// SaveClusterVersion durably raises the cluster version to state.
func (d *Directory) SaveClusterVersion(state clusterversion.State) error {
	merged := wire.EncodeClusterVersion(d.GetClusterVersion().Merge(state))
	return d.update(func(identity *wire.Identity) { identity.ClusterVersion = merged })
}

// checkClusterVersion must precede every write of Open, so that a refused directory is unchanged.
func (d *Directory) checkClusterVersion() error {
	if state := d.GetClusterVersion(); state != (clusterversion.State{}) {
		return clusterversion.GetSupported().CheckState(state)
	}
	return nil
}
