package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// watchFlags are the flags of watch.
type watchFlags struct {
	dataFlags
	query                   client.WatchQuery
	key, prefix, start, end string
	since                   *client.Timestamp
	isAllTenants            bool
	cursorPath              string
	partitionCount          int
	// cursorFile is nil without --cursor-file.
	cursorFile *cursorFile
	output     cursorOutput
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print every change of a key, a range, a tenant or all tenants, until interrupted",
		Example: "  driftproof watch --tenant acme --prefix parcel/ --cursor-file parcels.cursor\n" +
			"  driftproof watch --all-tenants --initial-scan --cursor-file feed.cursor --partitions 4",
	}
	f, flags := &watchFlags{}, command.Flags()
	f.register(command)
	flags.Lookup("tenant").Usage = "name of the tenant (required without --all-tenants)"
	flags.Lookup("timeout").Usage = "deadline for the start of the watch"
	flags.BoolVar(&f.isAllTenants, "all-tenants", false, "watch all tenants, with their creations and deletions")
	flags.StringVar(&f.key, "key", "", "only this key")
	flags.StringVar(&f.prefix, "prefix", "", "only keys that start with this")
	flags.StringVar(&f.start, "start", "", "lower bound of the keys, inclusive")
	flags.StringVar(&f.end, "end", "", "upper bound of the keys, exclusive")
	f.since = addTimestampFlag(command, "since", "start above this timestamp, unless the cursor file exists")
	flags.BoolVar(&f.query.WithInitialScan, "initial-scan", false, "first print the values at the start, unless the cursor file exists")
	flags.BoolVar(&f.query.IsKeysOnly, "keys-only", false, "omit the values")
	flags.StringVar(&f.cursorPath, "cursor-file", "", "continue from the cursor in this file, if it exists, and save each new cursor there unless the output is a pipe")
	flags.IntVar(&f.partitionCount, "partitions", 0, "print no change, and divide the watch between this many new cursor files, whose names end in .1, .2 and so on")
	maxDelay := addPositiveDurationFlag(command, "max-delay", 0, "longest wait of a change for others (default 2ms, or 50ms for all tenants)")
	progressInterval := addPositiveDurationFlag(command, "progress-interval", 0, "how often the cursor of idle keys advances (default 1s)")
	hold := addPositiveDurationFlag(command, "hold", 0, "keep the cursor valid for this long after the watch ends, by a snapshot")
	for _, name := range []string{"tenant", "tenant-id"} {
		command.MarkFlagsMutuallyExclusive("all-tenants", name)
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("partitions") && (f.cursorPath == "" || f.partitionCount < 1) {
			return errors.New("--partitions needs a positive number, and --cursor-file for the names of the new files")
		}
		if f.isAllTenants {
			return nil
		}
		return f.tenant.requireName()
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		f.query.MaxDelay, f.query.ProgressInterval, f.query.Hold = *maxDelay, *progressInterval, *hold
		return f.run(command)
	}
	return command
}

func (f *watchFlags) run(command *cobra.Command) error {
	var errs [4]error
	if f.key != "" {
		f.query.Key, errs[0] = f.decodeKey(f.key)
	}
	f.query.Prefix, errs[1] = f.decodeKey(f.prefix)
	f.query.Start, errs[2] = f.decodeKey(f.start)
	f.query.End, errs[3] = f.decodeKey(f.end)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if f.cursorPath != "" {
		if err := f.loadCursor(command); err != nil {
			return err
		}
	}
	return f.client.runConnected(command, func(ctx context.Context, cluster *connection) error {
		events, err := f.openWatch(ctx, command.Context(), cluster)
		if err != nil {
			return err
		}
		for event, err := range events {
			switch {
			case errors.Is(err, context.Canceled) && f.partitionCount == 0: // A signal is the normal end.
				return nil
			case err != nil:
				return err
			case f.partitionCount > 0:
				return savePartitions(cluster.printer, f.cursorPath, event.Cursor, f.partitionCount)
			}
			if err := f.recordCursor(event); err != nil {
				return err
			}
			if err := f.printEvent(cluster.printer, kvclient.Event(event)); err != nil {
				return err
			}
		}
		return nil
	})
}

// partitionPathPattern matches the names that savePartitions gives.
var partitionPathPattern = regexp.MustCompile(`\.[1-9][0-9]{0,3}$`)

// loadCursor reads the cursor file, and refuses a use of it that could lose changes or print those of other partitions.
func (f *watchFlags) loadCursor(command *cobra.Command) (err error) {
	if f.cursorFile, err = openCursorFile(f.cursorPath); err != nil {
		return err
	}
	if f.query.Cursor = f.cursorFile.cursor; f.partitionCount > 0 {
		return nil
	}
	if f.query.Cursor == "" && partitionPathPattern.MatchString(f.cursorPath) {
		return fmt.Errorf("--cursor-file %q names a partition, and does not exist; create it with --partitions, or give a new watch a name that does not end in a number", f.cursorPath)
	}
	if f.output, err = inspectCursorOutput(os.Stdout); err != nil || !f.output.isPipe {
		return err
	}
	if *f.client.output != outputJSON {
		return errors.New("the output is a pipe, whose reader could miss the changes that --cursor-file has passed; " +
			"redirect it to a file, or pass '-o json' and let the reader save the cursor of each resolved event")
	}
	command.PrintErrf("The output is a pipe, so its reader must write the cursor of each resolved event to %q.\n", f.cursorPath)
	return nil
}

// recordCursor saves the cursor of a resolved event. With a pipe it saves only the start of a new watch, which precedes all output.
func (f *watchFlags) recordCursor(event client.Event) error {
	if f.cursorFile == nil || event.Type != client.EventResolved || (f.output.isPipe && f.cursorFile.cursor != "") {
		return nil
	}
	f.cursorFile.cursor = event.Cursor
	return f.cursorFile.saveCursorAfter(f.output, event.Cursor)
}

// openWatch finds the tenant within ctx. A cursor and --since continue a tenant that may have been deleted since.
func (f *watchFlags) openWatch(ctx, watching context.Context, cluster *connection) (_ iter.Seq2[client.Event, error], err error) {
	cluster.Observe(*f.after)
	query := f.query
	if query.StartTimeout, query.Since = cluster.timeout, *f.since; query.Cursor != "" {
		query.Since, query.WithInitialScan = 0, false
	}
	if f.isAllTenants {
		return cluster.Watch(watching, query), nil
	}
	var tenant *client.Tenant
	if f.tenant.command.Flags().Changed("tenant-id") {
		tenant, err = cluster.OpenTenantID(f.tenant.name, client.TenantID(f.tenant.id))
	} else if id := kvclient.PeekCursorTenant(query.Cursor); id != 0 {
		tenant, err = cluster.OpenTenantID(f.tenant.name, id)
	} else if tenant, err = f.tenant.openTenant(ctx, cluster.Client, query.Since); errors.Is(err, client.ErrTenantNotFound) && query.Since != 0 {
		tenant, err = f.tenant.openTenant(ctx, cluster.Client, 0)
	}
	if err != nil {
		return nil, err
	}
	return tenant.Watch(watching, query), nil
}

// printEvent prints a line of the HTTP API, or a row without the resolved events.
func (f *watchFlags) printEvent(output printer, event kvclient.Event) error {
	if output.format == outputJSON {
		_, err := output.writer.Write(apijson.AppendEvent(nil, &event, f.query.IsKeysOnly))
		return err
	}
	if event.Type == client.EventResolved {
		return nil
	}
	cells := []string{event.Timestamp.String(), string(event.Type)}
	if f.isAllTenants {
		cells = append(cells, fmt.Sprint(event.TenantID))
	}
	if name := event.TenantName + string(event.Key); name != "" {
		cells = append(cells, formatText(name))
	}
	if event.Type == client.EventPut && !f.query.IsKeysOnly {
		cells = append(cells, formatValue(event.Value))
	}
	_, err := fmt.Fprintln(output.writer, strings.Join(cells, "\t"))
	return err
}

// savePartitions replaces no file, because its consumer would lose or repeat events.
func savePartitions(output printer, path, cursor string, count int) error {
	cursors, err := client.PartitionCursor(cursor, count)
	if err != nil {
		return err
	}
	if len(cursors) < count {
		return fmt.Errorf("--partitions is %d, but each partition needs a shard and the keys are in %d; lower it, or add shards with 'driftproof cluster split'", count, len(cursors))
	}
	files, paths, rows := make([]*cursorFile, len(cursors)), make([]string, len(cursors)), make(table, len(cursors))
	for index := range cursors {
		paths[index] = fmt.Sprintf("%s.%d", path, index+1)
		if files[index], err = openCursorFile(paths[index]); err != nil {
			return err
		}
		if files[index].cursor != "" {
			return fmt.Errorf("%q exists; delete it, or give --cursor-file another name", paths[index])
		}
	}
	for index, file := range files {
		if err := file.saveCursor(cursors[index]); err != nil {
			return err
		}
		rows[index] = paths[index : index+1]
	}
	return output.printResult(map[string][]string{"cursor_files": paths}, rows)
}
