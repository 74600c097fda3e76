package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestDiskStallStopsTheCeilingButNotTheLease(t *testing.T) {
	network, holder, grantor := startPair()
	record := grantor.MakeRecord()
	for range 20 {
		network.elapsed += HeartbeatInterval
		frame := holder.send(grantor)
		frame.heartbeat.WantsReply = true
		reaction, _ := grantor.receive(frame)
		require.True(t, reaction.NeedsSync)
		holder.receive(grantor.send(holder))
		require.LessOrEqual(t, uint64(holder.findPeer(grantor).Grant.Ceiling), grantor.record.MaxGranted, "a grant exceeds the durable record")
		require.Greater(t, holder.findPeer(grantor).Grant.LeaseUntil, holder.read().Monotonic)
	}
	require.Empty(t, grantor.MarkDurable(record), "the stalled record does not cover the newest request")
	require.Equal(t, []keyspace.NodeID{holder.id}, grantor.sync())
	holder.receive(grantor.send(holder))
	require.Equal(t, holder.read().Timestamp().Add(ceilingWindow), holder.findPeer(grantor).Grant.Ceiling)
}

func TestLeaseIsMeasuredFromTheRequest(t *testing.T) {
	network, holder, grantor := startPair()
	network.elapsed += HeartbeatInterval
	sentAt := holder.read().Monotonic
	grantor.receive(holder.send(grantor))
	reply := grantor.send(holder)
	network.elapsed += time.Second
	holder.receive(reply)
	require.Equal(t, sentAt+Period*95/100, holder.findPeer(grantor).Grant.LeaseUntil)
}

func TestLateHeartbeatsGrantNothing(t *testing.T) {
	network, holder, grantor := startPair()
	lateFrame := grantor.send(holder)
	network.runRounds(2, holder, grantor)
	grant := holder.findPeer(grantor).Grant
	holder.receive(lateFrame)
	require.Equal(t, grant, holder.findPeer(grantor).Grant)

	holder.restart()
	holder.receive(grantor.send(holder))
	require.Zero(t, holder.findPeer(grantor).Grant, "the grant was for the previous boot")
}

func TestRequestFollowsDemandWithABoundedLead(t *testing.T) {
	_, holder, grantor := startPair()
	clock := holder.read().Timestamp()
	require.False(t, holder.Demand(clock.Add(ceilingWindow), holder.read()))
	require.True(t, holder.Demand(clock.Add(ceilingWindow)+1, holder.read()))
	for _, testCase := range []struct{ demand, expected time.Duration }{
		{demand: testMaxClockSkew, expected: testMaxClockSkew + ceilingWindow/2},
		{demand: time.Minute, expected: time.Minute + time.Millisecond},
	} {
		holder.Demand(clock.Add(testCase.demand), holder.read())
		require.Equal(t, testCase.expected, hlc.Timestamp(holder.send(grantor).heartbeat.RequestedCeiling).Sub(clock))
	}
}

func TestNodeRecordsOnlyCeilingsThatWereAccepted(t *testing.T) {
	network := &testNetwork{}
	node, peer := network.startNode(1), network.startNode(2)
	node.send(peer)
	node.sync()
	require.Less(t, node.GetView().MaxGranted, node.read().Timestamp())

	node.GrantToSelf(node.read())
	require.Less(t, node.GetView().MaxGranted, node.read().Timestamp(), "the grant is not durable yet")
	node.sync()
	require.Greater(t, node.GetView().MaxGranted, node.read().Timestamp())
}

// These are the two promises of the package comment, under loss, delay, duplication, restarts and clock steps.
func TestGrantsAreKeptUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network, first, second := startPair()
		nodes := [2]*testNode{first, second}
		var framesTo [2][]testFrame
		var heldGrants [2][]Grant
		var votesAllowedAt [2]time.Duration
		for range 300 {
			index := rapid.IntRange(0, 1).Draw(t, "node")
			node, peer := nodes[index], nodes[1-index]
			switch rapid.SampledFrom([]string{"deliver", "send", "advance", "sync", "delay", "step", "restart"}).Draw(t, "action") {
			case "deliver":
				peer.receive(node.send(peer))
			case "send":
				framesTo[1-index] = append(framesTo[1-index], node.send(peer))
			case "delay":
				if len(framesTo[index]) > 0 {
					node.receive(rapid.SampledFrom(framesTo[index]).Draw(t, "frame"))
				}
			case "advance":
				network.elapsed += time.Duration(rapid.IntRange(1, 10).Draw(t, "ticks")) * Period / 10
				node.EndSilentEpochs(node.read())
			case "sync":
				node.sync()
			case "step":
				node.wallOffset = rapid.SampledFrom([]time.Duration{0, -300 * time.Millisecond, 300 * time.Millisecond, time.Hour}).Draw(t, "offset")
			case "restart":
				node.restart()
				votesAllowedAt[index] = network.elapsed + Period
				for grantIndex := range heldGrants[index] {
					heldGrants[index][grantIndex].LeaseUntil = 0
				}
			}
			for index, holder := range nodes {
				grantor := nodes[1-index]
				if grant := holder.findPeer(grantor).Grant; grant.Epoch != 0 {
					heldGrants[index] = append(heldGrants[index], grant)
				}
				for _, grant := range heldGrants[index] {
					hasEnded := grantor.findPeer(holder).Epoch != grant.Epoch
					switch {
					case uint64(grant.Ceiling) > grantor.record.MaxGranted:
						t.Fatalf("grant %+v is above the durable max_granted %d", grant, grantor.record.MaxGranted)
					case hasEnded && grant.Ceiling > grantor.GetView().EndedFloor:
						t.Fatalf("grant %+v of an ended epoch is above the floor %d", grant, grantor.GetView().EndedFloor)
					case hasEnded && network.elapsed >= votesAllowedAt[1-index] && holder.read().Monotonic < grant.LeaseUntil:
						t.Fatalf("node %d may vote during the lease of grant %+v", grantor.id, grant)
					}
				}
			}
		}
	})
}

func TestDemandThatTheClockCoversReturnsWithTheClock(t *testing.T) {
	_, node, peer := startPair()
	node.wallOffset = time.Hour
	node.Demand(node.read().Timestamp(), node.read())
	node.wallOffset = 0
	require.Equal(t, uint64(node.read().Timestamp().Add(ceilingWindow)), node.send(peer).heartbeat.RequestedCeiling)
}

func TestOnlySteadyMessagesMakeALinkBusy(t *testing.T) {
	network, sender, receiver := startPair()
	sendMessagesAfter := func(delay time.Duration) (isBusy bool) {
		network.elapsed += delay
		sender.RecordMessages(receiver.id, sender.read())
		return sender.MakeHeartbeat(receiver.id, sender.read()).IsBusy
	}
	require.False(t, sendMessagesAfter(0))
	require.False(t, sendMessagesAfter(HeartbeatInterval/2))
	require.True(t, sendMessagesAfter(HeartbeatInterval/2))
	require.False(t, sendMessagesAfter(HeartbeatInterval))
}
