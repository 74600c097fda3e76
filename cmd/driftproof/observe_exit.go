package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
)

func newObserveExitCommand() *cobra.Command {
	return &cobra.Command{
		Use:    exitnotice.Command,
		Short:  "Report the exit of the node that started this process",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// A terminal or a service manager signals the whole group. This process ends with its node.
			signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
			return exitnotice.Observe(os.Stdin)
		},
	}
}
