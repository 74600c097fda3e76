package controller

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

var startTime = time.Unix(1_800_000_000, 0)

// loadPlan returns a cluster whose catalog has stored shard i of plan at timestamp i+1.
func loadPlan(plan *wire.BootstrapPlan, epoch uint64) *cluster {
	stored := storedState{clusterID: plan.ClusterId, epoch: epoch}
	for _, node := range plan.Nodes {
		stored.nodes = append(stored.nodes, &wire.NodeRecord{Node: node})
	}
	for index, shard := range plan.Shards {
		stored.descriptors = append(stored.descriptors, catalog.StoredDescriptor{Descriptor: shard, StoredAt: hlc.Timestamp(index + 1)})
	}
	return newCluster(New(Config{}).config, stored, startTime)
}

func newPlacer(c *cluster) *placer { return &placer{cluster: c} }

func makeServing(shard *wire.Descriptor, leader, term uint64) *wire.ShardReport {
	return &wire.ShardReport{Route: &wire.Route{Shard: shard, LeaderNodeId: leader, Term: term}}
}

// makeReports returns each node's report of the shards that it is the first to lead.
func makeReports(plan *wire.BootstrapPlan) (reports []*wire.NodeReport) {
	for _, node := range plan.Nodes {
		reports = append(reports, &wire.NodeReport{Node: node, ClockHealthy: true})
	}
	for _, shard := range plan.Shards {
		report := reports[shard.Replicas[0].NodeId-1]
		report.Serving = append(report.Serving, makeServing(shard, report.Node.Id, 1))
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
	taken := reports[1].Serving[0].Route.Shard
	reports[2].Serving = append(reports[2].Serving, makeServing(taken, 3, 2))
	sendReports(t, c, startTime, reports[2], reports[1], reports[0])
	sendReports(t, c, startTime, &wire.NodeReport{Node: plan.Nodes[0]})
	requireShardCounts(t, c.getStatus(startTime), 0, 0)
	require.EqualValues(t, 3, c.shardsByID[taken.ID()].route.LeaderNodeId)
}

func TestDirectoryIsSentInBoundedPagesAndThenOnlyChanges(t *testing.T) {
	plan := makePlan(t, 1000, 100, 100, 100)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	for range 12 {
		_, changeCount := sendReports(t, c, startTime, reports...)
		require.LessOrEqual(t, changeCount, routeRate+len(reports)*(minPageChanges+len(plan.Nodes)))
	}
	_, changeCount := sendReports(t, c, startTime, reports...)
	require.Zero(t, changeCount)
	reports[0].Serving[0].Route.Term++
	_, changeCount = sendReports(t, c, startTime, reports...)
	require.Equal(t, len(reports), changeCount)

	for _, report := range reports {
		for _, served := range report.Serving {
			served.TermAcknowledged = true
		}
	}
	reports[0].Serving[0].TermAcknowledged = false
	reports[1].DirectoryVersion.StoredAt -= 5
	successor := loadPlan(plan, 2)
	_, changeCount = sendReports(t, successor, startTime, reports...)
	require.Equal(t, len(reports)*(len(plan.Nodes)+1)+5, changeCount, "the nodes, one new leader, and the descriptors that one node lacks")
}

func TestAmendingReportNeedsItsBase(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	amendment := &wire.NodeReport{Node: plan.Nodes[1], Sequence: 1, BaseSequence: 1, ClockHealthy: true, StoppedShardIds: []uint64{reports[1].Serving[0].Route.Shard.ShardId}}
	last, _ := sendReports(t, c, startTime, amendment)
	require.True(t, last.NeedsCompleteReport)
	sendReports(t, c, startTime, reports...)
	last, _ = sendReports(t, c, startTime, amendment, &wire.NodeReport{Node: plan.Nodes[0], Sequence: 1, BaseSequence: 1, ClockHealthy: true})
	require.False(t, last.NeedsCompleteReport)
	requireShardCounts(t, c.getStatus(startTime), 1, 0)
}

func TestGapIsUnavailableAndOrphanGetsItsSuccessor(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	sendReports(t, c, startTime, reports...)
	left, right := placement.SplitDescriptor(plan.Shards[1], keyspace.MakeKey(1, nil), 3)
	c.learnRoute(&wire.Route{Shard: left}, startTime)
	requireShardCounts(t, c.getStatus(startTime), 1, 0)
	c.learnRoute(&wire.Route{Shard: right}, startTime)
	merged := catalogtest.MergeDescriptors(left, right)
	c.learnRoute(&wire.Route{Shard: merged}, startTime)
	reports[0].Unconfirmed = []*wire.Descriptor{right}
	last, _ := sendReports(t, c, startTime, reports[0])
	require.Equal(t, []*wire.Descriptor{merged}, last.Descriptors)
	requireShardCounts(t, c.getStatus(startTime), 0, 0)
	descriptors, removed, _ := c.listChangedDescriptors(0)
	require.Equal(t, []*wire.Descriptor{merged}, descriptors)
	require.Equal(t, []keyspace.ShardID{3}, removed)
}

func TestDirectoryConvergesForAnyOrderOfDescriptors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plan := makePlan(t, 1, 1, 1, 1)
		current, history := slices.Clone(plan.Shards), slices.Clone(plan.Shards)
		for step, position := range rapid.SliceOf(rapid.ByteRange(1, 8)).Draw(t, "positions") {
			key := keyspace.MakeKey(1, []byte{position})
			index := slices.IndexFunc(current, func(shard *wire.Descriptor) bool { return shard.Span().Contains(1, key.UserKey()) })
			if bytes.Equal(current[index].StartKey, key) {
				current = slices.Replace(current, index-1, index+1, catalogtest.MergeDescriptors(current[index-1], current[index]))
			} else {
				left, right := placement.SplitDescriptor(current[index], key, uint64(3+step))
				current = slices.Replace(current, index, index+1, left, right)
			}
			history = append(history, current...)
		}
		c := loadPlan(plan, 1)
		for _, descriptor := range rapid.Permutation(history).Draw(t, "order") {
			c.learnRoute(&wire.Route{Shard: descriptor}, startTime)
		}
		require.Len(t, c.shardsByID, len(current))
		require.Equal(t, len(current), c.replicaCounts[1])
		for index, shard := range c.shards {
			require.Same(t, current[index], shard.route.Shard)
		}
	})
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
	catalogtest.ChangeReplicas(all[0].Route.Shard, 2, 0)
	last, _ = sendReports(t, c, startTime, report)
	require.Empty(t, last.EmptyNodeIds)
}

func TestLeaderlessReplicaGetsTheNewerDescriptor(t *testing.T) {
	plan := makePlan(t, 1, 2, 1, 1)
	c, newer := loadPlan(plan, 1), plan.Shards[1].CloneVT()
	catalogtest.ChangeReplicas(newer, 2, 1)
	c.learnRoute(&wire.Route{Shard: newer}, startTime)
	last, _ := sendReports(t, c, startTime, &wire.NodeReport{Node: plan.Nodes[0], Unconfirmed: plan.Shards})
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
	sendReports(b, c, startTime, reports...)
	for _, report := range reports {
		report.DirectoryVersion.RouteSequence = c.feed.routeChanges.sequence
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

func TestLargeClusterReportsLessOften(t *testing.T) {
	plan := makePlan(t, 6, 200, 200, 200)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	response, _ := sendReports(t, c, startTime, reports...)
	require.EqualValues(t, 2400, response.IntervalMs, "even in a busy period")
	requireShardCounts(t, c.getStatus(startTime.Add(7*time.Second)), 0, 0)
	requireShardCounts(t, c.getStatus(startTime.Add(8*time.Second)), 7, 7)
}
