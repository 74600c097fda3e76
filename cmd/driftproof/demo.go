package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/testing/demo"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a temporary cluster under load and faults, and check every promise",
		Long: "Starts three nodes on free ports, runs the parcel workload with skewed clocks, tenant churn and cleanup,\n" +
			"kills and restarts a leader, and checks the recorded history. It takes about 20 s and leaves nothing behind.",
		Args: cobra.NoArgs,
	}
	output := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		result, err := demo.Run(command.Context(), binary, command.ErrOrStderr())
		if err != nil {
			return describeInterruption(command, err)
		}
		return errors.Join(printReport(command, *output, result), result.Summary.Err(), result.Report.Err())
	}
	return command
}
