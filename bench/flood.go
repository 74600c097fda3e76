package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// newForegroundSpec returns a short parcel run at a moderate rate.
func newForegroundSpec() loadSpec {
	spec := newParcelSpec()
	spec.Rate, spec.KeyCount, spec.Warmup, spec.Duration = 20_000, 200_000, 3*time.Second, 10*time.Second
	return spec
}

func newFloodCommand() *cobra.Command {
	r, foreground := newDenseRig(), newForegroundSpec()
	flood, bulkLoad := newKVSpec(), newKVSpec()
	flood.KeyCount, bulkLoad.KeyCount, bulkLoad.ValueBytes, bulkLoad.WriteFraction = 20_000, 20_000, largeValueBytes, 1
	command := r.newClusterCommand("flood", "Latency of other tenants while one floods or bulk-loads", func(ctx context.Context, target *servers) error {
		session, err := r.startLoad(ctx, target, foreground)
		if err != nil {
			return err
		}
		defer session.close()
		result, err := session.measure(ctx, foreground)
		if err != nil {
			return err
		}
		fmt.Printf("alone: %s\n", result)
		figures := result.formatFigures("alone")
		for _, phase := range []struct {
			name string
			spec loadSpec
		}{{"flood", flood}, {"bulk_load", bulkLoad}} {
			phase.spec.TenantCount, phase.spec.Warmup, phase.spec.Duration = 1, 0, foreground.Warmup+foreground.Duration
			background, err := r.runLoad(ctx, target, phase.spec, func(ctx context.Context) (err error) {
				result, err = session.measure(ctx, foreground)
				return err
			})
			if err != nil {
				return err
			}
			fmt.Printf("%s, that tenant: %s\n%[1]s, the others: %[3]s\n", phase.name, background, result)
			figures += fmt.Sprintf("%s_ops_per_second=%.0f\n", phase.name, background.throughput) + result.formatFigures(phase.name)
		}
		fmt.Print(figures)
		return nil
	})
	addLoadFlags(command, &foreground)
	command.Flags().Float64Var(&foreground.Rate, "rate", foreground.Rate, "operations a second of the other tenants")
	command.Flags().IntVar(&flood.Concurrency, "flood-concurrency", 4096, "clients of the flood")
	command.Flags().IntVar(&bulkLoad.Concurrency, "bulk-concurrency", 256, "writers of the bulk load")
	return command
}
