package controller

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	modelStep = 100 * time.Millisecond
	// A quarter of the requests write a version of modelValueBytes, which stays for modelRetentionSeconds.
	modelValueBytes, modelWriteShare, modelRetentionSeconds = 1024, 0.25, 20
	// A request costs its leader three times as much as each follower.
	modelLeaderCost, modelFollowerCost = 0.6, 0.2
	// A node's copies share modelCopyRate, in bytes a second. Each takes as long as modelCopyOverheadBytes more would.
	modelCopyRate, modelCopyOverheadBytes = 32 << 20, 4 << 20
)

// modelWorkload is a load on keys that are numbered in key order.
type modelWorkload struct {
	zoneSize, shardCount int
	// nodeCapacity is the requests a second, for each node, that a replica set with even leaders can serve.
	nodeCapacity float64
	// speeds scales nodeCapacity for each node, and is nil for equal nodes.
	speeds []float64
	// hardware is nil for dedicated machines. Contended ones need a call of drawContention.
	hardware *contendedHardware
	// valueScale multiplies modelValueBytes, and is 0 for 1.
	valueScale float64
	// copyContention is the part of modelCopyRate that a saturated leader loses.
	copyContention float64
	// copyRate replaces modelCopyRate unless it is 0. A copy takes copyCost of the capacity of its sender and of its receiver.
	copyRate, copyCost float64
	// startNumbers, unless it is nil, holds the first key of each initial shard.
	startNumbers []int
	// cachesRates computes each shard's rate once a second, and its samples as often as a replica replaces its own.
	cachesRates bool
	// countKeysBelow is nil if all numbers below keyCount are keys.
	countKeysBelow func(number, seconds float64) float64
	// The initial shards hold equal parts of keyCount keys. The last one gets insertRate more each second.
	keyCount, insertRate float64
	// loadSeconds is the time over which the initial keys are written, in random order. It is 0 if they exist from the start.
	loadSeconds float64
	// computeRateBelow returns the requests a second for the keys below number.
	computeRateBelow func(number, seconds float64) float64
	// perturbRate returns the rate of a shard in one step, and is nil for a load without noise.
	perturbRate func(*modelShard) float64
}

// timedModel runs the production meters, reports and planner against nodes that refuse their excess load, and copies that take time.
type timedModel struct {
	modelWorkload
	task.Runtime
	t      *testing.T
	random *rand.Rand
	// hostRandom is independent of the planner's actions.
	hostRandom *rand.Rand
	cluster    *cluster
	placer     placer
	nodes      []*modelNode
	shards     []*modelShard
	elapsed    time.Duration
	lastPassAt time.Duration
	modelTotals
}

// modelTotals describes one call of run.
type modelTotals struct {
	requestCount, refusedCount, copiedBytes float64
	overloadedFor, longestOverload          time.Duration
	actionCounts                            map[wire.Operation]int
}

type modelShard struct {
	route              *wire.Route
	start, end         float64
	rate, requestCount float64
	isMerged           bool
	// sampledFromCount is requestCount at the last change of the leader or the span.
	sampledFromCount float64
	// With modelWorkload.cachesRates, rate is valid until rateExpiry, and samples until requestCount reaches sampleExpiryCount.
	rateExpiry        time.Duration
	samples           []keyspace.Key
	sampleExpiryCount float64
	// change is the membership change whose copy has remainingBytes left.
	change         placement.Action
	remainingBytes float64
}

// modelNode is the Store and the Engine of its agent.
type modelNode struct {
	agent.Store
	agent.Engine
	member            *wire.Node
	model             *timedModel
	agent             *agent.Agent
	led               []*modelShard
	firstShard        *modelShard
	stats             store.Stats
	capacity          float64
	cost              float64
	copyCount         int
	cpuTime, busyTime time.Duration
	reportAt, newsAt  time.Duration
	isDown            bool
	contendedMachine
}

func newTimedModel(t *testing.T, workload modelWorkload) *timedModel {
	plan := makePlan(t, workload.shardCount, workload.zoneSize, workload.zoneSize, workload.zoneSize)
	m := &timedModel{modelWorkload: workload, t: t, random: rand.New(rand.NewPCG(1, 2))}
	if workload.startNumbers != nil {
		m.setInitialSpans(plan.Shards[1:])
	}
	m.cluster = loadPlan(plan, 1)
	m.placer = placer{cluster: m.cluster, lastInitialShard: math.MaxUint64} // No shard merges, or counts as requested.
	for index, member := range plan.Nodes {
		node := &modelNode{model: m, member: member, capacity: workload.nodeCapacity}
		if workload.speeds != nil {
			node.capacity *= workload.speeds[index]
		}
		node.agent = agent.New(agent.Config{Node: member, Store: node, Engine: node, Runtime: m,
			ReadCPUTime: func() (time.Duration, time.Duration) { return node.cpuTime, max(node.cpuTime, node.busyTime) }})
		m.nodes = append(m.nodes, node)
	}
	for _, descriptor := range plan.Shards {
		m.addShard(descriptor, descriptor.Replicas[0].NodeId)
	}
	return m
}

func (m *timedModel) setInitialSpans(shards []*wire.Descriptor) {
	for index := 1; index < len(shards); index++ {
		key := m.makeKey(m.startNumbers[index])
		shards[index-1].EndKey, shards[index].StartKey = key, key
	}
}

func (m *timedModel) Now() time.Time { return startTime.Add(m.elapsed) }

func (m *timedModel) makeKey(number int) keyspace.Key {
	prefix := uint64(min(number+1, int(m.keyCount))) * m.computePrefixStep()
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, prefix), uint32(number))
}

func (m *timedModel) computePrefixStep() uint64 { return math.MaxUint64 / uint64(m.keyCount+1) }

// decodeBound returns the number of the first key at or after a bound of a span.
func (m *timedModel) decodeBound(key keyspace.Key) float64 {
	switch {
	case len(key) == 0:
		return math.MaxInt32
	case len(key.UserKey()) == 0:
		return float64((max(binary.BigEndian.Uint64(key), 1) - 1) / m.computePrefixStep())
	default:
		return float64(binary.BigEndian.Uint32(key.UserKey()))
	}
}

func (m *timedModel) addShard(descriptor *wire.Descriptor, leader uint64) {
	shard := &modelShard{route: &wire.Route{LeaderNodeId: leader, Term: 1}}
	m.setRoute(shard, descriptor, leader)
	m.shards = append(m.shards, shard)
}

func (m *timedModel) setRoute(shard *modelShard, descriptor *wire.Descriptor, leader uint64) {
	route := &wire.Route{Shard: descriptor, LeaderNodeId: leader, Term: shard.route.Term}
	if leader != shard.route.LeaderNodeId {
		route.Term++
	}
	if leader != shard.route.LeaderNodeId || m.decodeBound(descriptor.EndKey) != shard.end {
		shard.sampledFromCount = shard.requestCount
	}
	shard.route, shard.rateExpiry, shard.samples = route, 0, nil
	shard.start, shard.end = m.decodeBound(descriptor.StartKey), m.decodeBound(descriptor.EndKey)
}

// stopZone also holds the elections that follow.
func (m *timedModel) stopZone(zone string) {
	for _, node := range m.nodes {
		node.isDown = node.member.Zone == zone
	}
	for index, shard := range m.shards {
		live := slices.DeleteFunc(slices.Clone(shard.route.Shard.Replicas), func(replica *wire.Replica) bool { return m.nodes[replica.NodeId-1].isDown || !replica.IsVoter() })
		if m.nodes[shard.route.LeaderNodeId-1].isDown {
			m.setRoute(shard, shard.route.Shard, live[index%len(live)].NodeId)
		}
	}
}

func (m *timedModel) run(duration time.Duration) modelTotals {
	m.modelTotals = modelTotals{actionCounts: map[wire.Operation]int{}}
	for range duration / modelStep {
		m.elapsed += modelStep
		m.serveRequests()
		for index, node := range m.nodes {
			if (m.elapsed+time.Duration(index)*modelStep)%agent.MeasureInterval == 0 {
				node.agent.MeasureShards()
			}
			node.reportIfDue()
		}
		m.continueCopies()
		if elapsed := m.elapsed - m.lastPassAt; elapsed >= m.placer.getPlanInterval(m.Now()) {
			m.lastPassAt = m.elapsed
			for _, planned := range m.placer.planPass(m.Now(), elapsed) {
				m.actionCounts[planned.Operation]++
				m.applyAction(planned)
			}
		}
	}
	return m.modelTotals
}

func (m *timedModel) serveRequests() {
	for _, node := range m.nodes {
		node.cost, node.copyCount, node.led, node.firstShard = 0, 0, node.led[:0], nil
	}
	for _, shard := range m.shards {
		if shard.isMerged {
			continue
		}
		if !m.cachesRates || m.elapsed >= shard.rateExpiry {
			shard.rate = m.computeRateBelow(shard.end, m.elapsed.Seconds()) - m.computeRateBelow(shard.start, m.elapsed.Seconds())
			shard.rateExpiry = m.elapsed.Truncate(time.Second) + time.Second
			if m.perturbRate != nil {
				shard.rate = m.perturbRate(shard)
			}
		}
		for _, replica := range shard.route.Shard.Replicas {
			node := m.nodes[replica.NodeId-1]
			if node.cost += modelFollowerCost * shard.rate; shard != m.shards[0] {
				node.firstShard = cmp.Or(node.firstShard, shard)
			}
		}
		leader := m.nodes[shard.route.LeaderNodeId-1]
		leader.cost, leader.led = leader.cost+(modelLeaderCost-modelFollowerCost)*shard.rate, append(leader.led, shard)
		if shard.remainingBytes > 0 {
			if leader.copyCount++; leader.copyCount == 1 {
				leader.cost += m.copyCost * leader.capacity
			}
			m.nodes[shard.change.Add-1].cost += m.copyCost * m.nodeCapacity / float64(leader.copyCount)
		}
	}
	previousRefusedCount := m.refusedCount
	if m.hardware != nil {
		m.serveOnContendedMachines()
	} else {
		m.serveOnDedicatedMachines()
	}
	if m.overloadedFor += modelStep; m.refusedCount == previousRefusedCount {
		m.overloadedFor = 0
	}
	m.longestOverload = max(m.longestOverload, m.overloadedFor)
}

func (m *timedModel) serveOnDedicatedMachines() {
	for _, node := range m.nodes {
		node.cpuTime += time.Duration(min(1, node.cost/node.capacity) * float64(modelStep))
		m.countRequests(node, max(0, 1-node.capacity/node.cost))
	}
}

func (m *timedModel) countRequests(node *modelNode, refusedShare float64) {
	for _, shard := range node.led {
		count := shard.rate * modelStep.Seconds()
		refusedCount := count * refusedShare
		shard.requestCount += count - refusedCount
		node.stats.Requests += uint64(count)
		node.stats.OverloadedRequests += uint64(refusedCount)
		m.requestCount, m.refusedCount = m.requestCount+count, m.refusedCount+refusedCount
	}
}

func (m *timedModel) applyAction(planned placement.Action) {
	shard := m.shards[planned.Descriptor.ShardId-1]
	descriptor, leader := shard.route.Shard, shard.route.LeaderNodeId
	switch {
	case planned.Operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		if descriptor.FindByNode(planned.Add).IsVoter() && !m.nodes[planned.Add-1].isDown {
			m.setRoute(shard, descriptor, uint64(planned.Add))
		}
		return
	case planned.Descriptor.Generation != descriptor.Generation:
	case planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS && planned.Add == 0:
		next := descriptor.CloneVT()
		catalogtest.ChangeReplicas(next, 0, planned.Remove)
		m.setRoute(shard, next, leader)
		shard.remainingBytes = 0
	case planned.Operation == wire.Operation_OPERATION_MERGE:
		right := m.shards[planned.Other-1]
		m.setRoute(shard, catalogtest.MergeDescriptors(descriptor, right.route.Shard), leader)
		right.isMerged, right.rate = true, 0
	case planned.Operation == wire.Operation_OPERATION_SPLIT:
		planned.Other = keyspace.ShardID(len(m.shards) + 1)
		left, right := placement.SplitDescriptor(descriptor, planned.SplitKey, uint64(planned.Other))
		m.setRoute(shard, left, leader)
		m.addShard(right, leader)
		m.cluster.learnSplit(planned, m.Now())
	case planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS:
		next := descriptor.CloneVT()
		catalogtest.ChangeReplicas(next, planned.Add, 0)
		learner := next.FindByNode(planned.Add)
		learner.Role, learner.ReplacesNodeId = wire.Role_ROLE_LEARNER, uint64(planned.Remove)
		m.setRoute(shard, next, leader)
		sizeBytes := m.computeSize(shard.start, shard.end)
		shard.change, shard.remainingBytes, m.copiedBytes = planned, sizeBytes+modelCopyOverheadBytes, m.copiedBytes+sizeBytes
	}
	m.cluster.learnRoute(shard.route, m.Now())
}

func (m *timedModel) continueCopies() {
	for _, shard := range m.shards {
		if shard.remainingBytes <= 0 || m.nodes[shard.change.Add-1].isDown {
			continue
		}
		leader := shard.route.LeaderNodeId
		sender := m.nodes[leader-1]
		copyRate := cmp.Or(m.copyRate, modelCopyRate) * (1 - m.copyContention*min(1, sender.cost/sender.capacity))
		if shard.remainingBytes -= copyRate * modelStep.Seconds() / float64(max(sender.copyCount, 1)); shard.remainingBytes <= 0 {
			next := shard.route.Shard.CloneVT()
			catalogtest.ChangeReplicas(next, 0, shard.change.Remove)
			learner := next.FindByNode(shard.change.Add)
			learner.Role, learner.ReplacesNodeId = wire.Role_ROLE_VOTER, 0
			if leader == uint64(shard.change.Remove) {
				leader = learner.NodeId
			}
			m.setRoute(shard, next, leader)
		}
	}
}

func (m *timedModel) computeSize(start, end float64) float64 {
	now := m.elapsed.Seconds()
	versionCount := max(0, min(end, m.keyCount+m.insertRate*now)-start)
	if m.countKeysBelow != nil {
		versionCount = m.countKeysBelow(end, now) - m.countKeysBelow(start, now)
	}
	if now < m.loadSeconds {
		return versionCount * modelValueBytes * now / m.loadSeconds
	}
	stepSeconds := 1.0
	if m.cachesRates {
		stepSeconds = modelRetentionSeconds / 4
	}
	for seconds := now; seconds > max(0, now-modelRetentionSeconds); seconds -= stepSeconds {
		versionCount += stepSeconds * modelWriteShare * (m.computeRateBelow(end, seconds) - m.computeRateBelow(start, seconds))
	}
	return versionCount * modelValueBytes * max(m.valueScale, 1)
}

// reportIfDue has the timing of Agent.Run.
func (n *modelNode) reportIfDue() {
	m := n.model
	if m.elapsed >= n.newsAt && m.cluster.getMinReportInterval() > reporting.SteadyInterval {
		if n.newsAt += agent.NewsInterval; n.agent.HasPlacementChange() {
			n.reportAt = m.elapsed
		}
	}
	if m.elapsed < n.reportAt || n.isDown {
		return
	}
	report := n.agent.BuildReport()
	response, err := m.cluster.applyReport(report, m.Now())
	require.NoError(m.t, err)
	response.Directory, response.SplitBytes = nil, 0 // The model has no router, and no split for size.
	n.agent.AcknowledgeReport(report)
	n.agent.ApplyResponse(response)
	interval := time.Duration(response.IntervalMs) * time.Millisecond
	n.reportAt, n.newsAt = m.elapsed+interval-time.Duration(m.random.Int64N(int64(interval/8))), m.elapsed+agent.NewsInterval
}

func (*modelNode) ReadVerifiedTime() hlc.Timestamp { return hlc.Max }

func (*modelNode) ClockStatus() (time.Duration, bool) { return 0, true }

func (*modelNode) HasCaughtUp() bool { return true }

func (*modelNode) DelaysWrites() bool { return false }

func (*modelNode) GetVacatedVersion() uint64 { return 0 }

func (*modelNode) SetLeaving(uint64, bool) {}

func (n *modelNode) Stats() store.Stats { return n.stats }

func (n *modelNode) ListReplicas() (replicas []store.ReplicaStatus) {
	for _, shard := range n.led {
		replicas = append(replicas, store.ReplicaStatus{Route: shard.route, IsLeader: true, IsServing: true, RequestCount: uint64(shard.requestCount)})
	}
	return replicas
}

// SampleKeys omits the shards that are too cold to split.
func (n *modelNode) SampleKeys(id keyspace.ShardID) []keyspace.Key {
	m, shard := n.model, n.model.shards[id-1]
	if shard.rate < placement.DefaultBusyRate/2 {
		return nil
	}
	if !m.cachesRates {
		return m.drawSamples(shard)
	}
	if shard.samples == nil || shard.requestCount >= shard.sampleExpiryCount {
		shard.samples, shard.sampleExpiryCount = m.drawSamples(shard), shard.requestCount+256*store.KeySampleInterval
	}
	return slices.Clone(shard.samples[:min(256, int(shard.requestCount-shard.sampledFromCount)/store.KeySampleInterval)])
}

// drawSamples draws from 64 intervals of equal rate.
func (m *timedModel) drawSamples(shard *modelShard) []keyspace.Key {
	var bounds [65]int
	samples, seconds := make([]keyspace.Key, 256), m.elapsed.Seconds()
	for index := range bounds {
		rate := m.computeRateBelow(shard.start, seconds) + shard.rate*min(0.999, max(0.001, float64(index)/64))
		bounds[index] = int(shard.start) + sort.Search(int(shard.end-shard.start), func(offset int) bool {
			return m.computeRateBelow(shard.start+float64(offset+1), seconds) > rate
		})
	}
	for index := range samples {
		interval := m.random.IntN(64)
		samples[index] = m.makeKey(bounds[interval] + m.random.IntN(bounds[interval+1]-bounds[interval]+1))
	}
	// The inserts arrive in key order.
	newestKey, insertedCount := m.makeKey(int(m.keyCount+m.insertRate*seconds)), 256*store.KeySampleInterval*m.insertRate/shard.rate
	for index, sample := range samples {
		if slices.Equal(sample, newestKey) {
			samples[index] = m.makeKey(int(m.keyCount + m.insertRate*seconds - insertedCount*float64(len(samples)-index)/256))
		}
	}
	return samples
}

func (*modelNode) MeasureSize(keyspace.Span, int) (uint64, bool, error) { return 0, false, nil }

func (n *modelNode) EstimateSize(span keyspace.Span) (uint64, error) {
	return uint64(n.model.computeSize(n.model.decodeBound(span.Start), n.model.decodeBound(span.End))), nil
}
