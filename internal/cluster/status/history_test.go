package status

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func makeSample(second int64) *wire.Traffic {
	return &wire.Traffic{
		UnixMs: startTime.UnixMilli() + 1000*second, SampleCount: 1, ReadRate: 100, ReadP99Ms: 1, ResponseRate: 100, SlowestNode: &wire.Peak{Id: 1, Value: 1},
	}
}

// storeRecords copies the unstored records of history into catalog, by slot.
func storeRecords(history *History, catalog map[int64]*wire.HistoryRecord) (writeCount int) {
	records := history.ListUnstored(int(wire.HistorySlotCount))
	for _, record := range records {
		catalog[record.GetSlot()] = record
	}
	history.MarkStored(records)
	return len(records)
}

func TestHistoryIsBoundedAndKeepsASpikeOfOneSecond(t *testing.T) {
	const secondCount, spikeSecond = 25 * 3600, 2 * 3600
	var history History
	catalog, writeCount := map[int64]*wire.HistoryRecord{}, 0
	for second := range int64(secondCount) {
		sample := makeSample(second)
		if second == spikeSecond || second == 0 {
			sample.ReadP99Ms, sample.FailedRate, sample.ResponseRate, sample.SlowestNode = 900, 370, 400, &wire.Peak{Id: 7, Value: 900}
		}
		history.AddSample(sample, []*wire.Event{{UnixMs: sample.UnixMs}})
		if second%97 == 0 || second == secondCount-1 {
			writeCount += storeRecords(&history, catalog)
		}
	}
	require.Len(t, catalog, int(wire.HistorySlotCount))
	require.Equal(t, secondCount/10-1, writeCount, "each complete record is written once")
	require.Len(t, catalog[0].Events, maxRecordEvents)

	endMs := makeSample(secondCount - 1).UnixMs
	for period, expected := range map[time.Duration]struct{ seconds, spikeCount int }{0: {300, 0}, time.Hour: {3600, 0}, 1000 * time.Hour: {86400, 1}} {
		samples, events := history.ListPeriod(period, endMs)
		require.InDelta(t, maxListedSamples-50, len(samples), 51, period)
		require.Len(t, events, maxListedEvents)
		require.Equal(t, endMs, events[len(events)-1].UnixMs)
		seconds, spikeCount := 0, 0
		for _, sample := range samples {
			require.EqualValues(t, 100, sample.ReadRate)
			if seconds += int(sample.SampleCount); sample.ReadP99Ms == 900 {
				spikeCount++
				require.Equal(t, []float32{370, 400, 7}, []float32{sample.FailedRate, sample.ResponseRate, float32(sample.SlowestNode.Id)})
			}
		}
		require.Equal(t, []int{expected.seconds, expected.spikeCount}, []int{seconds, spikeCount}, period)
	}
}

func TestHistoryMergesTheStoredPartOfItsFirstRecord(t *testing.T) {
	var history History
	history.AddSample(makeSample(5), []*wire.Event{{Text: "new"}})
	history.AddSample(makeSample(10), nil)
	history.AddStored([]*wire.HistoryRecord{{Traffic: makeSample(1), Events: []*wire.Event{{Text: "old"}}}, {Traffic: makeSample(-10)}})
	unstored := history.ListUnstored(10)
	require.Len(t, unstored, 1)
	require.EqualValues(t, 2, unstored[0].Traffic.SampleCount)
	require.Equal(t, []string{"old", "new"}, listTexts(unstored[0].Events))
}

func TestHistoryStaysInOrderAfterABackwardStepOfTheClock(t *testing.T) {
	var history History
	for _, second := range []int64{0, 1, 500, 501, 2, 3} {
		history.AddSample(makeSample(second), nil)
	}
	samples, _ := history.ListPeriod(time.Hour, makeSample(600).UnixMs)
	var times []int64
	for _, sample := range samples {
		times = append(times, sample.UnixMs)
	}
	require.NotEmpty(t, times)
	require.IsIncreasing(t, times)
}

func listTexts(events []*wire.Event) (texts []string) {
	for _, event := range events {
		texts = append(texts, event.Text)
	}
	return texts
}

func TestEventsGroupNodesAndReportOnlyChanges(t *testing.T) {
	var nodes []*wire.NodeStatus
	for id := range uint64(600) {
		nodes = append(nodes, &wire.NodeStatus{Node: &wire.Node{Id: id + 1}, Live: id < 400, ClockHealthy: true, ReplicaCount: 1})
	}
	detector := EventDetector{ControllerNode: 9}
	detectTexts := func(unavailableCount uint64, warnings ...string) []string {
		return listTexts(detector.DetectEvents(&wire.Traffic{UnavailableShardCount: unavailableCount}, nil, nodes, warnings))
	}
	require.Equal(t, []string{"node 9: runs the controller", "nodes 401, 402, 403, 404, 405 and 195 more: down", "3 shards unavailable", "warning: w"}, detectTexts(3, "w"))
	require.Empty(t, detectTexts(2, "w"))
	nodes[0].ClockHealthy, nodes[400].Live, nodes[401].Live, nodes[402].ReplicaCount, nodes[599].Node.Id = false, true, true, 0, 601
	require.Equal(t, []string{
		"node 1: beyond the clock bound", "node 403: down, and without replicas", "nodes 401 and 402: healthy", "node 601: joined", "node 600: removed",
		"all shards are available", "no longer: w",
	}, detectTexts(0))
	nodes[599].Live = true
	require.Len(t, []rune(detectTexts(0, strings.Repeat("é", 1000))[0]), maxEventLength)
}

func TestWarningContinuesWhileItsNodesChange(t *testing.T) {
	detector := EventDetector{nodeStates: map[uint64]string{}}
	detectTexts := func(stalledIDs ...uint64) []string {
		var reports []*wire.NodeReport
		for _, id := range stalledIDs {
			reports = append(reports, &wire.NodeReport{Node: &wire.Node{Id: id}, ClockHealthy: true, Metrics: &wire.NodeMetrics{LogStalled: true}})
		}
		return listTexts(detector.DetectEvents(&wire.Traffic{}, nil, nil, SummarizeReports(reports, 0, nil).Warnings))
	}
	require.Contains(t, detectTexts(3)[0], "warning: no log sync for over 3s on node 3:")
	require.Empty(t, detectTexts(1, 3))
	require.Empty(t, detectTexts(1, 2, 3, 4, 5, 6, 7))
	require.Contains(t, detectTexts()[0], "no longer: no log sync for over 3s: ")
}

func TestGrowingOutageNamesItsShards(t *testing.T) {
	detector := EventDetector{nodeStates: map[uint64]string{}}
	detectTexts := func(count uint64) []string {
		return listTexts(detector.DetectEvents(&wire.Traffic{UnavailableShardCount: count}, []*wire.ShardSummary{{ShardId: 4}, {ShardId: 9}}, nil, nil))
	}
	require.Equal(t, []string{"2 shards unavailable: 4, 9"}, detectTexts(2))
	require.Equal(t, []string{"19 shards unavailable: 4, 9, …"}, detectTexts(19))
}

func TestOutageOfTheCatalogIsAnEvent(t *testing.T) {
	var history History
	for _, second := range []int64{1000, 1001, 1008, 1024, 1025} {
		history.AddSample(&wire.Traffic{UnixMs: 1000 * second, SampleCount: 1}, nil)
	}
	_, events := history.ListPeriod(0, 1025_000)
	require.Equal(t, []string{"no history for 15s: the catalog was unavailable, or the clocks stepped"}, listTexts(events))
}

func TestStartingNodeIsNotBeyondTheClockBound(t *testing.T) {
	node := &wire.NodeStatus{Live: true, Health: &wire.NodeHealth{MaxClockSkewMs: 750}}
	require.Equal(t, faultUnverifiedClock, findNodeFault(node))
	node.ClockOffsetMs = -3000
	require.Equal(t, faultClock, findNodeFault(node))
}
