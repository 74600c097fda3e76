package blackbox

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	api "github.com/driftproof/driftproof/api/driftproof/v1"
	goclient "github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// recoveryTimeout bounds each wait for a cluster that has no active fault. It detects a hang, not slowness.
const recoveryTimeout = 2 * time.Minute

// node is an entry of cluster.json.
type node struct {
	Zone          string   `json:"zone"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"` // 0 while stopped
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// cluster controls the processes of `driftproof local`. Other goroutines than the test's may only run CLI commands.
type cluster struct {
	t         *testing.T
	binary    string
	directory string
	nodes     []*node
}

func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(recoveryTimeout)
	for err := check(); err != nil; err = check() {
		require.True(t, time.Now().Before(deadline), "timeout of %s waiting for %s: %v", recoveryTimeout, description, err)
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) startProcess(logName string, arguments ...string) int {
	logFile, err := os.OpenFile(filepath.Join(c.directory, logName), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(c.t, err)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), "DRIFTPROOF_NODE_MERGE_DELAY=1s")   // so that split shards merge again during the run
	command.Env = append(command.Env, "DRIFTPROOF_NODE_SHUTDOWN_DELAY=0s") // The test polls /readyz, but is no load balancer.
	require.NoError(c.t, command.Start())
	go func() {
		defer logFile.Close()
		_ = command.Wait() // requireRunning detects an unexpected exit
		_, _ = fmt.Fprintf(logFile, "%s: pid %d ended: %s\n", time.Now().Format(time.RFC3339Nano), command.Process.Pid, command.ProcessState)
	}()
	return command.Process.Pid
}

func (c *cluster) stopProcess(pid int, signal syscall.Signal) {
	_ = syscall.Kill(pid, signal) // the process may have exited already
	waitUntil(c.t, "a process to exit", func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("pid %d exists", pid)
		}
		return nil
	})
}

func startCluster(t *testing.T, directory string, nodeCount int, retention time.Duration) *cluster {
	c := &cluster{t: t, binary: clustertest.BuildBinary(t), directory: directory}
	pid := c.startProcess("local.log", c.binary, "local", "--nodes", strconv.Itoa(nodeCount), "--shards", "4",
		"--data-dir", directory, "--base-port", strconv.Itoa(clustertest.ReservePorts(t)), "--memory", "256MiB",
		"--retention", retention.String(), "--gc-interval", "200ms", "--fault-injection")
	t.Cleanup(func() {
		for _, n := range c.nodes {
			if n.PID != 0 {
				c.stopProcess(n.PID, syscall.SIGKILL)
			}
		}
		c.stopProcess(pid, syscall.SIGTERM)
	})
	waitUntil(t, "cluster.json", func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &struct{ Nodes *[]*node }{&c.nodes})
	})
	return c
}

func (c *cluster) requireRunning(n *node) {
	require.NoError(c.t, syscall.Kill(n.PID, 0), "node %s exited by itself", n.Address)
}

func (c *cluster) signalNode(n *node, signal syscall.Signal) {
	require.NoError(c.t, syscall.Kill(n.PID, signal), "node %s exited by itself", n.Address)
}

// stopNodes signals all the nodes before it waits for any.
func (c *cluster) stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		c.signalNode(n, signal)
	}
	for _, n := range nodes {
		c.stopProcess(n.PID, 0)
		n.PID = 0
	}
}

func (c *cluster) startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.PID = c.startProcess(filepath.Base(n.DataDirectory)+".restarted.log", n.Command...)
	}
}

func (c *cluster) setFault(n *node, name string, value any) {
	body, err := json.Marshal(map[string]any{name: value})
	require.NoError(c.t, err)
	waitUntil(c.t, "PUT /debug/faults", func() error {
		c.requireRunning(n)
		return callEndpoint(http.MethodPut, "http://"+n.HTTPAddress+"/debug/faults", string(body), &struct{}{})
	})
}

func (c *cluster) setFaults(nodes []*node, name string, value any) {
	for _, n := range nodes {
		c.setFault(n, name, value)
	}
}

// waitForReplication waits until n is live under an ID other than formerID and no shard lacks a replica, as
// docs/runbook.md requires between two disk losses. It returns n's ID.
func (c *cluster) waitForReplication(n *node, formerID string) (id string) {
	waitUntil(c.t, "full replication", func() error {
		for _, other := range c.nodes {
			c.requireRunning(other)
		}
		var status struct {
			Nodes []struct {
				ID, Address string
				Live        bool
			}
			UnavailableCount     int `json:"unavailable_shard_count"`
			UnderReplicatedCount int `json:"under_replicated_shard_count"`
		}
		if err := callEndpoint(http.MethodGet, "http://"+n.HTTPAddress+"/v1/status", "", &status); err != nil {
			return err
		}
		id = ""
		for _, entry := range status.Nodes {
			if entry.Address == n.Address && entry.Live {
				id = entry.ID
			}
		}
		if id == "" || id == formerID || status.UnavailableCount+status.UnderReplicatedCount > 0 {
			return fmt.Errorf("node %s, former ID %q, status %+v", n.Address, formerID, status)
		}
		return nil
	})
	return id
}

func (c *cluster) listEndpoints() (endpoints []string) {
	for _, n := range c.nodes {
		endpoints = append(endpoints, n.Address)
	}
	return endpoints
}

// captureCommand runs a CLI command against the cluster and returns its standard output.
func (c *cluster) captureCommand(arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.Command(c.binary, append(arguments, "--endpoints", strings.Join(c.listEndpoints(), ","))...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %.2000s%s", arguments, err, output, &standardError)
	}
	return output, nil
}

func (c *cluster) runCommand(arguments ...string) error {
	_, err := c.captureCommand(arguments...)
	return err
}

func (c *cluster) connectGoClient() *goclient.Client {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	connected, err := goclient.Connect(ctx, c.listEndpoints())
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

// connectStubs returns a gRPC stub for each node, which reconnects soon after a restart.
func (c *cluster) connectStubs() (stubs []api.DriftproofClient) {
	const delay = 100 * time.Millisecond
	parameters := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: delay, Multiplier: 1, MaxDelay: delay}, MinConnectTimeout: time.Second}
	for _, endpoint := range c.listEndpoints() {
		connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(parameters),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = connection.Close() })
		stubs = append(stubs, api.NewDriftproofClient(connection))
	}
	return stubs
}
