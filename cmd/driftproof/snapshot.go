package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func newSnapshotCommand() *cobra.Command {
	return newGroupCommand("snapshot", "Keep a timestamp readable beyond the retention period",
		newSnapshotCreateCommand(), newSnapshotDeleteCommand(), newSnapshotListCommand())
}

// snapshotScope is a *client.Tenant, or a *client.Client for the whole cluster.
type snapshotScope interface {
	CreateSnapshot(ctx context.Context, ttl time.Duration, options ...client.ReadOption) (client.Snapshot, error)
	DeleteSnapshot(ctx context.Context, id uint64) error
	ListSnapshots(ctx context.Context) ([]client.Snapshot, error)
}

type snapshotFlags struct {
	client *clientFlags
	tenant *tenantFlags
}

func addSnapshotFlags(command *cobra.Command) snapshotFlags {
	command.Args = requireArguments
	return snapshotFlags{
		client: addClientFlags(command, defaultTimeout),
		tenant: addTenantFlags(command, "name of the tenant (default: the whole cluster)"),
	}
}

// runOnScope selects the cluster, or the tenant of openTenant.
func (f snapshotFlags) runOnScope(command *cobra.Command, run func(context.Context, printer, snapshotScope) error) error {
	return f.client.runConnected(command, func(ctx context.Context, cluster *connection) error {
		if !f.tenant.isGiven() {
			return run(ctx, cluster.printer, cluster.Client)
		}
		if err := f.tenant.requireName(); err != nil {
			return err
		}
		tenant, err := f.openTenant(ctx, command, cluster.Client)
		if err != nil {
			return err
		}
		return run(ctx, cluster.printer, tenant)
	})
}

// openTenant returns the tenant that had the name at --at, or else has it now.
// --tenant-id may refer to a deleted tenant, so the request then checks the name itself.
func (f snapshotFlags) openTenant(ctx context.Context, command *cobra.Command, cluster *client.Client) (*client.Tenant, error) {
	if command.Flags().Changed("tenant-id") {
		return cluster.OpenTenantID(f.tenant.name, client.TenantID(f.tenant.id))
	}
	return f.tenant.openTenant(ctx, cluster, getAtFlag(command))
}

func formatSnapshots(snapshots ...kvclient.Snapshot) table {
	rows := table{{"ID", "TENANT_ID", "TIMESTAMP", "TIME", "EXPIRES", "EXACT"}}
	for _, snapshot := range snapshots {
		var tenant any = snapshot.TenantID
		if snapshot.TenantID == 0 {
			tenant = "all"
		}
		rows.addRow(snapshot.ID, tenant, snapshot.Timestamp, formatTime(snapshot.Timestamp), formatTime(snapshot.ExpiresAt), snapshot.IsExact)
	}
	return rows
}

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Hold a timestamp of one tenant or of the whole cluster"}
	flags := addSnapshotFlags(command)
	ttl := addPositiveDurationFlag(command, "ttl", time.Hour, "how long the snapshot lasts")
	at := addTimestampFlag(command, "at", "timestamp to hold in place of a fresh one")
	isExact := command.Flags().Bool("exact", false, "hold only the timestamp itself, and let later versions be collected")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runOnScope(command, func(ctx context.Context, output printer, scope snapshotScope) error {
			options := listAtOption(*at)
			if *isExact {
				options = append(options, client.Exact())
			}
			snapshot, err := scope.CreateSnapshot(ctx, *ttl, options...)
			if err != nil {
				return err
			}
			return output.printResult(apijson.NewSnapshot(kvclient.Snapshot(snapshot)), formatSnapshots(kvclient.Snapshot(snapshot)))
		})
	}
	return command
}

func newSnapshotDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete ID", Short: "Release a snapshot; a tenant's token needs --tenant"}
	flags := addSnapshotFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return fmt.Errorf("snapshot ID %.64q is not an unsigned 64-bit decimal", arguments[0])
		}
		return flags.runOnScope(command, func(ctx context.Context, output printer, scope snapshotScope) error {
			if err := scope.DeleteSnapshot(ctx, id); err != nil {
				return err
			}
			return output.printResult(apijson.Empty{}, nil)
		})
	}
	return command
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List one tenant's snapshots, or every snapshot"}
	flags := addSnapshotFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runOnScope(command, func(ctx context.Context, output printer, scope snapshotScope) error {
			listed, err := scope.ListSnapshots(ctx)
			if err != nil {
				return err
			}
			snapshots := make([]kvclient.Snapshot, len(listed))
			for index, snapshot := range listed {
				snapshots[index] = kvclient.Snapshot(snapshot)
			}
			return output.printResult(apijson.NewSnapshotList(snapshots), formatSnapshots(snapshots...))
		})
	}
	return command
}
