package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/backup"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

// restoreFlags are the flags of restore.
type restoreFlags struct {
	*clientFlags
	tenant  *tenantFlags
	at      *client.Timestamp
	number  int
	options client.RestoreOptions
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore SOURCE",
		Short: "Write a backup into a new cluster, or one of its tenants into a running one",
		Long: "Verify a backup, then write it into a cluster that has never had a tenant.\n" +
			"SOURCE is a directory of 'driftproof backup DIR', which this command reads, or the s3:// or file:// URL\n" +
			"of a continuous backup, which the nodes read. Tenant names and IDs, keys, values, expiries,\n" +
			"rate limits and the retention are kept. Values get new timestamps, above the backup's.\n\n" +
			"With --tenant, write only that tenant, into any cluster in which its name is free.\n" +
			"It gets a new ID, and appears after all its data is written.\n" +
			"With --in-place, roll the existing tenant back instead. It keeps its ID and tokens.",
		Example: "  driftproof restore s3://backups/fleet --at 2027-01-09T12:00:00Z\n" +
			"  driftproof restore s3://backups/fleet --at -2h --tenant acme --in-place\n" +
			"  driftproof restore /backups/monday --tenant acme --as acme-monday",
		Args: requireArguments,
	}
	f := &restoreFlags{clientFlags: addClientFlags(command, bulkTimeout), tenant: addTenantFlags(command, "restore only the tenant that has this name in the backup")}
	flags := command.Flags()
	flags.Lookup("tenant-id").Usage = "the tenant's ID in the backup, if several tenants have had the name"
	f.at = addTimestampFlag(command, "at", "with a URL, the timestamp to restore (default: the newest restorable one, or the newest that has --tenant)")
	flags.IntVar(&f.number, "number", 0, "with a directory, the backup to restore, counting from 1 (default: the newest, or the newest that has --tenant)")
	flags.StringVar(&f.options.NewName, "as", "", "name of the restored tenant (default: that of --tenant)")
	flags.BoolVar(&f.options.IsInPlace, "in-place", false, "roll back the existing --tenant, while it serves")
	flags.BoolVar(&f.options.ClearsExpiry, "clear-expiry", false, clearExpiryUsage)
	flags.BoolVar(&f.options.IsVerifyOnly, "verify-only", false, "check the whole backup, or what --at or --number needs, and stop; a directory needs no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		f.options.Tenant, f.options.TenantID = f.tenant.name, client.TenantID(f.tenant.id)
		isURL := strings.HasPrefix(arguments[0], "s3://") || strings.HasPrefix(arguments[0], "file://")
		switch {
		case f.tenant.name == "" && (f.tenant.isGiven() || f.options.NewName != "" || f.options.IsInPlace):
			return errors.New("--tenant is required to restore one tenant")
		case f.tenant.hasZeroID():
			return errZeroTenantID
		case f.options.IsInPlace && f.options.NewName != "":
			return errors.New("--in-place keeps the tenant's name, so it takes no --as")
		case isURL && flags.Changed("number"):
			return errors.New("--number selects a backup of a directory; with a URL, use --at")
		case isURL:
			return f.restoreFromURL(command, arguments[0])
		}
		if err := validateDirectory("SOURCE", arguments[0]); err != nil {
			return err
		}
		if flags.Changed("at") {
			return errors.New("--at needs the s3:// or file:// URL of a continuous backup; with a directory, use --number")
		}
		return f.restoreFromDirectory(command, arguments[0])
	}
	command.AddCommand(newRestoreListCommand(), newRestoreWaitCommand(), newRestoreCancelCommand())
	return command
}

func (f *restoreFlags) restoreFromDirectory(command *cobra.Command, directory string) (err error) {
	source := &backup.TenantSource{}
	if f.options.Tenant == "" {
		source.Source, err = backup.Open(directory, f.number)
	} else {
		source, err = backup.OpenTenant(command.Context(), directory, f.number, f.options.Tenant, f.options.TenantID)
	}
	if err != nil {
		return err
	}
	if f.options.IsVerifyOnly {
		verify := source.Verify
		if f.number == 0 {
			verify = source.VerifyAll
		}
		if err := verify(command.Context()); err != nil {
			return err
		}
		return printer{writer: command.OutOrStdout(), format: *f.output}.printResult(source.Summary, table{{"Verified " + describeBackup(source.Summary)}})
	}
	source.ClearsExpiry = f.options.ClearsExpiry
	return f.runJob(command, true, func(ctx context.Context, job bulk.Job, output printer) error {
		if f.options.Tenant != "" {
			return f.restoreTenant(ctx, job, output, source)
		}
		if err := source.Restore(ctx, job); err != nil {
			return err
		}
		return reportJob(job, output, source.Summary, fmt.Sprintf("Restored %s: %s", describeBackup(source.Summary), job.Progress.Summarize()))
	})
}

func (f *restoreFlags) restoreTenant(ctx context.Context, job bulk.Job, output printer, source *backup.TenantSource) (err error) {
	var info client.TenantInfo
	var action string
	if f.options.IsInPlace {
		info, err = source.RollBack(ctx, job)
		action = fmt.Sprintf("Rolled tenant %s (ID %d) back to", info.Name, info.ID)
	} else {
		info, err = source.RestoreAs(ctx, job, cmp.Or(f.options.NewName, f.options.Tenant), bulk.HoldTTL)
		action = fmt.Sprintf("Restored tenant %s (ID %d, formerly %d) from", info.Name, info.ID, source.TenantID)
	}
	if err != nil {
		return err
	}
	return reportJob(job, output, struct {
		Tenant apijson.Tenant `json:"tenant"`
		bulk.Totals
		Backup backup.Summary `json:"backup"`
	}{apijson.NewTenant(kvclient.TenantInfo(info)), job.Progress.GetTotals(), source.Summary},
		fmt.Sprintf("%s %s: %s", action, describeBackup(source.Summary), job.Progress.Summarize()))
}
