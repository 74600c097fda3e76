package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

func startTriple(wallOffsets [3]time.Duration) (*testNetwork, []*testNode) {
	network := &testNetwork{}
	nodes := []*testNode{network.startNode(1), network.startNode(2), network.startNode(3)}
	for index, node := range nodes {
		node.wallOffset = wallOffsets[index]
	}
	network.runRounds(4, nodes...)
	return network, nodes
}

func TestOnlyAClockOutsideTheBoundIsRefused(t *testing.T) {
	for _, offset := range []time.Duration{testMaxClockSkew, -testMaxClockSkew, testMaxClockSkew + 1, -testMaxClockSkew - 1, time.Hour} {
		_, nodes := startTriple([3]time.Duration{offset})
		skewed, other, isInBound := nodes[0], nodes[1], offset.Abs() <= testMaxClockSkew
		require.Equal(t, isInBound, other.GetView().AgreesWithClock(skewed.id, other.read()), offset)
		require.Equal(t, isInBound, skewed.findPeer(other).Grant.Ceiling != 0, offset)
		require.Equal(t, offset, skewed.GetView().EstimateClockOffset(skewed.read()))
		require.Less(t, other.GetView().MaxGranted.Sub(other.read().Timestamp()), 2*time.Second, offset)
	}
}

func TestWallClockStepIsDetectedWithoutAMessage(t *testing.T) {
	_, nodes := startTriple([3]time.Duration{})
	for _, offset := range []time.Duration{0, time.Second, 0, -time.Second, 300 * time.Millisecond} {
		nodes[0].wallOffset = offset
		require.Equal(t, offset.Abs() <= testMaxClockSkew, nodes[0].GetView().AgreesWithClock(nodes[1].id, nodes[0].read()), offset)
	}
}

func TestUnverifiedClockNeitherRequestsNorGrantsACeiling(t *testing.T) {
	network, unverified, other := startPair()
	unverified.isUnverified, unverified.wallOffset, other.wallOffset = true, time.Hour, time.Hour
	unverified.GrantToSelf(unverified.read())
	network.runRounds(4, unverified, other)
	require.True(t, other.findPeer(unverified).ClockUnhealthy)
	for _, node := range []*testNode{unverified, other} {
		require.Less(t, node.GetView().MaxGranted, node.read().Timestamp().Add(-time.Minute))
	}
	unverified.isUnverified = false
	network.runRounds(3, unverified, other)
	require.Greater(t, unverified.findPeer(other).Grant.Ceiling, unverified.read().Timestamp())
}

// A new leader demands its floor, which already includes the round trip of its predecessor's request.
func TestSuccessiveFloorsDoNotAddUpRoundTrips(t *testing.T) {
	network, node, peer := startPair()
	for range 20 {
		node.Demand(node.GetView().MaxGranted+1, node.read())
		request := node.send(peer)
		require.LessOrEqual(t, hlc.Timestamp(request.heartbeat.RequestedCeiling).Sub(node.read().Timestamp()),
			testMaxClockSkew+ceilingWindow/2+maxRoundTrip+grantSlack, "the round trips of successive floors added up")
		peer.receive(request)
		peer.sync()
		node.receive(peer.send(node))
		node.sync()
		node.getPeer(peer.id).roundTrip = maxRoundTrip // As after a stall of the link.
		network.elapsed += Period
	}
}

// A node whose clock drifts considers it healthy until its next check, so the peer must refuse the request.
func TestRequestOfAnUndetectedWrongClockIsRefused(t *testing.T) {
	network, nodes := startTriple([3]time.Duration{})
	skewed, grantor := nodes[0], nodes[1]
	network.runRounds(int(estimateLifetime/HeartbeatInterval), nodes[1:]...)
	require.False(t, skewed.GetView().AgreesWithClock(grantor.id, skewed.read()))
	for _, skewed.wallOffset = range []time.Duration{time.Hour, 3 * time.Second} {
		frame := skewed.send(grantor)
		require.NotZero(t, frame.heartbeat.RequestedCeiling)
		grantor.receive(frame)
		grantor.sync()
		require.Less(t, grantor.GetView().MaxGranted.Sub(grantor.read().Timestamp()), 2*time.Second, "a wrong clock obtained a grant")
	}
}

func TestSlowRoundTripIsNoEvidenceOfSkew(t *testing.T) {
	for _, delays := range [][2]time.Duration{{2 * time.Second, 0}, {0, 2 * time.Second}, {time.Second, time.Second}} {
		network := &testNetwork{}
		nodes := []*testNode{network.startNode(1), network.startNode(2)}
		nodes[0].wallOffset, nodes[1].wallOffset = 300*time.Millisecond, -300*time.Millisecond
		for round := range 30 {
			sender, receiver := nodes[round%2], nodes[1-round%2]
			sender.sync()
			frame := sender.send(receiver)
			network.elapsed += delays[round%2]
			receiver.receive(frame)
			require.True(t, round == 0 || receiver.GetView().AgreesWithClock(sender.id, receiver.read()), delays)
		}
		require.True(t, nodes[0].GetView().AgreesWithClock(nodes[1].id, nodes[0].read()), delays)
		require.Greater(t, nodes[0].findPeer(nodes[1]).Grant.Ceiling, nodes[0].read().Timestamp(), "the grant must outlast its own round trip")
	}
}

func TestSlowSampleDoesNotWidenAPreciseEstimate(t *testing.T) {
	network, node, peer := startPair()
	frame := peer.send(node)
	network.elapsed += 3 * time.Second
	node.receive(frame)
	node.wallOffset = time.Second
	require.False(t, node.GetView().AgreesWithClock(peer.id, node.read()))
}
