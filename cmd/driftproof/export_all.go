package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/tools/bulk"
)

func newExportAllCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-all DIR",
		Short: "Export all tenants at one timestamp into a directory",
		Long: "Export all tenants as they were at one timestamp, each to a JSON Lines file in DIR.\n" +
			"DIR/export.json appears last, and lists the files. After a failure, repeat the command to resume it.",
		Example: "  T1=$(driftproof snapshot create --exact --ttl 49h -o json | jq -r .timestamp)   # keeps T1 readable until tomorrow\n" +
			"  driftproof export-all /billing/today --at $T1\n" +
			"  driftproof export-all /billing/tomorrow --since $T1 --since-checksum $(jq -r .checksum /billing/today/export.json)",
		Args: requireArguments,
	}
	flags := addClientFlags(command, bulkTimeout)
	flags.addZoneFlag(command)
	interval := addIntervalFlags(command)
	command.PreRunE = func(*cobra.Command, []string) error { return interval.parseChecksum() }
	concurrency := command.Flags().Int("parallel", 16, "how many tenants to export at once")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *concurrency < 1 {
			return fmt.Errorf("--parallel is %d, expected at least 1", *concurrency)
		}
		return flags.runJob(command, true, func(ctx context.Context, job bulk.Job, output printer) error {
			manifest, err := job.ExportAll(ctx, arguments[0], bulk.ExportAllOptions{Interval: interval.getInterval(), Concurrency: *concurrency})
			if err != nil {
				return err
			}
			return reportJob(job, output, manifest, fmt.Sprintf("Exported %d tenants at timestamp %d (%s). This run wrote %s",
				len(manifest.Tenants), manifest.Timestamp, formatTime(manifest.Timestamp), job.Progress.Summarize()))
		})
	}
	return command
}
