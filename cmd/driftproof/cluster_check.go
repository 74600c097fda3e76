package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
)

const defaultCheckTimeout = 30 * time.Second

func newClusterCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Compare the data on the replicas of every shard",
		Long: "Compare checksums of what each voter of a shard shows at one timestamp, while the cluster serves.\n" +
			"The exit status is 1 if replicas differ or one could not be checked. --timeout applies to each shard.",
		Args: requireArguments,
	}
	flags := addClientFlags(command, defaultCheckTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runConnected(command, func(_ context.Context, cluster *connection) error {
			checks, err := cluster.CheckReplicas(command.Context(), cluster.timeout)
			if err != nil {
				return err
			}
			return reportChecks(cluster.printer, checks)
		})
	}
	return command
}

// checkResult is the verdict on one shard.
type checkResult string

const (
	checkPassed     checkResult = "ok"
	checkMismatched checkResult = "mismatch"
	checkIncomplete checkResult = "unchecked"
)

type shardCheckDocument struct {
	ShardID   uint64                 `json:"shard_id,string"`
	Result    checkResult            `json:"result"`
	Timestamp client.Timestamp       `json:"timestamp"`
	Replicas  []replicaCheckDocument `json:"replicas"`
	Error     string                 `json:"error,omitempty"`
}

type replicaCheckDocument struct {
	NodeID    uint64 `json:"node_id,string"`
	Address   string `json:"address"`
	Checksum  string `json:"checksum,omitempty"`
	ItemCount uint64 `json:"item_count"`
	Error     string `json:"error,omitempty"`
}

func newShardCheckDocument(check client.ShardCheck) shardCheckDocument {
	document := shardCheckDocument{ShardID: check.ShardID, Result: checkPassed, Timestamp: check.Timestamp, Replicas: []replicaCheckDocument{}}
	if check.HasMismatch() {
		document.Result = checkMismatched
	} else if !check.IsComplete() {
		document.Result = checkIncomplete
	}
	if check.Err != nil {
		document.Error = check.Err.Error()
	}
	for _, replica := range check.Replicas {
		entry := replicaCheckDocument{NodeID: replica.NodeID, Address: replica.Address, ItemCount: replica.ItemCount}
		if replica.Err != nil {
			entry.Error = replica.Err.Error()
		} else {
			entry.Checksum = fmt.Sprintf("%016x", replica.Checksum)
		}
		document.Replicas = append(document.Replicas, entry)
	}
	return document
}

// reportChecks prints checks, and returns an error unless all of them passed. A table shows only the failures.
func reportChecks(output printer, checks []client.ShardCheck) error {
	var shards, failures []shardCheckDocument
	var replicaCount int
	var keyCount uint64
	for _, check := range checks {
		shard := newShardCheckDocument(check)
		shards = append(shards, shard)
		if shard.Result != checkPassed {
			failures = append(failures, shard)
			continue
		}
		replicaCount, keyCount = replicaCount+len(check.Replicas), keyCount+check.Replicas[0].ItemCount
	}
	rows := table{{fmt.Sprintf("The replicas of all %d shards agree, the catalog included (%d replicas, %d keys).", len(shards), replicaCount, keyCount)}}
	if len(failures) > 0 {
		rows = formatCheckFailures(failures)
	}
	if err := output.printResult(map[string]any{"shards": shards}, rows); err != nil || len(failures) == 0 {
		return err
	}
	return fmt.Errorf("%d of %d shards failed the check; the first is shard %d (%s)", len(failures), len(shards), failures[0].ShardID, failures[0].Result)
}

func formatCheckFailures(failures []shardCheckDocument) table {
	rows := table{{"SHARD", "RESULT", "NODE", "ADDRESS", "DETAIL"}}
	for _, shard := range failures {
		if shard.Error != "" {
			rows.addRow(shard.ShardID, shard.Result, "-", "-", formatText(shard.Error))
		}
		for _, replica := range shard.Replicas {
			detail := fmt.Sprintf("checksum %s of %d keys at %s", replica.Checksum, replica.ItemCount, shard.Timestamp)
			if replica.Error != "" {
				detail = formatText(replica.Error)
			}
			rows.addRow(shard.ShardID, shard.Result, replica.NodeID, formatText(replica.Address), detail)
		}
	}
	return rows
}
