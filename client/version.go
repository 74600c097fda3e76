package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// Build describes a node's binary. It is zero if the node has not yet run a build that reports it.
type Build struct {
	// Name is the version that `driftproof version` prints.
	Name string
	// The build supports the cluster versions from MinimumVersion to MaximumVersion.
	MinimumVersion, MaximumVersion uint32
}

// ClusterVersion says which commands and formats the nodes use. It is zero if it is not known.
type ClusterVersion struct {
	Active uint32
	// Required is the version that every build must support. It is above Active during an upgrade.
	Required uint32
}

func convertBuild(build *wire.Build) Build {
	return Build{Name: build.GetName(), MinimumVersion: build.GetMinimumVersion(), MaximumVersion: build.GetMaximumVersion()}
}

func convertClusterVersion(version *wire.ClusterVersion) ClusterVersion {
	return ClusterVersion{Active: version.GetActive(), Required: version.GetRequired()}
}

// StartUpgrade makes version the required cluster version, which cannot be undone, and returns. Status shows when it is active.
// It fails with ErrConditionFailed if a node is down or its build lacks version. An earlier version changes nothing.
func (c *Client) StartUpgrade(ctx context.Context, version uint32) error {
	return wrapError(ctx, c.session.StartUpgrade(ctx, version))
}
