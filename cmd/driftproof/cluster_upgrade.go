package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/task"
)

type upgradeDocument struct {
	PreviousVersion uint32 `json:"previous_cluster_version"`
	Version         uint32 `json:"cluster_version"`
}

func newClusterUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "upgrade", Short: "Activate the newest cluster version, once every node runs the new build", Args: requireArguments,
		Long: "Activate the newest cluster version, once every node runs the new build.\n" +
			"Until then a node can return to the previous build. Afterwards it cannot.",
	}
	flags := addClientFlags(command, time.Minute)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			status, err := cluster.Status(ctx)
			if err != nil {
				return err
			}
			if status.IsCatalogUnavailable {
				return errors.New("an upgrade needs the catalog, which is unavailable: see 'driftproof cluster status'")
			}
			document := upgradeDocument{PreviousVersion: status.Version.Active}
			for _, node := range status.Nodes {
				if !node.IsRetired {
					document.Version = max(document.Version, node.Build.MaximumVersion)
				}
			}
			if err := cluster.StartUpgrade(ctx, document.Version); err != nil {
				return err
			}
			if err := awaitClusterVersion(ctx, cluster.Client, document.Version); err != nil {
				return err
			}
			message := fmt.Sprintf("Cluster version %d is active.", document.Version)
			if document.Version == document.PreviousVersion {
				message = fmt.Sprintf("Cluster version %d was already active, and no node's build supports a later one.", document.Version)
			}
			return cluster.printResult(document, table{{message}})
		})
	}
	return command
}

// awaitClusterVersion returns once every node has stored version as the active one.
func awaitClusterVersion(ctx context.Context, cluster *client.Client, version uint32) error {
	var cause error
	for {
		if status, err := cluster.Status(ctx); err != nil {
			cause = cmp.Or(cause, err)
		} else if index := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return !node.IsRetired && node.Version != status.Version }); index >= 0 {
			cause = fmt.Errorf("node %d at %s has not stored it", status.Nodes[index].ID, formatText(status.Nodes[index].Address))
		} else if status.Version.Active >= version {
			return nil
		}
		if err := (task.System{}).Sleep(ctx, progressInterval); err != nil {
			return fmt.Errorf("the upgrade to cluster version %d is not complete: %w\nThe cluster completes it once every node runs or is decommissioned",
				version, cmp.Or(cause, err))
		}
	}
}

// formatClusterVersion names the operator's next step, if there is one.
func formatClusterVersion(status client.Status) string {
	version := status.Version
	switch {
	case version.Active == 0:
		return "not reported"
	case version.Required > version.Active:
		return fmt.Sprintf("%d (%d becomes active once every node has stored it)", version.Active, version.Required)
	case !slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool {
		return !node.IsRetired && node.Build.MaximumVersion <= version.Active
	}):
		return fmt.Sprintf("%d (every node supports a later one: 'driftproof cluster upgrade' activates it)", version.Active)
	}
	return fmt.Sprint(version.Active)
}

// formatBuild returns the cells VERSIONS and BUILD.
func formatBuild(build client.Build) []string {
	if build == (client.Build{}) {
		return []string{"-", "-"}
	}
	return []string{fmt.Sprintf("%d-%d", build.MinimumVersion, build.MaximumVersion), formatText(build.Name)}
}
