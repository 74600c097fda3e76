package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// manifestNode spells out the documented names in cluster.json.
type manifestNode struct {
	Zone          string   `json:"zone"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

func (n manifestNode) makeTarget() *localcluster.Node {
	return &localcluster.Node{Name: n.Address, HTTPAddress: n.HTTPAddress}
}

func (n manifestNode) isListening() bool {
	connection, err := net.Dial("tcp", n.HTTPAddress)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil
}

func makeLocalCommand(t *testing.T, directory string, basePort int, arguments ...string) *exec.Cmd {
	for flag, value := range map[string]string{"--shards": "4", "--memory": "256MiB", "--data-dir": directory, "--base-port": fmt.Sprint(basePort)} {
		if !slices.Contains(arguments, flag) { // A repeated flag is refused.
			arguments = append(arguments, flag, value)
		}
	}
	return exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"local"}, arguments...)...)
}

// startCommand starts a command that ends with the test's context.
func startCommand(t *testing.T, command *exec.Cmd) {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait()
		if t.Failed() {
			t.Logf("output of %s:\n%s", command, &output)
		}
	})
}

// startLocal runs the local command until it has written a new cluster.json.
func startLocal(t *testing.T, directory string, basePort int) (*exec.Cmd, []manifestNode) {
	path := filepath.Join(directory, "cluster.json")
	previous, _ := os.ReadFile(path)
	command := makeLocalCommand(t, directory, basePort)
	startCommand(t, command)
	var manifest struct{ Nodes []manifestNode }
	harness.WaitUntil(t, "cluster.json is written", func() bool {
		data, err := os.ReadFile(path)
		return err == nil && string(data) != string(previous) && json.Unmarshal(data, &manifest) == nil
	})
	return command, manifest.Nodes
}

func TestLocalCommandReusesDataAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), clustertest.ReservePorts(t)
	command, nodes := startLocal(t, directory, basePort)
	require.Len(t, nodes, 3)
	for index, node := range nodes {
		require.Equal(t, []string{"a", "b", "c"}[index], node.Zone)
		require.Equal(t, fmt.Sprint("127.0.0.1:", basePort+2*index), node.Address)
		require.Equal(t, filepath.Join(directory, fmt.Sprint("node-", index+1)), node.DataDirectory)
	}
	owner := harness.CreateTenant(t, nodes[0].makeTarget(), "acme")
	expected := owner.PutKeys(t, nodes[0].makeTarget(), "key-", 10, 64)

	output, err := makeLocalCommand(t, directory, basePort).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "another local cluster is running")

	// A node that dies stays down until its command is run.
	require.NoError(t, syscall.Kill(nodes[1].PID, syscall.SIGKILL))
	harness.WaitUntil(t, "the killed node is reaped", func() bool { return syscall.Kill(nodes[1].PID, 0) != nil })
	restarted := exec.CommandContext(t.Context(), nodes[1].Command[0], nodes[1].Command[1:]...)
	startCommand(t, restarted)
	owner.RequireContents(t, nodes[1].makeTarget(), 0, expected)
	require.NoError(t, restarted.Process.Signal(syscall.SIGTERM))
	require.NoError(t, restarted.Wait())

	require.NoError(t, syscall.Kill(nodes[2].PID, syscall.SIGSTOP))
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.NoError(t, command.Wait())
	for _, node := range nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}

	output, err = makeLocalCommand(t, directory, basePort, "--nodes", "2").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "start the cluster with all its nodes")

	command, nodes = startLocal(t, directory, basePort)
	owner.RequireContents(t, nodes[2].makeTarget(), 0, expected)
	if runtime.GOOS == "linux" {
		require.NoError(t, command.Process.Kill())
	} else {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	}
	for _, node := range nodes {
		harness.WaitUntil(t, "the node has exited with its parent", func() bool { return !node.isListening() })
	}
}

func TestLocalCommandReportsStartupFailures(t *testing.T) {
	t.Parallel()
	basePort := clustertest.ReservePorts(t)
	requireFailure := func(expectedMessage string, arguments ...string) {
		t.Helper()
		directory := t.TempDir()
		output, err := makeLocalCommand(t, directory, basePort, arguments...).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, expectedMessage, string(output))
		require.NoFileExists(t, filepath.Join(directory, "cluster.json"))
	}
	requireFailure("node count is 0", "--nodes", "0")
	reservedPort := basePort
	basePort = 65533
	requireFailure("outside the port range")
	basePort = reservedPort
	requireFailure(`(?s)node-\d exited \(exit status 1\).*invalid-size`, "--memory", "invalid-size")

	takenAddress := fmt.Sprint("127.0.0.1:", basePort+3)
	listener, err := net.Listen("tcp", takenAddress)
	require.NoError(t, err)
	defer listener.Close()
	requireFailure("node-2 cannot use " + takenAddress)
}
