package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// startUpgrade refuses while a member is down, because the upgrade could then neither finish nor be undone.
func (s *termState) startUpgrade(ctx context.Context, version clusterversion.Version) error {
	if version <= s.catalog.GetClusterVersion().Required {
		return nil
	}
	s.awaitFirstReports(ctx)
	if blockers := s.cluster.describeDownMembers(s.config.Runtime.Now()); len(blockers) > 0 {
		return catalog.RefuseUpgrade(version, blockers)
	}
	return s.catalog.RequireVersion(ctx, version)
}

// finishUpgrade activates the required version once every member has stored it.
func (s *termState) finishUpgrade(ctx context.Context) error {
	state := s.catalog.GetClusterVersion()
	if state.Active == state.Required {
		return nil
	}
	hasStored, isComplete := s.cluster.findMembersWithVersion(state.Required)
	if !isComplete {
		return nil
	}
	return s.catalog.ActivateVersion(ctx, state.Required, hasStored)
}

func (s *termState) encodeClusterVersion() *wire.ClusterVersion {
	return wire.EncodeClusterVersion(s.catalog.GetClusterVersion())
}

func (c *cluster) describeDownMembers(now time.Time) (blockers []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.nodes {
		if entry.isDisplaced {
			blockers = append(blockers, catalog.DescribeUpgradeBlocker(entry.node, "is displaced: wait until its replicas are rebuilt"))
		} else if !entry.isRetired && !entry.isLive(now) {
			blockers = append(blockers, catalog.DescribeUpgradeBlocker(entry.node, "is down: start or decommission it"))
		}
	}
	return blockers
}

// findMembersWithVersion returns the IDs of the members that have reported version as required, and whether all have.
func (c *cluster) findMembersWithVersion(version clusterversion.Version) (hasStored map[uint64]bool, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasStored = map[uint64]bool{}
	for _, entry := range c.nodes {
		if !entry.isRetired && entry.report.GetClusterVersion().GetState().Required >= version {
			hasStored[entry.node.Id] = true
		}
	}
	return hasStored, len(hasStored) == c.nodeCount
}
