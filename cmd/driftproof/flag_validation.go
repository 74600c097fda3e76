package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// emptyValueFlags mean the same when they are empty as when they are absent.
	emptyValueFlags = []string{"prefix", "start", "end", "page-token", "description", "join", "not-exercised"}
	// overridableFlags select no data, so the last of several values applies.
	overridableFlags = []string{"output", "timeout"}
	// overridableCommands are started by launchers that append flags to a list of defaults.
	overridableCommands = []string{"node", "workload"}
)

// validateFlags refuses the flags in arguments that pflag accepts with another meaning than the caller intended: an
// empty value or a missing one, which an unset shell variable leaves, and two different values.
func validateFlags(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing {
		return nil
	}
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	isOverridable := slices.ContainsFunc(strings.Fields(command.CommandPath()), func(name string) bool {
		return slices.Contains(overridableCommands, name)
	})
	values := map[string]string{}
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		previous, isRepeated := values[flag.Name]
		values[flag.Name] = value
		_, isList := flag.Value.(pflag.SliceValue)
		next, _, _ := strings.Cut(value, "=")
		switch {
		case value == "" && !slices.Contains(emptyValueFlags, flag.Name):
			return fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name)
		case isFlag(flags, next) && !slices.Contains(arguments, "--"+flag.Name+"="+value):
			return fmt.Errorf("--%s has no value before the flag %s; if that is the value, write --%[1]s=VALUE", flag.Name, next)
		case isRepeated && previous != value && !isList && !isOverridable && !slices.Contains(overridableFlags, flag.Name):
			return fmt.Errorf("--%s is given twice with different values, expected once", flag.Name)
		}
		return nil
	})
}

// isFlag reports whether argument is a long flag of flags, or starts with one of their shorthands.
func isFlag(flags *pflag.FlagSet, argument string) bool {
	if name, isLong := strings.CutPrefix(argument, "--"); isLong {
		return flags.Lookup(name) != nil
	}
	return len(argument) >= 2 && argument[0] == '-' && flags.ShorthandLookup(argument[1:2]) != nil
}
