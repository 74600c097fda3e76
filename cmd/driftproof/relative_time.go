package main

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
)

// resolveRelativeTimestamps counts relative flags from the cluster's time, which can be far from this machine's clock.
func resolveRelativeTimestamps(ctx context.Context, command *cobra.Command, cluster *client.Client) (err error) {
	flags := command.Flags()
	var relative []*timestampValue
	flags.Visit(func(flag *pflag.Flag) {
		if value, isTimestamp := flag.Value.(*timestampValue); isTimestamp && value.offset != nil {
			relative = append(relative, value)
		}
	})
	if len(relative) == 0 {
		return nil
	}
	// A read of the catalog sets the session timestamp, even if it finds no tenant. A tenant's token may read only its own name.
	name, _ := flags.GetString("tenant")
	if command.Parent().Name() == "tenant" {
		name = flags.Arg(0)
	}
	if name != "" {
		_, err = cluster.Tenant(ctx, name)
	} else {
		_, err = cluster.ListTenants(ctx)
	}
	now := cluster.SessionTimestamp()
	if now == 0 {
		return err
	}
	for _, value := range relative {
		value.setTimestamp(hlc.FromTime(now.Time().Add(*value.offset)))
	}
	return nil
}

// getAtFlag returns 0 if --at is absent, or if command has no such flag.
func getAtFlag(command *cobra.Command) hlc.Timestamp {
	if flag := command.Flags().Lookup("at"); flag != nil {
		return flag.Value.(*timestampValue).encoded
	}
	return 0
}
