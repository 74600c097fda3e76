//go:build linux && !race

package knownissues_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// checkRestart returns nil if node is ready and every shard serves. Its status has a longer timeout than that of WaitUntilServing.
func (f *fixture) checkRestart(ctx context.Context, node *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if response := (harness.Request{Method: http.MethodGet, Path: "/readyz"}).Send(ctx, node); !response.IsSuccess() {
		return fmt.Errorf("%s is not ready: %s", node.Name, response)
	}
	status, err := f.admin.Status(ctx)
	if err == nil && status.Health.State == client.HealthStateUnavailable {
		return errors.New(status.Health.Summary)
	}
	return err
}

// restartWithQuota restarts node, and waits up to harness.WaitTimeout for checkRestart.
// Meanwhile every node runs for quota in each 100 ms, as under a CPU quota.
func (f *fixture) restartWithQuota(node *localcluster.Node, quota time.Duration) (err error) {
	require.NoError(f.t, node.Stop())
	require.NoError(f.t, node.Restart())
	startedAt := time.Now()
	runCallers(f.t.Context(), len(f.Nodes), func(ctx context.Context, nodeIndex int) {
		assert.NoError(f.t, f.Nodes[nodeIndex].PauseRepeatedly(ctx, 100*time.Millisecond-quota, quota))
	}, func() bool {
		err = localcluster.PollUntilNil(makeContext(f.t, harness.WaitTimeout), func(ctx context.Context) error { return f.checkRestart(ctx, node) })
		return true
	})
	f.t.Logf("waited %v for %s with a quota of %v; the running processes have counted %.0f elections",
		time.Since(startedAt), node.Name, quota, harness.SumMetric(f.t, harness.ElectionsMetric, f.Nodes...))
	return err
}

// restartStarvedNodes lowers the quota after each rolling restart, so that a fast machine is starved too.
// On two cores, the lowest gives a node up to 3.6 s of CPU time in a wait. Without a quota, a restart takes about 1 s.
func (f *fixture) restartStarvedNodes() error {
	for quota := 5 * time.Millisecond; quota >= 2*time.Millisecond; quota -= time.Millisecond {
		for _, node := range f.Nodes {
			if err := f.restartWithQuota(node, quota); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestStarvedNodesWith4000ShardsServeAfterARollingRestart(t *testing.T) {
	skipUnlessHeavy(t)
	t.Setenv("GOMAXPROCS", "2")
	t.Run("4_shards", func(t *testing.T) {
		require.NoError(t, startFixture(t, localcluster.Config{ShardCount: 4}).restartStarvedNodes())
	})
	t.Run("4000_shards", func(t *testing.T) {
		f := startFixture(t, localcluster.Config{ShardCount: 4000})
		require.NoError(knownissue.ExpectFailure(t), f.restartStarvedNodes())
		harness.WaitUntilServing(t, f.Cluster)
	})
}
