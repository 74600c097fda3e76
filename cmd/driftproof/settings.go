package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newClusterSetRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-retention DURATION", Short: "Change how long old versions stay readable", Args: requireArguments,
		Long: "Change how long old versions stay readable, such as 15m or 48h. Lowering it deletes older versions permanently,\n" +
			"unless a snapshot holds them, so it needs --delete-old-versions.\n" +
			"Raising it restores nothing: the safe point pauses until it is that old.",
	}
	flags := addClientFlags(command, defaultTimeout)
	isConfirmed := command.Flags().Bool("delete-old-versions", false, "confirm a lower retention, which cannot be undone")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		retention, err := time.ParseDuration(arguments[0])
		if err != nil {
			return fmt.Errorf("retention %.64q is not a duration such as 90s, 15m or 48h", arguments[0])
		}
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			setRetention := cluster.RaiseRetention
			if *isConfirmed {
				setRetention = cluster.SetRetention
			}
			if err := setRetention(ctx, retention); err != nil {
				return err
			}
			return cluster.printResult(map[string]string{"retention": retention.String()}, table{{fmt.Sprintf("The retention is %v.", retention)}})
		})
	}
	return command
}

func newClusterPauseBalancingCommand() *cobra.Command {
	return addBalancingChange(&cobra.Command{
		Use: "pause-balancing", Short: "Stop the splits, merges and moves that only even out the nodes",
		Long: "Stop merges, splits for load, and the moves and leader transfers that even out the nodes, until 'cluster resume-balancing'.\n" +
			"Repairs, drains, decommissions and splits for size continue, and a move that has begun completes.",
	}, true)
}

func newClusterResumeBalancingCommand() *cobra.Command {
	return addBalancingChange(&cobra.Command{Use: "resume-balancing", Short: "Undo 'cluster pause-balancing'"}, false)
}

func addBalancingChange(command *cobra.Command, isPaused bool) *cobra.Command {
	flags := addClientFlags(command, defaultTimeout)
	command.Args = requireArguments
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			changeSetting, message := cluster.ResumeBalancing, "Balancing is running."
			if isPaused {
				changeSetting, message = cluster.PauseBalancing, "Balancing is paused."
			}
			if err := changeSetting(ctx); err != nil {
				return err
			}
			return cluster.printResult(map[string]bool{"balancing_paused": isPaused}, table{{message}})
		})
	}
	return command
}
