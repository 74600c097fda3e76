package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// declareLostTimeout covers a status without the catalog, and two rounds of requests to all nodes.
	declareLostTimeout = 30 * time.Second
	// maxListedCount bounds the waits in the status table, and the IDs in one of its lines.
	maxListedCount = 10
)

type lossDocument struct {
	NodeIDs          []string                  `json:"node_ids"`
	UnconfirmedNodes []apijson.UnconfirmedNode `json:"unconfirmed_nodes"`
}

func newClusterDeclareLostCommand() *cobra.Command {
	const summary = "Permanently retire nodes whose disks are gone, so that no shard waits for them"
	command := &cobra.Command{
		Use: "declare-lost NODE...", Short: summary, Args: requireArguments,
		Long: summary + ".\nNODE is an ID or a gRPC address from 'cluster status'. The command works without the catalog, and cannot be undone:\n" +
			"a lost node that returns moves its data aside and joins under a new ID. It refuses a node that answers, and one\n" +
			"with a shard of which the nodes that answer are no majority.",
	}
	flags := addClientFlags(command, declareLostTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runConnected(command, func(ctx context.Context, cluster *connection) error {
			ids, err := findNodeIDs(ctx, cluster.Client, arguments)
			if err != nil {
				return err
			}
			unconfirmed, err := cluster.DeclareNodesLost(ctx, ids...)
			if err != nil {
				return err
			}
			document := lossDocument{NodeIDs: apijson.FormatIDs(ids), UnconfirmedNodes: []apijson.UnconfirmedNode{}}
			rows := table{{fmt.Sprintf("Declared %s lost.", formatIDs("node", ids))}, {"Every other node has confirmed it."}}
			for _, node := range unconfirmed {
				document.UnconfirmedNodes = append(document.UnconfirmedNodes, apijson.UnconfirmedNode(node))
				rows[1] = []string{"These nodes have not confirmed it, and will learn it from their peers:"}
				rows.addRow(fmt.Sprintf("  node %d at %s", node.ID, formatText(node.Address)))
			}
			return cluster.printResult(document, rows)
		})
	}
	return command
}

func formatIDs(noun string, ids []uint64) string {
	text := pluralizeNoun(noun, len(ids)) + " " + strings.Join(apijson.FormatIDs(ids[:min(len(ids), maxListedCount)]), ", ")
	if len(ids) > maxListedCount {
		text += fmt.Sprintf(" and %d more", len(ids)-maxListedCount)
	}
	return text
}

// formatRecoveryWaits ends with one command for all nodes that can be declared lost.
func formatRecoveryWaits(waits []client.RecoveryWait) (rows table) {
	var declarableIDs []uint64
	for index, wait := range waits {
		if index < maxListedCount {
			rows.addRow("Waiting:", fmt.Sprintf("%s for node %d at %s. %s",
				formatIDs("shard", wait.ShardIDs), wait.NodeID, formatText(wait.Address), formatText(wait.Remedy)))
		}
		if wait.Command != "" {
			declarableIDs = append(declarableIDs, wait.NodeID)
		}
	}
	if len(waits) > maxListedCount {
		rows.addRow("Waiting:", fmt.Sprintf("for %d more nodes, which --output json lists", len(waits)-maxListedCount))
	}
	if len(declarableIDs) > 0 {
		rows.addRow("If lost:", wire.FormatDeclareLostCommand(declarableIDs...))
	}
	return rows
}

func newRecoveryWaitDocuments(waits []client.RecoveryWait) []apijson.RecoveryWait {
	documents := make([]apijson.RecoveryWait, len(waits))
	for index, wait := range waits {
		documents[index] = apijson.RecoveryWait{
			NodeID: wait.NodeID, Address: wait.Address, ShardIDs: apijson.FormatIDs(wait.ShardIDs), Remedy: wait.Remedy, Command: wait.Command,
		}
	}
	return documents
}
