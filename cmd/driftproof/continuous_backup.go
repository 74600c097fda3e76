package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/coordinator"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// backupStartTimeout leaves time for the controller's check of the store.
const backupStartTimeout = 30 * time.Second

func newBackupStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "start URL", Short: "Back up continuously to object storage", Args: requireArguments,
		Long: "Make the nodes upload a full backup to URL, and then every change, so that any recent moment can be restored.\n" +
			"URL is s3://BUCKET/PREFIX or file:///PATH. Each node reads the endpoint and the credentials from its --object-store-file.\n" +
			"Repeat the command to change a duration. One that you omit stays as it was for that URL.",
		Example: "  driftproof backup start s3://backups/fleet --keep 168h",
	}
	flags := addClientFlags(command, backupStartTimeout)
	addDuration := func(name, usage string, initial time.Duration) *time.Duration {
		return addPositiveDurationFlag(command, name, 0, fmt.Sprintf("%s (at first %v)", usage, initial))
	}
	flushInterval := addDuration("flush-interval", "time between uploads of the changes", coordinator.DefaultFlushInterval)
	keep := addDuration("keep", "how long a moment stays restorable; older objects are deleted", coordinator.DefaultKeep)
	maxLag := addDuration("max-lag", "how long cleanup waits for a backup that makes no progress", coordinator.DefaultMaxLag)
	isConfirmed := command.Flags().Bool("delete-old-versions", false, "confirm a lower --keep, which cannot be undone")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runBackupCall(command, func(cluster *client.Client, ctx context.Context) (client.BackupStatus, error) {
			return cluster.StartBackup(ctx, client.BackupConfig{URL: arguments[0], FlushInterval: *flushInterval, Keep: *keep, MaxLag: *maxLag, DeletesOldVersions: *isConfirmed})
		})
	}
	return command
}

func newBackupStatusCommand() *cobra.Command {
	return addBackupCall(&cobra.Command{Use: "status", Short: "Show the continuous backup and its restorable window"}, (*client.Client).GetBackupStatus)
}

func newBackupStopCommand() *cobra.Command {
	return addBackupCall(&cobra.Command{Use: "stop", Short: "Stop the continuous backup, and keep its objects"}, (*client.Client).StopBackup)
}

type backupCall func(*client.Client, context.Context) (client.BackupStatus, error)

func addBackupCall(command *cobra.Command, call backupCall) *cobra.Command {
	flags := addClientFlags(command, defaultTimeout)
	command.Args = requireArguments
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runBackupCall(command, call) }
	return command
}

func (f *clientFlags) runBackupCall(command *cobra.Command, call backupCall) error {
	return f.runConnected(command, func(ctx context.Context, cluster *connection) error {
		status, err := call(cluster.Client, ctx)
		if err != nil {
			return err
		}
		return cluster.printResult(apijson.NewBackupStatus(status), formatBackupStatus(status))
	})
}

func formatWindow(from, until client.Timestamp) string {
	if until == 0 {
		return "nothing yet"
	}
	return fmt.Sprintf("%s to %s", formatPosition(from), formatPosition(until))
}

func formatBackupStatus(status client.BackupStatus) table {
	rows := table{{"State:", string(status.State)}}
	if status.URL == "" {
		return rows
	}
	rows.addRow("URL:", formatText(status.URL))
	rows.addRow("Restorable:", formatWindow(status.RestorableFrom, status.RestorableUntil))
	for _, window := range status.EarlierWindows {
		rows.addRow("Before a gap:", formatWindow(window.From, window.Until))
	}
	if status.State != client.BackupStopped {
		rows.addRow("Lag:", status.Lag)
	}
	rows.addRow("Settings:", fmt.Sprintf("--flush-interval %v --keep %v --max-lag %v", status.FlushInterval, status.Keep, status.MaxLag))
	if status.Error != "" {
		rows.addRow("Error:", formatText(status.Error))
	}
	return rows
}
