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
	// sampleSize is four nodes in each of three zones. With one zone down, two more may be down or wrong.
	sampleSize = 12
	// zoneWeight is divisible by every number up to sampleSize.
	zoneWeight = 27720
)

type verdict int

const (
	verdictUndecided verdict = iota
	verdictAgreed
	verdictRefuted
)

// measurement is one node's answer to a query that was sent at askedAt.
type measurement struct {
	askedAt        time.Duration
	wall, accepted hlc.OffsetEstimate
}

type sampledNode struct {
	id keyspace.NodeID
	// The weights of one zone's nodes add up to zoneWeight.
	weight int
}

// sample is the nodes that a check asks, and their answers.
type sample struct {
	seed uint64
	// nodes starts with this node.
	nodes []sampledNode
	// measurements holds only answers to queries from startedAt on.
	startedAt    time.Duration
	measurements map[keyspace.NodeID]measurement
}

func (s *sample) restart(now hlc.Reading) {
	s.startedAt, s.measurements = now.Monotonic, map[keyspace.NodeID]measurement{}
}

// draw selects self and, from each zone in turn, nodes in an order that the seed determines. It returns all but self.
func (s *sample) draw(self keyspace.NodeID, members []*wire.Node) (others []keyspace.NodeID) {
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
	for _, member := range members {
		zoneSizes[member.Zone] = ranks[member.Id] + 1
	}
	for _, member := range members {
		s.nodes = append(s.nodes, sampledNode{id: keyspace.NodeID(member.Id), weight: zoneWeight / zoneSizes[member.Zone]})
		others = append(others, keyspace.NodeID(member.Id))
	}
	return others[1:]
}

// tally decides for the side that has half of the weight and more nodes than the other. This node agrees with itself.
// Of three zones, one alone has too little weight, and two have enough.
func (s *sample) tally(now hlc.Reading, agrees func(measurement) bool) verdict {
	var totalWeight, agreeingWeight, refutingWeight, margin int
	for index, node := range s.nodes {
		totalWeight += node.weight
		measured, isMeasured := s.measurements[node.id]
		switch isRecent := isMeasured && now.Monotonic-measured.askedAt < checkInterval; {
		case index == 0 || (isRecent && agrees(measured)):
			agreeingWeight, margin = agreeingWeight+node.weight, margin+1
		case isRecent:
			refutingWeight, margin = refutingWeight+node.weight, margin-1
		}
	}
	switch {
	case 2*agreeingWeight >= totalWeight && margin > 0:
		return verdictAgreed
	case 2*refutingWeight >= totalWeight && margin < 0:
		return verdictRefuted
	}
	return verdictUndecided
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
