package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/node"
)

func newNodeMoveCommand() *cobra.Command {
	var dataDirectory, address string
	command := &cobra.Command{
		Use:   "move",
		Short: "Retire a stopped node's data directory at its address",
		Long: "Bind a stopped node's data directory to a new address. The directory and its later copies start only there,\n" +
			"so run this before you copy it. The node of an unreplicated cluster needs it for any change of its address.",
		Example: "  driftproof node move --data-dir /var/lib/driftproof --to 10.0.0.2:7400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if dataDirectory == "" || address == "" {
				return errors.New("--data-dir and --to are required")
			}
			nodeID, err := node.Move(dataDirectory, address)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Node %d now starts only at %s. You can copy %s there.\n", nodeID, address, dataDirectory)
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the node's data directory (required)")
	command.Flags().StringVar(&address, "to", "", "the node's new --advertise address, or its --listen address without that flag (required)")
	return command
}
