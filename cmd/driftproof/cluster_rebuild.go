package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// rebuildTimeout covers a status without the catalog, and two attempts.
const rebuildTimeout = 2 * time.Minute

type rebuildDocument struct {
	IsPlan          bool                   `json:"is_plan"`
	ReadableFrom    client.Timestamp       `json:"readable_from"`
	Shards          []rebuiltShardDocument `json:"shards"`
	EarlierShardIDs []string               `json:"earlier_shard_ids,omitempty"`
}

type rebuiltShardDocument struct {
	ID            uint64           `json:"shard_id,string"`
	FormerID      uint64           `json:"former_shard_id,string"`
	NodeID        uint64           `json:"node_id,string"`
	CompleteUntil client.Timestamp `json:"complete_until"`
	Tenants       []string         `json:"tenants,omitempty"`
}

func newClusterRebuildCommand() *cobra.Command {
	const summary = "Replace the shards that have lost a majority, from their surviving replicas"
	command := &cobra.Command{
		Use: "rebuild NODE...", Short: summary, Args: requireArguments,
		Long: summary + ".\nEach NODE is the ID or gRPC address of a node whose disk is gone and whose machine is off. All other nodes must answer.\n" +
			"Without --accept-data-loss the command only says what may be lost.",
	}
	flags := addClientFlags(command, rebuildTimeout)
	isAccepted := command.Flags().Bool("accept-data-loss", false, "declare the nodes lost and rebuild, which cannot be undone")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			ids, err := findNodeIDs(ctx, cluster.Client, arguments)
			if err != nil {
				return err
			}
			request := cluster.PlanRebuild
			if *isAccepted {
				request = cluster.RebuildShards
			}
			result, err := request(ctx, ids...)
			if err != nil {
				// The status omits a lost node once its shards are replaced, so its address no longer resolves.
				if idArguments := apijson.FormatIDs(ids); *isAccepted && !slices.Equal(idArguments, arguments) {
					return fmt.Errorf("%w\nIf you repeat the command, name the nodes by their IDs: %s", err, strings.Join(idArguments, " "))
				}
				return err
			}
			document := rebuildDocument{IsPlan: !*isAccepted, ReadableFrom: result.ReadableFrom, Shards: []rebuiltShardDocument{}}
			for _, shard := range result.Shards {
				document.Shards = append(document.Shards, rebuiltShardDocument(shard))
			}
			document.EarlierShardIDs = apijson.FormatIDs(result.EarlierShardIDs)
			return cluster.printResult(document, append(formatRebuild(document, ids), formatEarlierShards(result.EarlierShardIDs)...))
		})
	}
	return command
}

func formatEarlierShards(shardIDs []uint64) table {
	if len(shardIDs) == 0 {
		return nil
	}
	return table{
		{fmt.Sprintf("An earlier rebuild or attempt has replaced keys of %s, and may have lost writes that this result does not list.", formatIDs("shard", shardIDs))},
		{"Its plan and its node's log have the tenants and times. Take a full backup now."},
	}
}

func formatRebuild(document rebuildDocument, nodeIDs []uint64) table {
	if len(document.Shards) == 0 {
		return table{{fmt.Sprintf("Every shard has a majority without %s.", formatIDs("node", nodeIDs))}}
	}
	rows := table{{"FORMER_SHARD", "NODE", "MAY_BE_LOST", "TENANTS"}}
	for _, shard := range document.Shards {
		tenants := strings.Join(shard.Tenants[:min(len(shard.Tenants), maxListedCount)], ", ")
		if len(shard.Tenants) > maxListedCount {
			tenants += fmt.Sprintf(" and %d more, which --output json lists", len(shard.Tenants)-maxListedCount)
		}
		switch {
		case shard.FormerID == 0:
			rows.addRow("none", shard.NodeID, "all keys", tenants)
		case shard.CompleteUntil.UnixMilli() == 0: // The survivor has applied no write.
			rows.addRow(shard.FormerID, shard.NodeID, "all keys", tenants)
		default:
			rows.addRow(shard.FormerID, shard.NodeID, "writes after "+shard.CompleteUntil.Time().UTC().Format(time.RFC3339Nano), tenants)
		}
	}
	if document.IsPlan {
		rows.addRow("Nothing has changed. To rebuild these shards, repeat the command with --accept-data-loss.")
	} else {
		rows.addRow(fmt.Sprintf("Rebuilt. These shards refuse timestamps below %s, also those of snapshots. Take a full backup now.",
			document.ReadableFrom))
	}
	return rows
}
