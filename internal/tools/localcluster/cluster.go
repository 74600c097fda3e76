// Package localcluster runs a cluster of real node processes on loopback, and kills, pauses and
// faults them. It serves the local and demo commands, the end-to-end tests and the benchmarks.
package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/testing/faults"
)

// ManifestName is the file in Config.Directory that lists the nodes. It is removed when a cluster
// starts, and written once every shard serves.
const ManifestName = "cluster.json"

const (
	startTimeout = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// Cluster is a running local cluster. AddNode and Stop must not run concurrently with its other methods.
type Cluster struct {
	Nodes    []*Node
	Security SecurityFiles

	config Config
	// lock is the open Config.Directory, which holds an exclusive flock.
	lock *os.File
}

// Start starts the nodes, initializes the cluster if it is new, and returns once every shard
// serves. ctx bounds only the startup. After an error no node is left running.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, lock: lock}
	if err := cluster.createCertificates(); err != nil {
		cluster.Kill()
		return nil, err
	}
	for index := range config.NodeCount {
		cluster.Nodes = append(cluster.Nodes, cluster.config.describeNode(index))
	}
	if err := cluster.start(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("another local cluster is running in %s: flock: %w", directory, err)
	}
	return file, nil
}

func (c *Cluster) start(ctx context.Context) error {
	omitted := c.config.describeNode(c.config.NodeCount)
	if _, err := os.Stat(omitted.DataDirectory); err == nil {
		return fmt.Errorf("node count is %d, but %s exists: start the cluster with all its nodes", c.config.NodeCount, omitted.DataDirectory)
	}
	for _, node := range c.Nodes {
		if err := node.checkPorts(); err != nil {
			return err
		}
	}
	if err := os.Remove(c.getManifestPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("startup exceeded %s", startTimeout))
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range c.Nodes {
		if err := startWatched(ctx, cancel, node); err != nil {
			return err
		}
	}
	if c.config.ClockOffset != 0 {
		if err := PollUntilNil(ctx, c.setClockOffsets); err != nil {
			return fmt.Errorf("set the clock offset: %w", err)
		}
	}
	if err := c.initialize(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilServing(ctx); err != nil {
		return err
	}
	if err := c.createAdminToken(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

func (c *Cluster) setClockOffsets(ctx context.Context) error {
	for _, node := range c.Nodes {
		if err := node.SetFaults(ctx, faults.Settings{ClockOffsetMS: new(c.config.ClockOffset.Milliseconds())}); err != nil {
			return err
		}
	}
	return nil
}

// startWatched starts node, and calls cancel with the reason if it exits before ctx is done.
func startWatched(ctx context.Context, cancel context.CancelCauseFunc, node *Node) error {
	if err := node.Restart(); err != nil {
		return err
	}
	exited := node.process.Load().exited
	go func() {
		select {
		case <-exited:
			cancel(node.makeExitError())
		case <-ctx.Done():
		}
	}()
	return nil
}

// initialize runs the init command on every start, since an earlier start may have been interrupted
// before it. A refusal because the cluster exists changes nothing and is a success.
func (c *Cluster) initialize(ctx context.Context) error {
	command := exec.CommandContext(ctx, c.config.Binary, "init", "--endpoints", strings.Join(c.Endpoints(), ","),
		"--shards", strconv.Itoa(c.config.ShardCount), "--nodes", strconv.Itoa(c.config.NodeCount))
	command.Env = listNodeEnvironment()
	if c.config.IsSecure {
		command.Args = append(command.Args, "--cert-dir", c.Security.CertDirectory)
	}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	started, err := startProcess(command)
	if err == nil {
		<-started.exited
		if !command.ProcessState.Success() && !strings.Contains(output.String(), "already initialized") {
			err = fmt.Errorf("%s: %s", command.ProcessState, bytes.TrimSpace(output.Bytes()))
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("init failed: %w", err)
	}
	return nil
}

// WaitUntilServing returns once every running node is ready and live, and every shard serves. No
// node may be paused or blocked.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	if err := PollUntilNil(ctx, c.checkServing); err != nil {
		return fmt.Errorf("cluster is not serving: %w", err)
	}
	return nil
}

// PollUntilNil repeats check until it returns nil. When ctx is done, it returns the last complete check's error and the cause.
func PollUntilNil(ctx context.Context, check func(context.Context) error) error {
	reason := errors.New("no check has completed")
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", reason, context.Cause(ctx))
		}
	}
}

func (c *Cluster) checkServing(ctx context.Context) error {
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !node.IsRunning() })
	if len(running) == 0 {
		return errors.New("no node is running")
	}
	for _, node := range running {
		if _, err := node.sendRequest(ctx, http.MethodGet, "/readyz", nil); err != nil {
			return err
		}
	}
	status, err := running[0].GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.ShardCount == 0 || status.UnavailableShardCount > 0 {
		return fmt.Errorf("%d of %d shards are unavailable", status.UnavailableShardCount, status.ShardCount)
	}
	for _, node := range running {
		if !slices.ContainsFunc(status.Nodes, func(listed NodeStatus) bool { return listed.Address == node.Address && listed.IsLive }) {
			return fmt.Errorf("%s is not live", node.Name)
		}
	}
	return nil
}

func (c *Cluster) getManifestPath() string { return filepath.Join(c.config.Directory, ManifestName) }

// writeManifest replaces the file atomically, because scripts poll for it.
func (c *Cluster) writeManifest() error {
	type entry struct {
		*Node
		PID int `json:"pid"`
	}
	entries := make([]entry, len(c.Nodes))
	for index, node := range c.Nodes {
		entries[index] = entry{node, node.PID()}
	}
	data, err := json.MarshalIndent(map[string]any{"nodes": entries}, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := c.getManifestPath() + ".tmp"
	if err := os.WriteFile(temporaryPath, append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, c.getManifestPath())
}

// AddNode starts one more node, on the next ports and in the next zone, and waits as WaitUntilServing does.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	return c.AddNodeWithBinary(ctx, c.config.Binary)
}

// AddNodeWithBinary is AddNode with the executable at the absolute path binary.
func (c *Cluster) AddNodeWithBinary(ctx context.Context, binary string) (*Node, error) {
	config := c.config
	config.Binary = binary
	node := config.describeNode(len(c.Nodes))
	if err := node.checkPorts(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := startWatched(ctx, cancel, node); err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, node)
	if err := c.WaitUntilServing(ctx); err != nil {
		return nil, err
	}
	return node, c.writeManifest()
}

// Endpoints returns the gRPC addresses of all nodes.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		endpoints[index] = node.Address
	}
	return endpoints
}

// FindNode returns the node with a gRPC address, or nil.
func (c *Cluster) FindNode(address string) *Node {
	if index := slices.Index(c.Endpoints(), address); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// Stop shuts all nodes down in parallel and releases the directory, whose data stays. It reports
// the nodes that did not exit cleanly.
func (c *Cluster) Stop() error {
	failures := make([]error, len(c.Nodes))
	var stopping sync.WaitGroup
	for index, node := range c.Nodes {
		stopping.Go(func() { failures[index] = node.Stop() })
	}
	stopping.Wait()
	_ = c.lock.Close()
	return errors.Join(failures...)
}

// Kill is Stop with SIGKILL, for a cluster whose data is about to be discarded.
func (c *Cluster) Kill() {
	for _, node := range c.Nodes {
		node.Kill()
	}
	_ = c.lock.Close()
}
