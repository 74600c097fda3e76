package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

func newDeleteRangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-range",
		Short: "Delete the keys of a prefix or a range",
		Long: "Delete the keys of a prefix or a range that were last written at or below one timestamp. Later writes remain.\n" +
			"The deletion is not atomic. --timeout applies to each page of keys.",
		Example: "  driftproof delete-range --tenant acme --prefix parcel/2026/",
	}
	var flags dataFlags
	flags.register(command)
	command.Flags().String("prefix", "", "only keys that start with this")
	command.Flags().String("start", "", "lower bound of the keys, inclusive")
	command.Flags().String("end", "", "upper bound of the keys, exclusive")
	at := addTimestampFlag(command, "at", "spare the keys that were written after this timestamp")
	command.MarkFlagsOneRequired("prefix", "start", "end")
	decodeBound := func(name string) ([]byte, error) {
		flag := command.Flags().Lookup(name)
		if flag.Changed && flag.Value.String() == "" {
			return nil, fmt.Errorf("--%s is empty; give it a value or omit it", name)
		}
		return flags.decodeKey(flag.Value.String())
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefix, prefixErr := decodeBound("prefix")
		start, startErr := decodeBound("start")
		end, endErr := decodeBound("end")
		if err := errors.Join(prefixErr, startErr, endErr); err != nil {
			return err
		}
		return flags.client.runConnected(command, func(ctx context.Context, cluster *connection) error {
			cluster.Observe(*flags.after)
			tenant, err := flags.tenant.openTenant(ctx, cluster.Client, 0)
			if err != nil {
				return err
			}
			job := bulk.Job{Cluster: cluster.Client, Timeout: cluster.timeout, Progress: &bulk.Progress{}}
			total, err := deleteAllPages(command.Context(), job, tenant, client.DeleteRangeQuery{Prefix: prefix, Start: start, End: end, At: *at})
			if err != nil {
				return err
			}
			return cluster.printResult(apijson.Deletion(total),
				table{{fmt.Sprintf("Deleted %d keys that were written at or below timestamp %d", total.DeletedCount, total.Timestamp)}})
		})
	}
	return command
}

// deleteAllPages repeats a page that a rate limit refuses.
func deleteAllPages(ctx context.Context, job bulk.Job, tenant *client.Tenant, query client.DeleteRangeQuery) (total client.Deletion, err error) {
	for {
		page, err := bulk.Fetch(ctx, job, func(ctx context.Context) (client.Deletion, error) { return tenant.DeleteRangePage(ctx, query) })
		if err != nil && total.Timestamp != 0 {
			err = fmt.Errorf("%w\nThe deletion is incomplete after %d keys. Repeat it with --at %d", err, total.DeletedCount, total.Timestamp)
		}
		if err != nil {
			return total, err
		}
		total.Timestamp, total.DeletedCount, query.PageToken = page.Timestamp, total.DeletedCount+page.DeletedCount, page.NextPageToken
		if query.PageToken == "" {
			return total, nil
		}
	}
}
