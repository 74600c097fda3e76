package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/testing/chaos"
)

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run a temporary cluster under load and overlapping faults, and check every promise",
		Long: "Starts a cluster on free ports and runs the parcel workload while a seeded schedule injects faults. Then it heals\n" +
			"the cluster, requires progress while one node has failed, reads everything back, compares the replicas and checks the history.\n" +
			"The timeline goes to standard error. After a failure the exit status is 1, and the data, logs and histories are kept.",
		Example: "  driftproof chaos --duration 10m --faults kill,pause,split,merge",
		Args:    cobra.NoArgs,
	}
	config, flags := chaos.DefaultConfig(), command.Flags()
	flags.DurationVar(&config.Duration, "duration", config.Duration, "how long the load and the faults run")
	seed := flags.Uint64("seed", 0, "seed of the fault schedule and the workload (default: random)")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of nodes, across three zones")
	flags.IntVar(&config.ShardCount, "shards", config.ShardCount, "initial number of shards")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "operations offered each second")
	flags.StringVar(&config.Memory, "memory", config.Memory, "each node's --memory")
	flags.StringSliceVar(&config.Faults, "faults", nil, "comma-separated subset of "+strings.Join(chaos.ListFaults(), ", ")+" (default: all)")
	flags.StringVar(&config.Directory, "dir", "", "existing directory in which the run makes its own (default: the temporary directory)")
	output := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if flags.Changed("seed") {
			config.Seed = *seed
		}
		config.Timeline = command.ErrOrStderr()
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
		result, err := chaos.Run(command.Context(), config)
		if err != nil {
			return describeInterruption(command, err)
		}
		return errors.Join(printReport(command, *output, result), result.Err())
	}
	return command
}
