package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

// bulkTimeout lets a long transfer continue through failovers and stalls.
const bulkTimeout = 30 * time.Second

// runJob connects and calls run, with progress on standard error. run's context has no deadline.
func (f *clientFlags) runJob(command *cobra.Command, showsTerminalProgress bool, run func(context.Context, bulk.Job, printer) error) error {
	return f.runConnected(command, func(_ context.Context, cluster *connection) error {
		progress := bulk.StartProgress(command.ErrOrStderr(), showsTerminalProgress && isTerminal(command.ErrOrStderr()))
		defer progress.Stop()
		return run(command.Context(), bulk.Job{Cluster: cluster.Client, Timeout: cluster.timeout, Progress: progress}, cluster.printer)
	})
}

func (f *clientFlags) addZoneFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.zone, "zone", "", "prefer the replicas in this zone (default: spread the reads over all replicas)")
}

func (f *tenantFlags) openTenantInJob(ctx context.Context, job bulk.Job, at client.Timestamp) (*client.Tenant, error) {
	return bulk.Fetch(ctx, job, func(ctx context.Context) (*client.Tenant, error) { return f.openTenant(ctx, job.Cluster, at) })
}

// uncheckedSince is the value of --since-checksum for changes that continue no earlier export.
const uncheckedSince = "unchecked"

type intervalFlags struct {
	at, since     *client.Timestamp
	checksumText  *string
	sinceChecksum *bulk.Checksum
}

func addIntervalFlags(command *cobra.Command) *intervalFlags {
	return &intervalFlags{
		at:           addTimestampFlag(command, "at", "timestamp to read at"),
		since:        addTimestampFlag(command, "since", "write only the net changes after this timestamp, deletes included"),
		checksumText: command.Flags().String("since-checksum", "", "checksum that the export at --since reported, or '"+uncheckedSince+"' (required with --since)"),
	}
}

func (f *intervalFlags) parseChecksum() error {
	switch text := *f.checksumText; {
	case *f.since == 0 && text != "":
		return errors.New("--since-checksum needs --since")
	case *f.since == 0 || text == uncheckedSince:
		return nil
	case text == "":
		return errors.New("--since needs --since-checksum, which detects a restore or a rollback of the cluster: " +
			"pass the checksum that the export at that timestamp reported, or '" + uncheckedSince + "' if the changes continue no earlier export")
	default:
		f.sinceChecksum = new(bulk.Checksum)
		return f.sinceChecksum.UnmarshalText([]byte(text))
	}
}

// getInterval follows parseChecksum. A relative timestamp is final only within runJob.
func (f *intervalFlags) getInterval() bulk.Interval {
	return bulk.Interval{At: *f.at, Since: *f.since, SinceChecksum: f.sinceChecksum}
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Write a tenant at one timestamp to standard output as JSON Lines",
		Long: "Write a tenant at one timestamp to standard output as JSON Lines, in key order.\n" +
			"The timestamp and the checksum are printed to standard error. The export is complete only if the exit status is 0.",
		Example: "  driftproof export --tenant acme > acme.jsonl\n  driftproof export --tenant acme --since $T1 --since-checksum $CHECKSUM1",
		Args:    requireArguments,
	}
	flags, tenantFlags := addClientFlags(command, bulkTimeout), addTenantFlags(command, "name of the tenant (required)")
	command.Flags().Lookup("output").Hidden = true // An export has one format.
	flags.addZoneFlag(command)
	interval := addIntervalFlags(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		return cmp.Or(tenantFlags.requireName(), interval.parseChecksum())
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		// A closed pipe is then an error, after which the snapshot is released.
		signal.Ignore(syscall.SIGPIPE)
		return flags.runJob(command, !isTerminal(command.OutOrStdout()), func(ctx context.Context, job bulk.Job, output printer) error {
			tenant, err := tenantFlags.openTenantInJob(ctx, job, *interval.at)
			if err != nil {
				return err
			}
			scanned, err := job.Export(ctx, tenant, interval.getInterval(), output.writer)
			if err != nil {
				return err
			}
			job.Progress.Printf("Exported %s from tenant %s (ID %d) with checksum %s at timestamp %d",
				job.Progress.Summarize(), tenantFlags.name, tenant.Info().ID, bulk.Checksum(scanned.Checksum), scanned.Timestamp)
			return nil
		})
	}
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Apply JSON Lines from export to a tenant",
		Long: "Apply JSON Lines from export to an existing tenant. FILE - is standard input.\n" +
			`A record is {"key":"parcel/1","value":"shipped"} or {"key":"parcel/1","deleted":true}. Binary data goes in key_base64 and value_base64.`,
		Example: "  driftproof import --tenant acme acme.jsonl",
		Args:    requireArguments,
	}
	flags, tenantFlags := addClientFlags(command, bulkTimeout), addTenantFlags(command, "name of the tenant (required)")
	var options bulk.ImportOptions
	command.Flags().BoolVar(&options.AllowsEmptyInput, "allow-empty", false, "accept an input without records, which a failed export also leaves")
	command.Flags().BoolVar(&options.AllowsUnmarkedRecords, "allow-unmarked", false, "accept a filtered or rewritten export, whose completeness cannot be checked")
	command.Flags().BoolVar(&options.ClearsExpiry, "clear-expiry", false, clearExpiryUsage)
	command.Flags().BoolVar(&options.IgnoresGroupLimit, "ignore-group-limit", false, "load key groups above their size limit (needs the admin role)")
	command.PreRunE = func(*cobra.Command, []string) error { return tenantFlags.requireName() }
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, closeInput, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer closeInput()
		return flags.runJob(command, !isTerminal(input), func(ctx context.Context, job bulk.Job, output printer) error {
			tenant, err := tenantFlags.openTenantInJob(ctx, job, 0)
			if errors.Is(err, client.ErrTenantNotFound) {
				return fmt.Errorf("%w\nImport needs an existing tenant: 'driftproof tenant create %s' adds one", err, tenantFlags.name)
			}
			if err != nil {
				return err
			}
			if err := job.Import(ctx, tenant, input, options); err != nil {
				return err
			}
			timestamp := job.Cluster.SessionTimestamp()
			return reportJob(job, output, struct {
				bulk.Totals
				Timestamp client.Timestamp `json:"timestamp"`
			}{job.Progress.GetTotals(), timestamp},
				fmt.Sprintf("Imported %s into tenant %s, at or below timestamp %d", job.Progress.Summarize(), tenantFlags.name, timestamp))
		})
	}
	return command
}

// reportJob ends the progress reports and prints a job's result.
func reportJob(job bulk.Job, output printer, document any, summary string) error {
	job.Progress.Stop()
	return output.printResult(document, table{{summary}})
}
