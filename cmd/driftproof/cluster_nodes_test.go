package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestUndrainIsNotAdvisedForARetiredNode(t *testing.T) {
	moving := client.NodeProgress{Mode: client.NodeDecommissioned, ReplicaCount: 1}
	require.Contains(t, formatPendingAdvice(4, moving), "cluster undrain 4")
	retired := client.NodeProgress{Mode: client.NodeDecommissioned, WaitCause: "waiting for the other nodes to learn that its ID is retired"}
	require.NotContains(t, formatPendingAdvice(4, retired), "undrain")
}

func TestProgressOfADecommissionNamesItsWaitCause(t *testing.T) {
	progress := client.NodeProgress{Mode: client.NodeDecommissioned, WaitCause: "waiting for the node to confirm that it is empty"}
	require.Contains(t, formatProgress(progress), progress.WaitCause)
}
