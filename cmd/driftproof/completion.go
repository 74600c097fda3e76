package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagChoices holds the values of the flags that take one of a few words, in whichever command has them.
var flagChoices = map[string][]string{
	"output":      {string(outputTable), string(outputJSON)},
	"consistency": {"lease", "quorum"},
	"role":        {"admin", "read-write", "read-only", "monitor"},
	"log-format":  {"json", "text"},
	"log-level":   {"debug", "info", "warn", "error"},
}

// addCompletions adds the completion of flag values to command and its descendants.
func addCompletions(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if choices := flagChoices[flag.Name]; choices != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
		} else if isDirectoryFlag(flag) {
			cobra.CheckErr(command.MarkFlagDirname(flag.Name))
		}
	})
	for _, child := range command.Commands() {
		addCompletions(child)
	}
}
