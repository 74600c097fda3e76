package membership

import (
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

func (m *Manager) getUsableVersions() clusterversion.Range {
	return clusterversion.GetSupported().Restrict(m.config.Storage.GetClusterVersion())
}

// checkVersions returns an error unless the sender of announcement has a cluster version in common with this node.
func (m *Manager) checkVersions(announcement *wire.Announcement) error {
	sender := clusterversion.Range{
		Minimum: clusterversion.Version(announcement.GetMinimumVersion()), Maximum: announcement.GetSender().GetBuild().GetRange().Maximum,
	}
	err := clusterversion.CheckPeers(sender, m.getUsableVersions())
	if err != nil {
		m.warn("refusing a node with an incompatible build", "address", announcement.GetSender().GetAddress(), "error", err)
	}
	return err
}
