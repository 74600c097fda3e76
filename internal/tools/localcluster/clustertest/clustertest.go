// Package clustertest builds the driftproof binary and starts local clusters for tests. Any number
// of tests and test packages may use it in parallel. A package that does must declare
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
//
// With -short, a test skips when it asks for the binary or for ports, unless its package calls MainIncludingShort.
// Run with GOFLAGS=-race to build the nodes with the race detector too.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const commandPackage = "github.com/driftproof/driftproof/cmd/driftproof"

// BinaryVariable is the environment variable with the path of a binary that tests use instead of building one.
const BinaryVariable = "DRIFTPROOF_TEST_BINARY"

// crashPattern matches what the Go runtime prints when a process crashes or has a data race.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(?:.*\n){0,40}`)

// Main and MainIncludingShort set these.
var (
	buildDirectory  string
	runsInShortMode bool
)

// Main runs the package's tests and then removes the binary.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "driftproof-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// MainIncludingShort is Main for a package whose clusters are so few and quick that they also start with -short.
func MainIncludingShort(m *testing.M) {
	runsInShortMode = true
	Main(m)
}

// SkipIfShort skips a test with real nodes if -short is set.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() && !runsInShortMode {
		t.Skip("-short omits tests with real nodes")
	}
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain must call clustertest.Main")
	}
	if binary := os.Getenv(BinaryVariable); binary != "" {
		return binary, nil
	}
	// go test reuses a cached result unless a file that the test itself examined has changed.
	const sourceTemplate = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	sources, err := exec.Command("go", "list", "-e", "-deps", "-f", sourceTemplate, commandPackage).Output()
	if err != nil {
		return "", fmt.Errorf("go list %s: %w", commandPackage, err)
	}
	for path := range strings.Lines(string(sources)) {
		_, _ = os.Stat(strings.TrimSpace(path))
	}
	binary := filepath.Join(buildDirectory, "driftproof")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, commandPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build %s: %w\n%s", commandPackage, err, output)
	}
	return binary, nil
})

// GetBinary is BuildBinary for examples, which have no testing.TB.
func GetBinary() (string, error) { return buildOnce() }

// BuildBinary returns the path of the driftproof binary, which is built once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	SkipIfShort(t)
	binary, err := buildOnce()
	require.NoError(t, err)
	return binary
}

// ReservePorts returns a base port for up to localcluster.MaxReservedNodes nodes, held until the test ends.
func ReservePorts(t testing.TB) int {
	t.Helper()
	SkipIfShort(t)
	basePort, reservation, err := localcluster.ReservePorts(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return basePort
}

// Start starts a cluster with fault injection, and kills it when the test ends. Unset fields of
// config default to this build, 3 small nodes, 4 shards, a temporary directory and free ports. The test fails if
// a node crashes, and a failed test prints the end of each node's log.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = BuildBinary(t)
	}
	config.FaultInjection = true
	config.NodeCount = cmp.Or(config.NodeCount, 3)
	config.ShardCount = cmp.Or(config.ShardCount, 4)
	config.Memory = cmp.Or(config.Memory, "256MiB")
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.BasePort == 0 {
		config.BasePort = ReservePorts(t)
	}
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		checkLogs(t, cluster)
	})
	return cluster
}

// AddSecondNode grows a cluster of one node, which it restarts with a --join that names both, and returns the new node.
func AddSecondNode(t testing.TB, cluster *localcluster.Cluster) *localcluster.Node {
	t.Helper()
	// The node joins only after that restart, so AddNode must not wait.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := cluster.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	first := cluster.Nodes[0]
	first.Command[slices.Index(first.Command, "--join")+1] = strings.Join(cluster.Endpoints(), ",")
	require.NoError(t, first.Restart())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cluster.WaitUntilServing(ctx))
	return cluster.Nodes[1]
}

func checkLogs(t testing.TB, cluster *localcluster.Cluster) {
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		if crash := crashPattern.Find(log); crash != nil {
			t.Errorf("%s crashed:\n%s", node.Name, crash)
		}
	}
	if t.Failed() {
		for _, node := range cluster.Nodes {
			t.Logf("end of the log of %s (%s):\n%s", node.Name, node.Address, node.ReadLogTail())
		}
	}
}
