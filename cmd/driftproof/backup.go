package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/bulk"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy the whole cluster at one timestamp into a directory",
		Long: "Copy the whole cluster at one timestamp into DIR, while it serves.\n" +
			"If DIR holds an earlier backup, the new one is incremental. That needs the earlier one to be\n" +
			"younger than the retention period, or than the --keep-base that it was taken with.",
		Example: "  driftproof backup /backups/monday --keep-base 90m   # full, then incremental each hour",
		Args:    requireArguments,
	}
	flags := addClientFlags(command, bulkTimeout)
	flags.addZoneFlag(command)
	isFull := command.Flags().Bool("full", false, "take a full backup even if DIR holds an earlier one")
	// Off by default: it allows incremental backups further apart than the retention, but no garbage is collected meanwhile.
	// Turn it on if the disks have room for that much garbage. See journal/export-and-backup.md.
	keepBase := addPositiveDurationFlag(command, "keep-base", 0, "hold back garbage collection until the next backup, at most this long, so that it can be incremental")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runJob(command, true, func(ctx context.Context, job bulk.Job, output printer) error {
			summary, err := backup.Create(ctx, job, arguments[0], backup.Options{IsFull: *isFull, KeepBase: *keepBase})
			if err != nil {
				return err
			}
			return reportJob(job, output, summary, fmt.Sprintf("Wrote %s: %s", describeBackup(summary), job.Progress.Summarize()))
		})
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIR",
		Short: "Write a backup into a new, empty cluster",
		Long: "Verify a backup in DIR, then write it into a cluster that has never had a tenant.\n" +
			"Tenant names and IDs, keys, values, rate limits and the retention are kept.\n" +
			"Values get new timestamps, above the backup's.",
		Args: requireArguments,
	}
	flags := addClientFlags(command, bulkTimeout)
	number := command.Flags().Int("number", 0, "which backup of DIR to restore, counting from 1 (default: the newest)")
	isVerifyOnly := command.Flags().Bool("verify-only", false, "check the backup's files and stop; needs no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := backup.Open(arguments[0], *number)
		if err != nil {
			return err
		}
		if *isVerifyOnly {
			if err := source.Verify(command.Context()); err != nil {
				return err
			}
			return printer{writer: command.OutOrStdout(), format: *flags.output}.printResult(source.Summary, table{{"Verified " + describeBackup(source.Summary)}})
		}
		return flags.runJob(command, true, func(ctx context.Context, job bulk.Job, output printer) error {
			if err := source.Restore(ctx, job); err != nil {
				return err
			}
			return reportJob(job, output, source.Summary, fmt.Sprintf("Restored %s: %s", describeBackup(source.Summary), job.Progress.Summarize()))
		})
	}
	return command
}

func describeBackup(summary backup.Summary) string {
	kind := "full"
	if summary.Since != 0 {
		kind = "incremental"
	}
	return fmt.Sprintf("%s backup %d, of %d tenants at timestamp %d (%s)", kind, summary.Number, summary.TenantCount, summary.Timestamp, formatTime(summary.Timestamp))
}
