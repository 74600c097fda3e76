package node_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestDecommissionedNodeOfSecuredClusterExits(t *testing.T) {
	t.Parallel()
	exits := make(chan error, 4)
	f := &fixture{
		t: t, ctx: t.Context(), Cluster: clustertest.Start(t, localcluster.Config{IsSecure: true, OnExit: func(err error) { exits <- err }}),
	}
	_, err := f.AddNode(f.ctx)
	require.NoError(t, err)
	output, err := f.runCommand("cluster", "decommission", f.Nodes[0].Address, "--endpoints", f.Nodes[1].Address, "--cert-dir", f.Security.CertDirectory)
	require.NoError(t, err, output)
	require.Eventually(t, func() bool { return !f.Nodes[0].IsRunning() }, testTimeout, pollInterval, "the decommissioned node is still running")
	require.ErrorContains(t, <-exits, "node-1 exited (exit status 0)")
}

// systemd takes a death by SIGHUP for a clean stop, and does not restart the unit.
func TestSIGHUPDoesNotStopTheNode(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	require.NoError(t, syscall.Kill(f.Nodes[0].PID(), syscall.SIGHUP))
	_, err := f.Nodes[0].ReadMetric(f.ctx, "driftproof_ready")
	require.NoError(t, err)
	f.checkAndWrite(f.Nodes[0])
	require.NoError(t, f.Nodes[0].Stop())
}
