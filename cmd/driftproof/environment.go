package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// nodeVariablePrefix keeps a node's variables apart from a client's, such as DRIFTPROOF_CERT_DIR.
const nodeVariablePrefix = "DRIFTPROOF_NODE_"

// applyNodeVariables sets each flag that the command line omits from its environment variable, unless that is empty.
func applyNodeVariables(command *cobra.Command, _ []string) (err error) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		name := nodeVariablePrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if setErr := command.Flags().Set(flag.Name, value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("$%s: %w", name, setErr))
			}
		}
	})
	return errors.Join(err, validateDirectories(command, nil))
}
