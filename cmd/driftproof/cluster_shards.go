package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
)

type shardDocument struct {
	ShardID        uint64   `json:"shard_id,string"`
	StartTenantID  uint64   `json:"start_tenant_id,string"`
	StartKey       []byte   `json:"start_key"`
	LeaderNodeID   uint64   `json:"leader_node_id,string"`
	ReplicaNodeIDs []string `json:"replica_node_ids"`
	SizeBytes      uint64   `json:"size_bytes"`
	RequestRate    float64  `json:"request_rate"`
}

func newClusterShardsCommand() *cobra.Command {
	command := &cobra.Command{Use: "shards", Short: "List the shards with their nodes, sizes and request rates", Args: requireArguments}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			shards, err := cluster.ListShards(ctx)
			if err != nil {
				return err
			}
			documents := make([]shardDocument, len(shards))
			rows := table{{"SHARD", "START_TENANT_ID", "START_KEY", "LEADER", "REPLICAS", "MIB", "REQUESTS/S"}}
			for index, shard := range shards {
				var nodeIDs []string
				for _, id := range shard.ReplicaNodeIDs {
					nodeIDs = append(nodeIDs, strconv.FormatUint(id, 10))
				}
				documents[index] = shardDocument{
					ShardID: shard.ID, StartTenantID: shard.StartTenantID, StartKey: shard.StartKey, LeaderNodeID: shard.LeaderNodeID,
					ReplicaNodeIDs: nodeIDs, SizeBytes: shard.SizeBytes, RequestRate: shard.RequestRate,
				}
				rows.addRow(shard.ID, shard.StartTenantID, formatValue(shard.StartKey), shard.LeaderNodeID, strings.Join(nodeIDs, ","),
					fmt.Sprintf("%.1f", float64(shard.SizeBytes)/(1<<20)), fmt.Sprintf("%.0f", shard.RequestRate))
			}
			return cluster.printResult(map[string]any{"shards": documents}, rows)
		})
	}
	return command
}

func newClusterSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split [KEY]",
		Short: "Start a shard at a tenant's key, or at the tenant's beginning",
		Long:  "Start a shard at a tenant's key, or at the tenant's beginning. Halves that stay small and cold merge again after --merge-delay.",
	}
	var flags dataFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := flags.decodeKey(strings.Join(arguments, ""))
		if err != nil {
			return err
		}
		return flags.runOnTenant(command, func(ctx context.Context, cluster *connection, tenant *client.Tenant) error {
			id, err := tenant.SplitShard(ctx, key)
			if err != nil {
				return err
			}
			return cluster.printResult(map[string]string{"shard_id": strconv.FormatUint(id, 10)},
				table{{fmt.Sprintf("Shard %d starts at the key.", id)}})
		})
	}
	return command
}
