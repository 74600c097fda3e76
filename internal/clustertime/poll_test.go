package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
)

func TestStartedNodeNeedsMoreFollowingThanContradictingNodes(t *testing.T) {
	const localOffset, otherOffset = 2 * time.Hour, time.Hour
	makeAnswer := func(offset time.Duration, hasTime bool) answer {
		estimate := hlc.OffsetEstimate{Low: offset, High: offset}
		return answer{measurement: measurement{wall: estimate, accepted: estimate, hasTime: hasTime}}
	}
	started, following, contradicting := makeAnswer(localOffset, false), makeAnswer(localOffset, true), makeAnswer(otherOffset, true)
	isUncontested := func(nodeCount int, answers ...answer) bool {
		p := poll{sample: &sample{nodes: make([]sampledNode, nodeCount)}, answers: answers, offset: localOffset, maxSkew: testMaxClockSkew}
		return p.isWallUncontested()
	}
	require.False(t, isUncontested(3, started, following, contradicting), "accepted the clock in a tie")
	require.False(t, isUncontested(5, started, following, following, contradicting), "accepted the clock before the last answer")
	require.True(t, isUncontested(4, started, following, following, contradicting))
}
