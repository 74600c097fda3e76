package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/node"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

const unlimitedText = "unlimited"

func formatQuota(byteCount uint64) string {
	if byteCount == 0 {
		return unlimitedText
	}
	return node.ByteSize(byteCount).String()
}

func formatLimits(limits ...client.Limits) table {
	rows := table{{"NAME", "ID", "OPERATIONS_PER_SECOND", "WRITE_BYTES_PER_SECOND", "STORED_BYTES", "USED"}}
	for _, limit := range limits {
		rate, used := unlimitedText, "-"
		if limit.OperationsPerSecond != 0 {
			rate = strconv.FormatFloat(limit.OperationsPerSecond, 'f', -1, 64)
		}
		if limit.StoredBytes != 0 {
			used = fmt.Sprintf("%d%%", uint64(100*float64(limit.EstimatedStoredBytes)/float64(limit.StoredBytes)))
		}
		rows.addRow(formatText(limit.Name), limit.TenantID, rate, formatQuota(limit.WriteBytesPerSecond), formatQuota(limit.StoredBytes), used)
	}
	return rows
}

// addQuotaFlag sets *target if the flag is given. It refuses 0, as parseRate does.
func addQuotaFlag(command *cobra.Command, name, usage string, target **uint64) {
	command.Flags().Func(name, usage+", as a `size` such as 10MiB, or 'unlimited'", func(text string) error {
		var size node.ByteSize
		if text != unlimitedText && (size.Set(text) != nil || size == 0) {
			return fmt.Errorf("expected a positive size with a unit, such as 10MiB, or %q", unlimitedText)
		}
		*target = new(uint64(size))
		return nil
	})
}

// parseRate refuses 0, which a user may expect to block the tenant.
func parseRate(text string) (float64, error) {
	if text == unlimitedText {
		return 0, nil
	}
	rate, err := strconv.ParseFloat(text, 64)
	if err != nil || rate == 0 {
		return 0, fmt.Errorf("rate %.64q is neither a positive number of operations a second nor %q", text, unlimitedText)
	}
	return rate, nil
}

func newTenantSetLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-limit NAME [RATE]", Short: "Limit a tenant's operations a second, written bytes or stored bytes", Args: requireArguments,
		Long:    "Limit a tenant in the whole cluster. RATE is in operations a second. 'unlimited' removes a limit, and an omitted one stays as it is.",
		Example: "  driftproof tenant set-limit acme 5000 --write-bytes 10MiB --stored-bytes 50GiB\n  driftproof tenant set-limit acme unlimited",
	}
	flags := addClientFlags(command, defaultTimeout)
	var change client.LimitChange
	addQuotaFlag(command, "write-bytes", "the keys and values of puts and deletes in each second", &change.WriteBytesPerSecond)
	addQuotaFlag(command, "stored-bytes", "the data, with its old versions, from which puts are refused", &change.StoredBytes)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 1 {
			rate, err := parseRate(arguments[1])
			if err != nil {
				return err
			}
			change.OperationsPerSecond = &rate
		}
		if change == (client.LimitChange{}) {
			return errors.New("expected RATE, --write-bytes or --stored-bytes")
		}
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			tenant, err := cluster.Tenant(ctx, arguments[0])
			if err != nil {
				return err
			}
			if err := cluster.SetLimits(ctx, tenant.Info().ID, change); err != nil {
				return err
			}
			limits, err := cluster.GetLimits(ctx, tenant.Info())
			if err != nil {
				return fmt.Errorf("the limits are set, but reading them has failed: %w", err)
			}
			return cluster.printResult(apijson.Limits(limits), formatLimits(limits))
		})
	}
	return command
}

func newTenantLimitsCommand() *cobra.Command {
	command := &cobra.Command{Use: "limits", Short: "List the tenants that have a rate limit or a quota", Args: requireArguments}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			listed, err := cluster.ListLimits(ctx)
			if err != nil {
				return err
			}
			document := apijson.LimitList{Limits: []apijson.Limits{}}
			for _, limits := range listed {
				document.Limits = append(document.Limits, apijson.Limits(limits))
			}
			return cluster.printResult(document, formatLimits(listed...))
		})
	}
	return command
}
