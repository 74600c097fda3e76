package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build, ok := debug.ReadBuildInfo()
			if !ok {
				return errors.New("this binary was built without module information")
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "driftproof %s %s %s/%s\n",
				build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
