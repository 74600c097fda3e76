package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check recorded histories against the promises",
		Long: "Check the history files of all processes of a run against the promises.\n" +
			"The exit status is 1 if a promise is violated or could not be checked.",
		Args: requireArguments,
	}
	options, flags := checker.DefaultOptions(), command.Flags()
	flags.DurationVar(&options.Retention, "retention", 0, "the cluster's retention (default: as recorded)")
	flags.DurationVar(&options.MaxClockSkew, "max-clock-skew", options.MaxClockSkew, "the cluster's skew bound")
	flags.DurationVar(&options.CeilingWindow, "ceiling-window", options.CeilingWindow, "how far a ceiling is ahead of the clock")
	flags.DurationVar(&options.ClockOffset, "clock-offset", 0, "largest offset of a serving node's clock, if above the recorded one")
	flags.DurationVar(&options.ClockUncertainty, "clock-uncertainty", 0, "largest difference between the recording hosts' clocks; required for several hosts")
	notExercised := flags.StringSlice("not-exercised", nil,
		"promises that may lack evidence: durability, timestamp-order, exact-reads, cleanup, clock-bound, current-reads")
	linearizability := flags.Bool("linearizability", false, "also search for a legal order of each key's operations, without timestamps")
	searchTimeout := addPositiveDurationFlag(command, "linearizability-timeout", time.Minute, "limit of that search on one key; exceeding it fails")
	output := addOutputFlag(command)

	command.RunE = func(command *cobra.Command, paths []string) error {
		if lowest := min(options.Retention, options.MaxClockSkew, options.CeilingWindow, options.ClockOffset, options.ClockUncertainty); lowest < 0 {
			return fmt.Errorf("a duration flag is %s, below the minimum of 0", lowest)
		}
		for _, name := range *notExercised {
			promise, err := checker.ParsePromise(name)
			if err != nil {
				return fmt.Errorf("--not-exercised: %w", err)
			}
			options.NotExercised = append(options.NotExercised, promise)
		}
		if *linearizability {
			options.LinearizabilityTimeout = *searchTimeout
		}
		report := checker.Check(history.Load(paths...), options)
		return errors.Join(printReport(command, *output, report), report.Err())
	}
	return command
}

// printReport writes report to standard output as its text or as JSON.
func printReport(command *cobra.Command, format outputFormat, report fmt.Stringer) error {
	if format == outputJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), report)
	return err
}
