package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

type usageReport struct {
	Timestamp client.Timestamp `json:"timestamp"`
	Tenants   []apijson.Usage  `json:"tenants"`
}

func newTenantUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage [NAME]",
		Short: "Show the keys, bytes and request rate of one tenant, or of all",
		Long: "Show the keys, bytes and request rate of one tenant, or of all at one timestamp. No value is read.\n" +
			"Keys and bytes are exact at that timestamp. The rate is an estimate for about the last minute.",
		Args: requireArguments,
	}
	flags := addClientFlags(command, bulkTimeout)
	at := addTimestampFlag(command, "at", "timestamp to count at")
	command.RunE = func(command *cobra.Command, names []string) error {
		return flags.runJob(command, false, func(ctx context.Context, job bulk.Job, output printer) (err error) {
			var tenant *client.Tenant
			if len(names) > 0 {
				if tenant, err = (&tenantFlags{command: command, name: names[0]}).openTenantInJob(ctx, job, *at); err != nil {
					return err
				}
			}
			report, err := measureTenants(ctx, job, tenant, *at)
			if err != nil {
				return err
			}
			rows := table{{"NAME", "ID", "KEYS", "KEY_BYTES", "VALUE_BYTES", "REQUESTS/S", "TIMESTAMP"}}
			for _, usage := range report.Tenants {
				rows.addRow(formatText(usage.Name), usage.TenantID, usage.KeyCount, usage.KeyBytes,
					usage.ValueBytes, fmt.Sprintf("%.1f", usage.RequestRate), usage.Timestamp)
			}
			return output.printResult(report, rows)
		})
	}
	return command
}

// measureTenants measures selected, or every tenant if it is nil. It holds the timestamp, because the count may outlast the retention.
func measureTenants(ctx context.Context, job bulk.Job, selected *client.Tenant, at client.Timestamp) (usageReport, error) {
	var scope bulk.SnapshotScope = job.Cluster
	if selected != nil {
		scope = selected
	}
	hold, err := job.StartHold(ctx, scope, at, bulk.HoldTTL)
	if err != nil {
		return usageReport{}, err
	}
	defer hold.Release()
	report, pageToken := usageReport{Timestamp: hold.Timestamp, Tenants: []apijson.Usage{}}, ""
	for {
		var page client.UsagePage
		err := job.CallWithoutDeadline(ctx, func(ctx context.Context) (err error) {
			if selected == nil {
				page, err = job.Cluster.ListUsage(ctx, pageToken, client.At(hold.Timestamp))
				return err
			}
			usage, err := selected.GetUsage(ctx, client.At(hold.Timestamp))
			page.Tenants = []client.Usage{usage}
			return err
		})
		if err != nil {
			return usageReport{}, err
		}
		for _, usage := range page.Tenants {
			report.Tenants = append(report.Tenants, apijson.Usage(usage))
		}
		pageToken = page.NextPageToken
		if pageToken == "" {
			return report, nil
		}
	}
}
