package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/task"
)

const (
	progressInterval = 250 * time.Millisecond
	// blockedTimeout is how long a blocker must last before the command fails. A restart of another node is shorter.
	blockedTimeout = 10 * time.Second
)

func newClusterDrainCommand() *cobra.Command {
	return newNodeModeCommand("drain NODE", "Move all leaderships off a node, until undrain or its restart",
		client.NodeDrained, "drained", time.Minute)
}

func newClusterUndrainCommand() *cobra.Command {
	return newNodeModeCommand("undrain NODE", "End a drain, or cancel a decommission that is not complete",
		client.NodeActive, "active", defaultTimeout)
}

func newClusterDecommissionCommand() *cobra.Command {
	return newNodeModeCommand("decommission NODE", "Move all replicas off a node, then retire its ID and stop it",
		client.NodeDecommissioned, "decommissioned", time.Hour)
}

type nodeModeDocument struct {
	NodeID       uint64 `json:"node_id,string"`
	Mode         string `json:"mode"`
	LeaderCount  int    `json:"leader_count"`
	ReplicaCount int    `json:"replica_count"`
}

func newNodeModeCommand(use, summary string, mode client.NodeMode, modeName string, timeout time.Duration) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: summary, Args: requireArguments,
		Long: summary + ".\nNODE is an ID or a gRPC address from 'cluster status'. The cluster continues if this command ends early.",
	}
	flags := addClientFlags(command, timeout)
	command.Flag("timeout").Usage = "how long to wait until the node is " + modeName
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			startCtx, cancel := context.WithTimeout(ctx, defaultTimeout)
			defer cancel()
			ids, err := findNodeIDs(startCtx, cluster.Client, arguments)
			if err != nil {
				return err
			}
			id := ids[0]
			progress, err := cluster.SetNodeMode(startCtx, id, mode)
			if err != nil {
				return err
			}
			if progress, err = awaitNodeMode(ctx, cluster.Client, id, progress, command.ErrOrStderr()); err != nil {
				return fmt.Errorf("node %d is not %s yet (%s): %w\n%s", id, modeName, formatProgress(progress), err, formatPendingAdvice(id, progress))
			}
			if progress.Mode != mode {
				return fmt.Errorf("node %d is not %s: it has restarted, or another command has changed its mode", id, modeName)
			}
			return cluster.printResult(
				nodeModeDocument{NodeID: id, Mode: modeName, LeaderCount: progress.LeaderCount, ReplicaCount: progress.ReplicaCount},
				table{{fmt.Sprintf("Node %d is %s.", id, modeName)}})
		})
	}
	return command
}

func findNodeIDs(ctx context.Context, cluster *client.Client, names []string) (ids []uint64, err error) {
	getStatus := sync.OnceValues(func() (client.Status, error) { return cluster.Status(ctx) })
	ids = make([]uint64, len(names))
	for index, name := range names {
		if ids[index], err = findNodeID(name, getStatus); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// findNodeID returns name if it is a number, and otherwise the ID of the newest node with that address, preferably one that is not retired.
func findNodeID(name string, getStatus func() (client.Status, error)) (id uint64, err error) {
	if id, err := strconv.ParseUint(name, 10, 64); err == nil {
		return id, nil
	}
	status, err := getStatus()
	if err != nil {
		return 0, err
	}
	isRetired := true
	for _, node := range status.Nodes {
		if node.Address == name && (isRetired || !node.IsRetired) {
			id, isRetired = node.ID, node.IsRetired
		}
	}
	if id == 0 {
		return 0, fmt.Errorf("no node has the ID or gRPC address %.300q; 'driftproof cluster status' lists them.\n"+
			"A node that was declared lost may no longer be listed: name it by its ID", name)
	}
	return id, nil
}

func formatProgress(progress client.NodeProgress) string {
	if progress.WaitCause != "" {
		return "no replica left; " + progress.WaitCause
	}
	if progress.Mode == client.NodeDecommissioned {
		return fmt.Sprintf("%d leaderships and %d replicas left", progress.LeaderCount, progress.ReplicaCount)
	}
	return fmt.Sprintf("%d leaderships left", progress.LeaderCount)
}

// formatPendingAdvice omits undrain during a wait that ends by itself, because the node's ID may be retired by then.
func formatPendingAdvice(id uint64, progress client.NodeProgress) string {
	if progress.WaitCause != "" {
		return "The cluster completes the decommission without this command"
	}
	return fmt.Sprintf("The cluster keeps trying until 'driftproof cluster undrain %d'", id)
}

// awaitNodeMode prints each change of the progress, and returns the last once it is complete or has another mode.
func awaitNodeMode(ctx context.Context, cluster *client.Client, id uint64, progress client.NodeProgress, output io.Writer) (client.NodeProgress, error) {
	var printed string
	for mode, unblockedAt := progress.Mode, time.Now(); !progress.IsComplete && progress.Mode == mode; {
		line := fmt.Sprintf("Node %d: %s", id, formatProgress(progress))
		switch {
		case progress.Blocker == "":
			unblockedAt = time.Now()
		case time.Since(unblockedAt) >= blockedTimeout:
			return progress, errors.New(progress.Blocker)
		default:
			line += "; " + progress.Blocker
		}
		if line != printed {
			fmt.Fprintln(output, line)
			printed = line
		}
		if err := (task.System{}).Sleep(ctx, progressInterval); err != nil {
			return progress, err
		}
		pollCtx, cancel := context.WithTimeout(ctx, defaultTimeout)
		next, err := cluster.GetNodeProgress(pollCtx, id)
		cancel()
		if err != nil {
			next = progress
			next.Blocker = fmt.Sprintf("the catalog does not answer: %v", err)
		}
		progress = next
	}
	return progress, nil
}
