// Package transfer tests follower reads, export, import, backup and restore against real node processes.
package transfer

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

const (
	waitTimeout   = time.Minute
	pollInterval  = 20 * time.Millisecond
	uncheckedFlag = "--since-checksum=unchecked"
)

var fastCleanup = localcluster.Config{Retention: time.Second, GCInterval: 100 * time.Millisecond}

func TestMain(m *testing.M) { clustertest.Main(m) }

type fixture struct {
	*localcluster.Cluster
	t     *testing.T
	store *client.Client
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, config), t: t}
	f.store = f.connect()
	return f
}

func (f *fixture) connect(options ...client.ConnectOption) *client.Client {
	store, err := client.Connect(f.t.Context(), f.Endpoints(), options...)
	require.NoError(f.t, err)
	f.t.Cleanup(store.Close)
	return store
}

// createTenant stores pairs, which alternates keys and values.
func (f *fixture) createTenant(name string, pairs ...string) *client.Tenant {
	tenant, err := f.store.CreateTenant(f.t.Context(), name)
	require.NoError(f.t, err)
	f.put(tenant, pairs...)
	return tenant
}

func (f *fixture) deleteTenant(tenant *client.Tenant) {
	_, err := f.store.DeleteTenant(f.t.Context(), tenant.Info().Name, tenant.Info().ID)
	require.NoError(f.t, err)
}

func (f *fixture) put(tenant *client.Tenant, pairs ...string) (timestamp client.Timestamp) {
	for index := 0; index < len(pairs); index += 2 {
		var err error
		timestamp, err = tenant.Put(f.t.Context(), []byte(pairs[index]), []byte(pairs[index+1]))
		require.NoError(f.t, err)
	}
	return timestamp
}

func (f *fixture) delete(tenant *client.Tenant, key string) client.Timestamp {
	timestamp, err := tenant.Delete(f.t.Context(), []byte(key))
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) readTenant(tenant *client.Tenant, options ...client.ReadOption) map[string]string {
	values := map[string]string{}
	for item, err := range tenant.Scan(f.t.Context(), client.ScanQuery{}, options...) {
		require.NoError(f.t, err)
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

func (f *fixture) listSnapshots() []client.Snapshot {
	snapshots, err := f.store.ListSnapshots(f.t.Context())
	require.NoError(f.t, err)
	return snapshots
}

func (f *fixture) waitForWatermark(tenant *client.Tenant, passed client.Timestamp) {
	require.Eventually(f.t, func() bool {
		watermark, err := tenant.Watermark(f.t.Context())
		return err == nil && watermark.Watermark > passed
	}, waitTimeout, pollInterval)
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), append(arguments, "--endpoints", strings.Join(f.Endpoints(), ","))...)
}

func (f *fixture) runCommand(input string, arguments ...string) (output, diagnostics string, err error) {
	command := f.newCommand(arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	err = command.Run()
	return stdout.String(), stderr.String(), err
}

// requireSuccess returns the command's standard output.
func (f *fixture) requireSuccess(input string, arguments ...string) string {
	f.t.Helper()
	output, diagnostics, err := f.runCommand(input, arguments...)
	require.NoError(f.t, err, diagnostics)
	return output
}

// requireFailure returns the command's standard error.
func (f *fixture) requireFailure(input string, arguments ...string) string {
	f.t.Helper()
	_, diagnostics, err := f.runCommand(input, arguments...)
	require.EqualError(f.t, err, "exit status 1", "%q did not fail: %s", arguments, diagnostics)
	return diagnostics
}
