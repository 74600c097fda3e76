package clustertime

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// sampleSize is four nodes in each of three zones. With one zone down, one more may be down or wrong.
	sampleSize = 12
	// minDecidingCount keeps two nodes that are alone in their zones from deciding for a larger cluster.
	minDecidingCount = 3
	// weightPerZone is divisible by every number up to sampleSize.
	weightPerZone = 27720
)

type checkResult int

const (
	checkUndecided checkResult = iota
	checkPassed
	checkFailed
)

// measurement is one node's answer to a query that was sent at askedAt.
type measurement struct {
	askedAt        time.Duration
	wall, accepted hlc.OffsetEstimate
}

type sampledNode struct {
	id keyspace.NodeID
	// The weights of one zone's nodes add up to weightPerZone.
	weight int
	// zoneSize counts the nodes of its zone, sampled or not.
	zoneSize int
}

// sample is the nodes that a check asks, and their answers.
type sample struct {
	seed uint64
	// isSoleVoter is set if this node alone is the majority of a shard. Otherwise one node of two needs the other anyway.
	isSoleVoter bool
	// nodes starts with this node.
	nodes []sampledNode
	// measurements holds only answers to queries from startedAt on.
	startedAt    time.Duration
	measurements map[keyspace.NodeID]measurement
}

func (s *sample) restart(now hlc.Reading) {
	s.startedAt, s.measurements = now.Monotonic, map[keyspace.NodeID]measurement{}
}

// drawNodes selects self and, from each zone in turn, nodes in an order that the seed determines. It returns all but self.
func (s *sample) drawNodes(self keyspace.NodeID, members []*wire.Node) (others []keyspace.NodeID) {
	s.nodes = s.nodes[:0]
	members = slices.Clone(members)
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
	slices.SortStableFunc(members, func(a, b *wire.Node) int { return cmp.Compare(ranks[a.Id], ranks[b.Id]) })
	members = members[:min(len(members), sampleSize)]
	sampledCounts := map[string]int{}
	for _, member := range members {
		sampledCounts[member.Zone] = ranks[member.Id] + 1
	}
	for _, member := range members {
		s.nodes = append(s.nodes, sampledNode{id: keyspace.NodeID(member.Id), weight: weightPerZone / sampledCounts[member.Zone], zoneSize: zoneSizes[member.Zone]})
		others = append(others, keyspace.NodeID(member.Id))
	}
	return others[1:]
}

// nodeTotals sums the sampled nodes that gave the same answer.
type nodeTotals struct{ count, zoneWeight, nodeWeight int }

func (s *nodeTotals) add(node sampledNode) {
	s.count, s.zoneWeight, s.nodeWeight = s.count+1, s.zoneWeight+node.weight, s.nodeWeight+node.weight*node.zoneSize
}

// evaluateAnswers requires that the agreeing or the disagreeing nodes outnumber the others, and represent half of the zones
// and most of the cluster's nodes. This node agrees with itself. Of three zones, one alone is too little, and two are enough.
func (s *sample) evaluateAnswers(now hlc.Reading, agrees func(measurement) bool) checkResult {
	var all, agreeing, disagreeing nodeTotals
	for index, node := range s.nodes {
		all.add(node)
		measured, isMeasured := s.measurements[node.id]
		switch isRecent := isMeasured && now.Monotonic-measured.askedAt < checkInterval; {
		case index == 0 || (isRecent && agrees(measured)):
			agreeing.add(node)
		case isRecent:
			disagreeing.add(node)
		}
	}
	// Shards stay available without the largest zone, or one node of two. After redrawInterval, the other nodes therefore suffice.
	hasWaited := now.Monotonic-s.startedAt >= redrawInterval
	hasMajority := func(own, other nodeTotals) bool {
		isLargeEnough := own.count >= minDecidingCount || 2*own.nodeWeight >= all.nodeWeight
		isRemainder := (2*own.zoneWeight > all.zoneWeight && isLargeEnough) || (all.count == 2 && s.isSoleVoter)
		return own.count > other.count && 2*own.zoneWeight >= all.zoneWeight && (2*own.nodeWeight > all.nodeWeight || (hasWaited && isRemainder))
	}
	switch {
	case hasMajority(agreeing, disagreeing):
		return checkPassed
	case hasMajority(disagreeing, agreeing):
		return checkFailed
	}
	return checkUndecided
}

func (s *sample) record(node keyspace.NodeID, answer *wire.ClockMessage_Answer, askedAt time.Duration, now hlc.Reading) {
	if askedAt >= max(s.startedAt, s.measurements[node].askedAt) && askedAt <= now.Monotonic && s.measurements != nil {
		roundTrip := now.Monotonic - askedAt
		s.measurements[node] = measurement{
			askedAt:  askedAt,
			wall:     hlc.EstimateOffset(time.Duration(answer.Wall), roundTrip, now),
			accepted: hlc.EstimateOffset(time.Duration(answer.Accepted), roundTrip, now),
		}
	}
}

// findHeldOffset returns the offset that all other measured nodes, and at least two, stamp with, or 0.
// A node that starts during a holdover thus joins it.
func (s *sample) findHeldOffset(now hlc.Reading, maxSkew time.Duration) time.Duration {
	var estimates []hlc.OffsetEstimate
	for _, node := range s.nodes {
		if measured, isMeasured := s.measurements[node.id]; isMeasured && measured.wall.Admits(now.Offset(), maxSkew) {
			estimates = append(estimates, measured.accepted)
		}
	}
	if len(estimates) < 2 || slices.ContainsFunc(estimates, func(estimate hlc.OffsetEstimate) bool {
		return estimate.Admits(now.Offset(), maxSkew) || !estimate.Admits(estimates[0].Low, maxSkew)
	}) {
		return 0
	}
	return estimates[0].Low
}
