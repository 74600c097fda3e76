package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

func TestPlanCores(t *testing.T) {
	cores := []int{0, 1, 2, 3, 4, 5, 6, 7}
	require.Equal(t, corePlan{nodes: []string{"0,1", "2,3", "4,5"}, load: []string{"6", "7"}, serverCoreCount: 6, loadCoreCount: 2},
		planCores(cores, 3, 2, 2))
	require.Equal(t, corePlan{nodes: []string{"0", "1", "2", "3", "4", "5"}, load: []string{"6,7"}, serverCoreCount: 6, loadCoreCount: 2, isScaledDown: true},
		planCores(cores, 18, 1, 1))
	require.Equal(t, corePlan{nodes: []string{"5", "5", "5"}, load: []string{"5", "5"}, serverCoreCount: 1, loadCoreCount: 1, isScaledDown: true},
		planCores([]int{5}, 3, 4, 2))
}

func TestSearchConvergesFromBelowAndAbove(t *testing.T) {
	const capacity = 1000
	for _, start := range []float64{100, 5000} {
		loads := search{next: start, step: 2}
		for range 10 {
			loads.record(loads.next <= capacity)
		}
		require.LessOrEqual(t, loads.highestMet, float64(capacity))
		require.Greater(t, loads.highestMet, 0.95*capacity)
	}
}

func TestCheckBacklog(t *testing.T) {
	require.NoError(t, checkBacklog([]float64{900, 400, 100, 120, 105, 125}, 100))
	require.ErrorContains(t, checkBacklog([]float64{50, 150, 250}, 100), "grew from 150 to 250")
	require.ErrorContains(t, checkBacklog([]float64{1050, 1150, 1250}, 100), "exceeds the 300")
}

func TestMergeSummariesKeepsWorstLatencyAndAnyMiss(t *testing.T) {
	result := mergeSummaries([]*workload.Summary{
		{Throughput: 10, Classes: map[string]workload.ClassSummary{writeClass: {Count: 1, P99: 30}}, MissedLimits: []string{"write p99"}},
		{Throughput: 20, Classes: map[string]workload.ClassSummary{writeClass: {Count: 2, P99: 5}}},
	})
	require.Equal(t, 30.0, result.throughput)
	require.Equal(t, workload.ClassSummary{Count: 3, P99: 30}, result.classes[writeClass])
	require.Equal(t, []string{"write p99"}, result.missedLimits)
}

func TestLoadSharesAddUp(t *testing.T) {
	concurrency, rate := 0, 0.0
	for index := range 3 {
		var config workload.Config
		(&loadSpec{Concurrency: 100, Rate: 1000, ProcessIndex: index, ProcessCount: 3}).configure(&config, nil)
		concurrency, rate = concurrency+config.Concurrency, rate+config.Rate
	}
	require.Equal(t, 100, concurrency)
	require.Equal(t, 1000.0, math.Round(rate))
}

func TestComputeSpreadUsesTheLargerDeviation(t *testing.T) {
	require.InDelta(t, 0.4, computeSpread([]float64{60, 120, 120}), 1e-9)
	require.InDelta(t, 0.2, computeSpread([]float64{90, 90, 120}), 1e-9)
}

func TestCheckDatasetItemRejectsAnotherKeyOrValue(t *testing.T) {
	require.NoError(t, checkDatasetItem(7, 20, formatDatasetKey(7), makeDatasetValue(7, 20)))
	require.Error(t, checkDatasetItem(7, 20, formatDatasetKey(8), makeDatasetValue(7, 20)))
	require.Error(t, checkDatasetItem(7, 20, formatDatasetKey(7), makeDatasetValue(8, 20)))
}

func TestLatencyIsNormalAfterTheLastSlowWindow(t *testing.T) {
	makeTimeline := func(p99s ...float64) (seconds timeline) {
		for _, p99 := range p99s {
			seconds = append(seconds, workload.SecondSummary{P99: p99})
		}
		return seconds
	}
	require.Equal(t, 0, makeTimeline(5, 90, 90, 5, 5, 5, 5, 90).countSecondsUntilNormal(10))
	require.Equal(t, 11, makeTimeline(90, 90, 90, 5, 5, 5, 90, 90, 90, 5, 5, 5, 5).countSecondsUntilNormal(10))
	require.Equal(t, 6, makeTimeline(5, 5, 5, 90, 90, 90).countSecondsUntilNormal(10))
}
