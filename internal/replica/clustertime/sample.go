package clustertime

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// sampleSize is four nodes in each of three zones.
const sampleSize = 12

// measurement is one node's answer to a query that was sent at askedAt.
type measurement struct {
	askedAt time.Duration
	// accepted is the time that the node stamps with, if hasTime, without its recent steps.
	wall, accepted hlc.OffsetEstimate
	hasTime        bool
	stableDuration time.Duration
	// mismatchTime and mismatchNode are those of the node's sample, if hasMismatch. Otherwise mismatchNode is the node itself.
	mismatchTime hlc.OffsetEstimate
	mismatchNode keyspace.NodeID
	hasMismatch  bool
}

func newMeasurement(answer *wire.ClockMessage_Answer, askedAt time.Duration, now hlc.Reading) measurement {
	roundTrip := now.Monotonic - askedAt
	return measurement{
		askedAt:  askedAt,
		wall:     hlc.EstimateOffset(time.Duration(answer.Wall), roundTrip, now),
		accepted: hlc.EstimateOffset(time.Duration(answer.Accepted), roundTrip, now),
		hasTime:  !answer.HasNoTime, stableDuration: time.Duration(answer.StableDuration),
		hasMismatch: answer.MinMismatchTime != 0, mismatchNode: keyspace.NodeID(answer.MismatchNodeId),
		mismatchTime: hlc.OffsetEstimate{
			Low:  hlc.EstimateOffset(time.Duration(answer.MinMismatchTime), roundTrip, now).Low,
			High: hlc.EstimateOffset(time.Duration(answer.MaxMismatchTime), roundTrip, now).High,
		},
	}
}

type sampledNode struct {
	id keyspace.NodeID
	// zoneWeight is the node's share of its zone.
	zoneWeight float64
}

// sample is the nodes that a check asks, and their answers.
type sample struct {
	seed uint64
	// isSoleVoter is set if this node alone is the majority of a shard. Otherwise one node of two needs the other anyway.
	isSoleVoter bool
	// mismatchOffset is the last offset of the local wall clock that a peer's time contradicted while this node had none, or 0.
	mismatchOffset time.Duration
	// mismatchTime is the time of that peer, which is mismatchNode. The mismatch ends when that node leaves the cluster.
	mismatchTime hlc.OffsetEstimate
	mismatchNode keyspace.NodeID
	// startedNodes have answered without a time during this check.
	startedNodes map[keyspace.NodeID]bool
	// nodes starts with this node. Unless isPartial, it is the whole cluster, which isWidened requires for the rest of the check.
	nodes                []sampledNode
	isPartial, isWidened bool
	zoneCount            int
	// waitDuration is for how long this node has been running since it first asked nodes.
	waitDuration time.Duration
	// measurements holds only answers to queries from startedAt on.
	startedAt    time.Duration
	measurements map[keyspace.NodeID]measurement
}

func (s *sample) restart(now hlc.Reading) {
	s.startedAt, s.measurements = now.Monotonic, map[keyspace.NodeID]measurement{}
	s.nodes, s.isWidened, s.waitDuration, s.startedNodes = s.nodes[:0], false, 0, map[keyspace.NodeID]bool{}
}

// hadMismatch reports whether a node's time has contradicted the wall clock, which has offset and has not changed to that time since.
func (s *sample) hadMismatch(offset, maxSkew time.Duration) bool {
	return s.mismatchOffset != 0 && ((offset-s.mismatchOffset).Abs() <= maxSkew || !s.mismatchTime.Admits(offset, maxSkew))
}

// drawNodes selects self and, from each zone in turn, nodes in an order that the seed determines. It returns all but self.
func (s *sample) drawNodes(self keyspace.NodeID, members []*wire.Node) (others []keyspace.NodeID) {
	s.nodes = s.nodes[:0]
	members = slices.Clone(members)
	if !slices.ContainsFunc(members, func(member *wire.Node) bool { return member.Id == uint64(s.mismatchNode) }) {
		s.mismatchOffset = 0
	}
	//nolint:forbidigo // The seed is from the caller.
	rand.New(rand.NewPCG(s.seed, 0)).Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	ownIndex := slices.IndexFunc(members, func(member *wire.Node) bool { return member.Id == uint64(self) })
	if ownIndex < 0 {
		return nil
	}
	members[0], members[ownIndex] = members[ownIndex], members[0]
	ranks, zoneSizes := make(map[uint64]int, len(members)), map[string]int{}
	for _, member := range members {
		ranks[member.Id] = zoneSizes[member.Zone]
		zoneSizes[member.Zone]++
	}
	if s.zoneCount, s.isPartial = len(zoneSizes), !s.isWidened && len(members) > sampleSize; s.isPartial {
		slices.SortStableFunc(members, func(a, b *wire.Node) int { return cmp.Compare(ranks[a.Id], ranks[b.Id]) })
		members = members[:sampleSize]
	}
	for _, member := range members {
		// safeguard: T6-zone-weights, time-whole-cluster
		s.nodes = append(s.nodes, sampledNode{id: keyspace.NodeID(member.Id), zoneWeight: 1 / float64(zoneSizes[member.Zone])})
		others = append(others, keyspace.NodeID(member.Id))
	}
	return others[1:]
}

// getRetryInterval limits a node without a result to about sampleSize queries in each queryInterval, until that takes answerTimeout.
func (s *sample) getRetryInterval() time.Duration {
	return min(queryInterval*time.Duration(1+(len(s.nodes)-1)/sampleSize), answerTimeout)
}

func (s *sample) record(node keyspace.NodeID, answer *wire.ClockMessage_Answer, askedAt time.Duration, now hlc.Reading) {
	if askedAt >= max(s.startedAt, s.measurements[node].askedAt) && askedAt <= now.Monotonic && s.measurements != nil {
		measured := newMeasurement(answer, askedAt, now)
		measured.mismatchNode = cmp.Or(measured.mismatchNode, node)
		s.measurements[node], s.startedNodes[node] = measured, s.startedNodes[node] || answer.HasNoTime
	}
}

// makePoll returns the recent answers of the drawn nodes, of which there must be one.
func (s *sample) makePoll(own measurement, now hlc.Reading, maxSkew time.Duration) *poll {
	p := &poll{sample: s, offset: now.Offset(), maxSkew: maxSkew, answers: []answer{{measurement: own, zoneWeight: s.nodes[0].zoneWeight}}}
	for _, node := range s.nodes[1:] {
		if measured, isMeasured := s.measurements[node.id]; isMeasured && now.Monotonic-measured.askedAt < checkInterval {
			p.answers = append(p.answers, answer{measurement: measured, zoneWeight: node.zoneWeight, isStarted: s.startedNodes[node.id]})
		}
	}
	p.removeAmbiguousAnswers()
	return p
}
