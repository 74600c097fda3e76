// Package placement tests splits, merges, balancing, drain, decommission and catalog outages on real node processes.
package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// waitTimeout only ends a test that would hang.
const waitTimeout = 90 * time.Second

func TestMain(m *testing.M) { clustertest.Main(m) }

type fixture struct {
	*testing.T
	cluster *localcluster.Cluster
	client  *client.Client
}

func startFixture(t *testing.T, nodeCount, shardCount int, flags ...string) *fixture {
	t.Parallel()
	f := &fixture{T: t, cluster: clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, ShardCount: shardCount, ExtraFlags: flags})}
	var err error
	f.client, err = client.Connect(t.Context(), f.cluster.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { f.client.Close() })
	return f
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			status, _ := f.runCommand("cluster", "status")
			shards, _ := f.runCommand("cluster", "shards")
			f.Fatalf("timed out after %s waiting until %s\n%s\n%s", waitTimeout, description, status, shards)
		}
	}
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	arguments = append(arguments, "--endpoints", strings.Join(f.cluster.Endpoints(), ","))
	output, err := exec.CommandContext(f.Context(), clustertest.BuildBinary(f), arguments...).CombinedOutput()
	return string(output), err
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f, err, output)
	return output
}

func (f *fixture) createTenant(name string) *client.Tenant {
	tenant, err := f.client.CreateTenant(f.Context(), name)
	require.NoError(f, err)
	return tenant
}

func (f *fixture) listShards() []client.Shard {
	shards, err := f.client.ListShards(f.Context())
	require.NoError(f, err)
	return shards
}

func (f *fixture) getStatus() client.Status {
	status, err := f.client.Status(f.Context())
	require.NoError(f, err)
	return status
}

// getNode returns the zero value for a node that is not listed.
func (f *fixture) getNode(node *localcluster.Node) client.NodeStatus {
	nodes := f.getStatus().Nodes
	if index := slices.IndexFunc(nodes, func(status client.NodeStatus) bool { return status.Address == node.Address }); index >= 0 {
		return nodes[index]
	}
	return client.NodeStatus{}
}

// startWriters writes and reads back keys all over each tenant. The returned function stops that, requires
// that no request failed, and checks every key's last value.
func (f *fixture) startWriters(writerCount int, tenants ...*client.Tenant) (stopAndCheck func()) {
	const keysPerWriter, maxWriteRate = 50, 3200
	writeInterval := max(10*time.Millisecond, time.Duration(writerCount)*time.Second/maxWriteRate)
	ctx := context.WithoutCancel(f.Context())
	var isStopped atomic.Bool
	var group sync.WaitGroup
	stop := func() { isStopped.Store(true); group.Wait() }
	f.Cleanup(stop)
	failures := make([]error, writerCount)
	for writer := range writerCount {
		tenant, expected := tenants[writer%len(tenants)], map[string]string{}
		checkKey := func(key string) error {
			result, err := tenant.Get(ctx, []byte(key))
			if err == nil && string(result.Value) != expected[key] {
				return fmt.Errorf("key %q has value %q, expected %q", key, result.Value, expected[key])
			}
			return err
		}
		group.Go(func() {
			var err error
			defer func() { failures[writer] = err }()
			for sequence := 0; err == nil && !isStopped.Load(); sequence++ {
				key := fmt.Sprintf("%03d/%d", rand.IntN(keysPerWriter), writer)
				expected[key] = fmt.Sprint(sequence)
				if _, err = tenant.Put(ctx, []byte(key), []byte(expected[key])); err == nil {
					err = checkKey(key)
				}
				time.Sleep(writeInterval)
			}
			for key := range expected {
				if err == nil {
					err = checkKey(key)
				}
			}
		})
	}
	return func() {
		f.Helper()
		stop()
		for _, err := range failures {
			require.NoError(f, err)
		}
	}
}
