package chaos

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/workload"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestShortRunKeepsEveryPromise(t *testing.T) {
	config := DefaultConfig()
	config.Binary, config.Duration, config.Seed, config.Rate = clustertest.BuildBinary(t), 30*time.Second, 1, 1000
	config.Timeline = t.Output()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	t.Log(result)
	require.NoError(t, result.Err())
	require.Empty(t, result.Directory)
	for _, name := range []string{"kill", "pause", "transfer", "split", "merge", "idle-connections", "delay-requests", "duplicate-requests"} {
		require.Positive(t, result.Faults[name].EffectCount, "fault %s", name)
	}
	require.Len(t, result.Intervals, 6)
	operationCount, keySampleCount := 0, 0
	for _, interval := range result.Intervals {
		operationCount += interval.Count
		if interval.LiveKeyCount != nil {
			require.InEpsilon(t, keyCount, *interval.LiveKeyCount, 0.1)
			keySampleCount++
		}
	}
	require.Positive(t, keySampleCount)
	require.Greater(t, operationCount, int(result.Summary.OperationCount)/2)
	for _, trend := range result.Trends[:len(resources)] {
		require.Positive(t, trend.Early+trend.Late, trend.Figure)
	}
}

func TestMergesCompleteBetweenKillsAndPauses(t *testing.T) {
	config := DefaultConfig()
	config.Binary, config.Duration, config.Seed, config.Rate = clustertest.BuildBinary(t), 30*time.Second, 1, 1000
	config.Faults, config.Timeline = []string{"kill", "pause", "transfer", "split", "merge"}, t.Output()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	t.Log(result)
	require.NoError(t, result.Err())
	require.Positive(t, result.Faults["merge"].EffectCount)
	// The race detector slows the flushes for which a merge waits.
	if build, _ := debug.ReadBuildInfo(); !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		require.Positive(t, result.FastMergeCount, "merges within %s", maxFastMergeDuration)
	}
}

func TestLateAndRefusedRequestsApplyAtMostOnceWithLittleMemory(t *testing.T) {
	config := DefaultConfig()
	config.Binary, config.Duration, config.Seed, config.Rate = clustertest.BuildBinary(t), 25*time.Second, 1, 500
	config.NodeCount, config.Memory, config.Timeline = 3, "64MiB", t.Output()
	config.Faults = []string{"delay-requests", "duplicate-requests", "burst-requests", "slow-disk", "transfer"}
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.Err(), "%s", result)
	require.Positive(t, result.OverloadedAddCount)
}

func TestServiceReturnsWhileANodeIsHalfConnected(t *testing.T) {
	for _, name := range []string{"cut-link", "inbound-refused", "inbound-stalled"} {
		t.Run(name, func(t *testing.T) {
			config := DefaultConfig()
			config.Binary, config.Duration, config.Seed, config.Rate = clustertest.BuildBinary(t), 12*time.Second, 1, 500
			config.NodeCount, config.Faults, config.Timeline = 3, []string{name}, t.Output()
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, result.Err(), "%s", result)
			require.Positive(t, result.Faults[name].EffectCount)
		})
	}
}

func TestNodeThatExitsByItselfFailsTheRun(t *testing.T) {
	config := DefaultConfig()
	config.Directory, config.NodeCount, config.Rate, config.Faults = t.TempDir(), 3, minRate, []string{"transfer"}
	config.Binary = clustertest.BuildBinary(t)
	config.Timeline = &nodeKiller{t: t, parent: config.Directory}
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Error(t, result.Err())
	require.Contains(t, result.String(), "node-1 exited (signal: killed)")
	require.FileExists(t, filepath.Join(result.Directory, "timeline.log"))
}

// nodeKiller is a timeline that kills the run's first node once the load has begun.
type nodeKiller struct {
	t      *testing.T
	parent string
}

func (k *nodeKiller) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte("faults begin")) {
		return len(line), nil
	}
	paths, err := filepath.Glob(filepath.Join(k.parent, "*", localcluster.ManifestName))
	require.NoError(k.t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(k.t, err)
	var manifest struct{ Nodes []struct{ PID int } }
	require.NoError(k.t, json.Unmarshal(data, &manifest))
	require.Positive(k.t, manifest.Nodes[0].PID)
	return len(line), syscall.Kill(manifest.Nodes[0].PID, syscall.SIGKILL)
}

func TestScheduleDependsOnlyOnSeed(t *testing.T) {
	describe := func(seed uint64, selected ...string) (events []string) {
		for e := range lanes[0].generateEvents(seed, selected) {
			if events = append(events, fmt.Sprint(e.name, " ", e.interval, " ", e.Uint64())); len(events) == 20 {
				break
			}
		}
		return events
	}
	require.Equal(t, describe(1), describe(1))
	require.NotEqual(t, describe(1), describe(2))
	require.Empty(t, describe(1, "split"))
	for _, description := range describe(1, "pause", "split") {
		require.Contains(t, description, "pause")
	}
}

func TestRunWithoutEvidenceFails(t *testing.T) {
	result := &Result{Summary: &workload.Summary{SuccessRate: 0.1}, Faults: map[string]FaultCount{}}
	require.ErrorContains(t, result.checkCoverage(nil), "below the minimum of 20%")
	result.Summary.SuccessRate = 0.5
	require.ErrorContains(t, result.checkCoverage(nil), "no fault took effect")
	result.Faults["kill"] = FaultCount{AttemptCount: 1, EffectCount: 1}
	require.NoError(t, result.checkCoverage(nil))
	require.NoError(t, result.checkCoverage([]string{"kill"}))
	require.ErrorContains(t, result.checkCoverage([]string{"kill", "pause"}), "fault pause had no effect in 0 attempts")
	result.Faults["merge"] = FaultCount{AttemptCount: maxIneffectiveAttempts + 1}
	require.ErrorContains(t, result.checkCoverage(nil), "fault merge had no effect")
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"--duration is 1s":    func(c *Config) { c.Duration = time.Second },
		"--nodes is 2":        func(c *Config) { c.NodeCount = 2 },
		"--shards is 0":       func(c *Config) { c.ShardCount = 0 },
		"--rate is NaN":       func(c *Config) { c.Rate = math.NaN() },
		`--faults has "fire"`: func(c *Config) { c.Faults = []string{"kill", "fire"} },
	} {
		config := DefaultConfig()
		modify(&config)
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}
