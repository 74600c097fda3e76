package compatibility

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	putsPerStep    = 30
	requestTimeout = 5 * time.Second
	// workloadRetention makes cleanup run during a test.
	workloadRetention = 2 * time.Second
	// minRunCount runs of 2 s last several times as long as the first watermark takes: the retention, and the delay of G2.
	minRunCount = 10
)

// replaceBinaries stops all of nodes, and then starts them with binary.
func replaceBinaries(t *testing.T, binary string, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Stop())
	}
	for _, node := range nodes {
		node.Command[0] = binary
		require.NoError(t, node.Restart())
	}
}

// requireDirectoryRefused stops node, and requires that binary exits with message and leaves the identity file unchanged.
func requireDirectoryRefused(t *testing.T, node *localcluster.Node, binary, message string) {
	require.NoError(t, node.Stop())
	readIdentity := func() []byte {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "identity"))
		require.NoError(t, err)
		return content
	}
	identity := readIdentity()
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, node.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), message)
	require.Equal(t, identity, readIdentity())
}

// waitForLogLine waits for a line that matches the patterns in order.
func waitForLogLine(t *testing.T, node *localcluster.Node, patterns ...string) {
	line := regexp.MustCompile(strings.Join(patterns, ".*"))
	harness.WaitUntil(t, fmt.Sprintf("%s logs %q", node.Name, line), func() bool {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		return line.Match(log)
	})
}

func waitUntilDown(t *testing.T, observer, node *localcluster.Node) {
	harness.WaitUntil(t, node.Name+" is down in the status", func() bool {
		status, err := observer.GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(listed localcluster.NodeStatus) bool {
			return listed.Address == node.Address && listed.IsLive
		})
	})
}

func readStatus(t *testing.T, cluster *localcluster.Cluster) apijson.Status {
	return readJSON[apijson.Status](t, clustertest.BuildBinary(t),
		addConnectionFlags(cluster, "cluster", "status", "--timeout", harness.WaitTimeout.String())...)
}

// startWorkload runs binary's parcel workload until the result is called, which verifies the history against all promises.
func startWorkload(t *testing.T, binary string, cluster *localcluster.Cluster) (stopAndVerify func()) {
	historyPath := filepath.Join(t.TempDir(), "history")
	command := exec.CommandContext(t.Context(), binary, addConnectionFlags(cluster, "workload", "parcel", "--tenants", "8", "--keys", "200",
		"--concurrency", "32", "--churn-interval", "1s", "--retention", workloadRetention.String(), "--timeout", harness.WaitTimeout.String(),
		"--history", historyPath, "--runs", "/dev/stdin", "-o", "json")...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	runs, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	var isStopped atomic.Bool
	result := make(chan error, 1)
	go func() {
		summaries := bufio.NewScanner(output)
		for runCount := 0; runCount < minRunCount || !isStopped.Load(); runCount++ {
			if _, err := fmt.Fprintln(runs, "200 0s 2s"); err != nil || !summaries.Scan() {
				break // The exit status has the cause.
			}
		}
		_ = runs.Close()
		_, _ = io.Copy(io.Discard, output)
		result <- command.Wait()
	}()
	return func() {
		isStopped.Store(true)
		require.NoError(t, <-result, &diagnostics)
		report, err := runCommand(t, clustertest.BuildBinary(t), "verify", historyPath)
		require.NoError(t, err, string(report))
		t.Log(string(report))
	}
}
