//go:build linux && !race

package knownissues_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// While all disks are slow, the balancer takes the lagging node for as fast as its peers. Once they recover, its catch-up makes it degraded.
func TestNodeWith4000ShardsKeepsItsLeadershipsDuringACatchUp(t *testing.T) {
	skipUnlessHeavy(t)
	const maxLostCount = 200
	t.Setenv("GOMAXPROCS", "2")
	f := startFixture(t, localcluster.Config{ShardCount: 4000, Memory: "512MiB"})
	put, lagging := makePutCall(f.createTenants(4000), 1500, 4<<10), f.Nodes[2]
	lagging.Kill()
	runCallers(makeContext(t, 25*time.Second), 128, put, nil)
	require.NoError(t, lagging.Restart())
	harness.WaitUntil(t, "the node has opened its store", func() bool {
		replicaCount, err := lagging.ReadMetric(t.Context(), "driftproof_replicas")
		return err == nil && replicaCount > 0
	})
	f.limitNodesToOneCore()

	var peakCount, lostCount float64
	startedAt := time.Now()
	runCallers(makeContext(t, 5*time.Minute), 128, put, func() bool {
		// All disks are equally slow in every second period, as on shared storage.
		const period, syncDelayMS = 20 * time.Second, 200
		delayMS := syncDelayMS * int64(1-time.Since(startedAt)/period%2)
		for _, node := range f.Nodes {
			require.NoError(t, node.SetFaults(t.Context(), faults.Settings{SyncDelayMS: &delayMS}))
		}
		time.Sleep(time.Second)
		leaderCount := harness.SumMetric(t, "driftproof_leaders", lagging)
		peakCount = max(peakCount, leaderCount)
		lostCount = peakCount - leaderCount
		return lostCount > maxLostCount || harness.SumMetric(t, "driftproof_under_replicated_shards", f.Nodes...) == 0
	})
	require.LessOrEqual(t, lostCount, float64(maxLostCount), "leaderships that %s has lost, of %.0f", lagging.Name, peakCount)
}

// limitNodesToOneCore gives each node fewer cores than its GOMAXPROCS, as other processes on its machine would.
func (f *fixture) limitNodesToOneCore() {
	self, err := procfs.Self()
	require.NoError(f.t, err)
	status, err := self.NewStatus()
	require.NoError(f.t, err)
	for index, node := range f.Nodes {
		core := status.CpusAllowedList[index%len(status.CpusAllowedList)]
		output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprint(core), fmt.Sprint(node.PID())).CombinedOutput()
		require.NoError(f.t, err, "%s", output)
	}
}
