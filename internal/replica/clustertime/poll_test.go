package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStartedNodeNeedsMoreFollowingThanContradictingNodes(t *testing.T) {
	const localOffset, otherOffset = 2 * time.Hour, time.Hour
	makeAnswer := func(offset time.Duration, hasTime bool) answer {
		estimate := hlc.OffsetEstimate{Low: offset, High: offset}
		return answer{measurement: measurement{wall: estimate, accepted: estimate, hasTime: hasTime}}
	}
	started, following, contradicting := makeAnswer(localOffset, false), makeAnswer(localOffset, true), makeAnswer(otherOffset, true)
	isAcceptable := func(nodeCount int, answers ...answer) bool {
		p := poll{sample: &sample{nodes: make([]sampledNode, nodeCount)}, answers: answers, offset: localOffset, maxSkew: testMaxClockSkew}
		return p.isWallAcceptable()
	}
	require.False(t, isAcceptable(3, started, following, contradicting), "accepted the clock in a tie")
	require.False(t, isAcceptable(5, started, following, following, contradicting), "accepted the clock before the last answer")
	require.True(t, isAcceptable(4, started, following, following, contradicting))
}

func TestSlowAnswerDoesNotDecideBetweenTwoClocksThatItAdmits(t *testing.T) {
	const roundTrip = 2600 * time.Millisecond
	for name, testCase := range map[string]struct {
		// Nodes 1 and 2 have offset 0, and nodes 4 and 5 have otherOffset. slowOffset is the lowest that node 3's answer allows.
		otherOffset, slowOffset time.Duration
		isQuorum                bool
	}{
		"the others are ahead":   {otherOffset: 3 * time.Second, slowOffset: 400 * time.Millisecond},
		"the others are behind":  {otherOffset: -2 * time.Second, slowOffset: -3300 * time.Millisecond},
		"it outvotes the others": {otherOffset: time.Hour, isQuorum: true},
		"no other clock differs": {isQuorum: true},
	} {
		c := newTestCluster(5, 3)
		s, now := &sample{}, hlc.Reading{Wall: time.Hour, Monotonic: time.Hour}
		s.restart(hlc.Reading{})
		s.drawNodes(1, c.members)
		makeAnswer := func(offset time.Duration) *wire.ClockMessage_Answer {
			return &wire.ClockMessage_Answer{Wall: int64(now.Wall + offset), Accepted: int64(now.Wall + offset)}
		}
		s.record(2, makeAnswer(0), now.Monotonic, now)
		s.record(3, makeAnswer(testCase.slowOffset), now.Monotonic-roundTrip, now)
		s.record(4, makeAnswer(testCase.otherOffset), now.Monotonic, now)
		s.record(5, makeAnswer(testCase.otherOffset), now.Monotonic, now)
		p := s.makePoll(newMeasurement(makeAnswer(0), now.Monotonic, now), now, testMaxClockSkew)
		require.Equal(t, testCase.isQuorum, p.isQuorum(p.compareWalls()), name)
	}
}

func TestSlowAnswerAloneDoesNotConfirmTheClockOfStartedNodes(t *testing.T) {
	const offset = time.Hour
	started := answer{measurement: measurement{wall: hlc.OffsetEstimate{Low: offset, High: offset}}}
	for roundTrip, expected := range map[time.Duration]bool{testMaxClockSkew: true, 3 * time.Second: false} {
		estimate := hlc.OffsetEstimate{Low: offset, High: offset + roundTrip}
		running := answer{measurement: measurement{wall: estimate, accepted: estimate, hasTime: true}}
		s := &sample{nodes: make([]sampledNode, 3), waitDuration: startTimeout}
		p := poll{sample: s, answers: []answer{started, started, running}, offset: offset, maxSkew: testMaxClockSkew}
		require.Equal(t, expected, p.isWallAcceptable(), "with a round trip of %v", roundTrip)
	}
}

func TestSlowAnswerOfAStartedNodeDelaysNoStart(t *testing.T) {
	s, now := &sample{}, hlc.Reading{Wall: 2 * time.Hour, Monotonic: time.Hour}
	s.restart(hlc.Reading{})
	s.drawNodes(1, newTestCluster(3, 3).members)
	started := &wire.ClockMessage_Answer{Wall: int64(now.Wall), Accepted: int64(now.Wall), HasNoTime: true}
	s.record(2, started, now.Monotonic, now)
	s.record(3, started, now.Monotonic-time.Second, now)
	s.record(3, &wire.ClockMessage_Answer{Wall: started.Wall, Accepted: started.Accepted}, now.Monotonic-time.Second, now)
	require.True(t, s.makePoll(newMeasurement(started, now.Monotonic, now), now, testMaxClockSkew).isWallAcceptable())
}
