package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

var startTime = time.Unix(1_800_000_000, 0)

func loadPlan(plan *wire.BootstrapPlan, epoch uint64) *cluster {
	var records []*wire.NodeRecord
	for _, node := range plan.Nodes {
		records = append(records, &wire.NodeRecord{Node: node})
	}
	return newCluster(plan.ClusterId, epoch, time.Second, startTime, records, plan.Shards)
}

// makeReports returns each node's report of the shards that it is the first to lead.
func makeReports(plan *wire.BootstrapPlan) (reports []*wire.NodeReport) {
	for _, node := range plan.Nodes {
		reports = append(reports, &wire.NodeReport{Node: node, ClockHealthy: true})
	}
	for _, shard := range plan.Shards {
		report := reports[shard.Replicas[0].NodeId-1]
		report.Serving = append(report.Serving, &wire.Route{Shard: shard, LeaderNodeId: report.Node.Id, Term: 1})
	}
	return reports
}

// sendReports applies the next report of each node, and returns the last response and the number of directory changes.
func sendReports(t require.TestingT, c *cluster, now time.Time, reports ...*wire.NodeReport) (last *wire.ReportResponse, changeCount int) {
	for _, report := range reports {
		report.Sequence++
		var err error
		last, err = c.applyReport(report, now)
		require.NoError(t, err)
		report.DirectoryVersion = last.DirectoryVersion
		changeCount += len(last.Directory.GetNodes()) + len(last.Directory.GetRoutes())
	}
	return last, changeCount
}

func requireShardCounts(t *testing.T, status *wire.ClusterStatus, unavailable, underReplicated uint64) {
	t.Helper()
	require.Equal(t, []uint64{unavailable, underReplicated}, []uint64{status.UnavailableShardCount, status.UnderReplicatedShardCount})
}

func TestStatusNeedsRecentReports(t *testing.T) {
	plan := makePlan(t, 6, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	require.EqualValues(t, 6, c.getStatus(startTime).ShardCount)
	requireShardCounts(t, c.getStatus(startTime), 7, 7)
	sendReports(t, c, startTime, reports...)
	requireShardCounts(t, c.getStatus(startTime), 0, 0)

	later := startTime.Add(nodeTimeout)
	reports[1].Serving = reports[1].Serving[1:]
	sendReports(t, c, later, reports[:2]...)
	requireShardCounts(t, c.getStatus(later), 3, 7)
	require.False(t, c.getStatus(later).Nodes[2].Live)
}

func TestStaleReportsAreIgnored(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	taken := reports[1].Serving[0].Shard
	reports[2].Serving = append(reports[2].Serving, &wire.Route{Shard: taken, LeaderNodeId: 3, Term: 2})
	sendReports(t, c, startTime, reports[2], reports[1], reports[0])
	sendReports(t, c, startTime, &wire.NodeReport{Node: plan.Nodes[0]})
	requireShardCounts(t, c.getStatus(startTime), 0, 0)
	require.EqualValues(t, 3, c.shardsByID[taken.ID()].route.LeaderNodeId)
}

func TestDirectoryIsSentInBoundedPagesAndThenOnlyChanges(t *testing.T) {
	plan := makePlan(t, 1000, 100, 100, 100)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	for range 8 {
		_, changeCount := sendReports(t, c, startTime, reports...)
		require.LessOrEqual(t, changeCount, 2*roundChangeBudget)
	}
	_, changeCount := sendReports(t, c, startTime, reports...)
	require.Zero(t, changeCount)
	reports[0].Serving[0].Term++
	_, changeCount = sendReports(t, c, startTime, reports...)
	require.Equal(t, len(reports), changeCount)
	last, _ := sendReports(t, loadPlan(plan, 2), startTime, reports[0])
	require.Len(t, last.Directory.Nodes, len(plan.Nodes), "a version of another epoch means nothing")
}

func TestRetiredNodeIsEmptyOnlyWhileEveryShardConfirmsIt(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	for _, shard := range plan.Shards {
		shard.Replicas = []*wire.Replica{{NodeId: 1, ReplicaId: 1}}
	}
	c, report := loadPlan(plan, 1), makeReports(plan)[0]
	report.RetiredNodeIds = []uint64{2, 99}
	all := report.Serving
	report.Serving = all[1:]
	last, _ := sendReports(t, c, startTime, report)
	require.Empty(t, last.EmptyNodeIds, "the stored descriptor of the silent shard may be stale")
	report.Serving = all
	last, _ = sendReports(t, c, startTime, report)
	require.Equal(t, []uint64{2}, last.EmptyNodeIds)
	all[0] = all[0].CloneVT()
	catalogtest.ChangeReplicas(all[0].Shard, 2, 0)
	last, _ = sendReports(t, c, startTime, report)
	require.Empty(t, last.EmptyNodeIds)
}

func TestLeaderlessReplicaGetsTheNewerDescriptor(t *testing.T) {
	plan := makePlan(t, 1, 2, 1, 1)
	c, newer := loadPlan(plan, 1), plan.Shards[1].CloneVT()
	catalogtest.ChangeReplicas(newer, 2, 1)
	c.learnRoute(&wire.Route{Shard: newer})
	last, _ := sendReports(t, c, startTime, &wire.NodeReport{Node: plan.Nodes[0], Leaderless: plan.Shards})
	require.Equal(t, []*wire.Descriptor{newer}, last.Descriptors)
}

func TestChangeLogDeliversTheLastChangeOfEveryID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log changeLog[int]
		var cursor uint64
		undelivered := map[int]bool{}
		readPage := func() int {
			var ids []int
			ids, cursor = log.listAfter(cursor, 2)
			for _, id := range ids {
				require.True(t, undelivered[id])
				delete(undelivered, id)
			}
			return len(ids)
		}
		for _, id := range rapid.SliceOf(rapid.IntRange(0, 5)).Draw(t, "steps") {
			if id == 0 {
				readPage()
				continue
			}
			log.record(id)
			undelivered[id] = true
			require.LessOrEqual(t, len(log.entries), 10)
		}
		for len(undelivered) > 0 {
			require.NotZero(t, readPage())
		}
		require.Zero(t, readPage())
	})
}

// BenchmarkReportRound decodes and applies one report of each of 1,000 nodes with 40,000 shards.
func BenchmarkReportRound(b *testing.B) {
	plan := makePlan(b, 40_000, 334, 333, 333)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	for changeCount := 1; changeCount > 0; {
		_, changeCount = sendReports(b, c, startTime, reports...)
	}
	var payloads [][]byte
	for _, report := range reports {
		payload, err := report.MarshalVT()
		require.NoError(b, err)
		payloads = append(payloads, payload)
	}
	for sequence := uint64(1 << 32); b.Loop(); sequence++ {
		for _, payload := range payloads {
			report := &wire.NodeReport{}
			require.NoError(b, report.UnmarshalVT(payload))
			report.Sequence = sequence
			sendReports(b, c, startTime, report)
		}
	}
}
