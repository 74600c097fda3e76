package catalog

import (
	"context"
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxListedNodes bounds the nodes in an error message.
const maxListedNodes = 8

// GetClusterVersion returns the state that this handle's last transaction read or committed.
func (c *Catalog) GetClusterVersion() clusterversion.State { return c.clusterVersion.Load().GetState() }

// RequireVersion is step 1 of an upgrade. It fails unless the registered build of every member supports version.
func (c *Catalog) RequireVersion(ctx context.Context, version clusterversion.Version) error {
	return c.raiseClusterVersion(ctx, clusterversion.State{Required: version}, func(node *wire.Node) string {
		// safeguard: version-every-build
		if supported := node.Build.GetRange(); supported.Maximum < version {
			return "runs a build that supports versions " + supported.String()
		}
		return ""
	})
}

// ActivateVersion is step 2. It fails unless hasStored has the ID of every member.
func (c *Catalog) ActivateVersion(ctx context.Context, version clusterversion.Version, hasStored map[uint64]bool) error {
	return c.raiseClusterVersion(ctx, clusterversion.State{Active: version, Required: version}, func(node *wire.Node) string {
		// safeguard: version-every-disk
		if !hasStored[node.Id] {
			return "has not stored the version"
		}
		return ""
	})
}

// raiseClusterVersion merges target into the root, if describeBlocker returns "" for every member.
// A displaced node counts as one, because it can return.
func (c *Catalog) raiseClusterVersion(ctx context.Context, target clusterversion.State, describeBlocker func(*wire.Node) string) error {
	nodes, err := c.ListNodes(ctx)
	if err != nil {
		return err
	}
	keys := make([]string, len(nodes))
	for index, stored := range nodes {
		keys[index] = makeIDKey(nodePrefix, stored.Node.Id)
	}
	_, err = c.submit(ctx, 0, func(t *transaction) error {
		current := t.root.ClusterVersion.GetState()
		if current.Merge(target) == current {
			return nil
		}
		var blockers []string
		// The IDs include a node that joined after ListNodes, even in this transaction.
		for id := uint64(1); id <= t.root.LastNodeId; id++ {
			if stored, _ := getRecord[wire.NodeRecord](t, makeIDKey(nodePrefix, id)); stored != nil && (!stored.Retired || stored.Displaced) {
				if blocker := describeBlocker(stored.Node); blocker != "" {
					blockers = append(blockers, DescribeUpgradeBlocker(stored.Node, blocker))
				}
			}
		}
		if len(blockers) > 0 {
			return RefuseUpgrade(target.Required, blockers)
		}
		t.root.ClusterVersion, t.isDirty = wire.EncodeClusterVersion(current.Merge(target)), true
		t.raiseIDFloor() // The last restart, which may have been a rollback, raised none below clusterversion.Extended.
		return nil
	}, keys...)
	return err
}

// DescribeUpgradeBlocker returns one element of the argument of RefuseUpgrade.
func DescribeUpgradeBlocker(node *wire.Node, cause string) string {
	return fmt.Sprintf("node %d at %s %s", node.Id, node.Address, cause)
}

// RefuseUpgrade returns the error for the nodes that keep the cluster from version.
func RefuseUpgrade(version clusterversion.Version, blockers []string) error {
	message := strings.Join(blockers[:min(len(blockers), maxListedNodes)], "; ")
	if len(blockers) > maxListedNodes {
		message += fmt.Sprintf("; and %d more nodes", len(blockers)-maxListedNodes)
	}
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "cannot upgrade to cluster version %d: %s", version, message)
}
