package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// jitterGroup is three peers whose syncs take a millisecond, apart from what a test adds.
type jitterGroup struct {
	meters   [3]Meter
	monitors [3]Monitor
	statuses [3]Status
	now      time.Duration
}

const jitterStep = 100 * millisecond

// advance measures one sync on each node, which getDelay lengthens.
func (g *jitterGroup) advance(getDelay func(index int) time.Duration) {
	g.now += jitterStep
	now := time.Hour + g.now
	for index := range g.meters {
		g.meters[index].Observe(millisecond+getDelay(index), now)
		sample := Sample{Sync: g.meters[index].GetDelay(now), SyncVariation: g.meters[index].GetVariation(now)}
		for other, status := range g.statuses {
			if other != index {
				sample.Peers = append(sample.Peers, PeerSample{Delay: status.Delay, Jitter: status.Jitter})
			}
		}
		g.statuses[index] = g.monitors[index].Update(sample, now)
	}
}

// drawStall returns a stall of 200 ms at random steps, with meanInterval between them.
func drawStall(random *rand.Rand, meanInterval time.Duration) time.Duration {
	if random.Float64() < float64(jitterStep)/float64(meanInterval) {
		return 200 * millisecond
	}
	return 0
}

func TestEqualRatesOfStallsRarelyDegradeANode(t *testing.T) {
	for _, meanInterval := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second} {
		group, random := jitterGroup{}, rand.New(rand.NewPCG(1, 2))
		for group.now < 10*time.Hour {
			group.advance(func(int) time.Duration { return drawStall(random, meanInterval) })
		}
		var degradationCount uint64
		for _, status := range group.statuses {
			degradationCount += status.DegradationCount
		}
		t.Logf("a stall every %v: %d degradations", meanInterval, degradationCount)
		require.Less(t, degradationCount, uint64(60), "two an hour for each node")
	}
}

func TestSlowNodeIsDegradedBesideJitter(t *testing.T) {
	for name, scenario := range map[string]struct {
		peerStallInterval, timeout time.Duration
		getDelay                   func(elapsed time.Duration) time.Duration
	}{
		"every sync is slow": {20 * time.Second, 2 * time.Second, func(time.Duration) time.Duration { return 25 * millisecond }},
		"a stall a second":   {time.Hour, 3500 * millisecond, stallEverySecond},
		"more stalls":        {20 * time.Second, 8 * time.Second, stallEverySecond},
	} {
		group := jitterGroup{}
		const faultAt = time.Minute + 2*time.Second
		for group.now < faultAt+scenario.timeout {
			group.advance(func(index int) time.Duration {
				switch {
				case index == 0 && group.now >= faultAt:
					return scenario.getDelay(group.now - faultAt)
				case group.now%scenario.peerStallInterval == 0:
					return 200 * millisecond
				default:
					return 0
				}
			})
		}
		require.Equal(t, CauseDisk, group.statuses[0].Cause, name)
	}
}

func stallEverySecond(elapsed time.Duration) time.Duration {
	if elapsed%time.Second == 0 {
		return 200 * millisecond
	}
	return 0
}

// The third node has no stalls, and could lead all shards.
func TestStallsOfOnePeerDoNotHideANodeWithMoreStalls(t *testing.T) {
	const faultAt, peerStallInterval = time.Minute, 20 * time.Second
	group := jitterGroup{}
	for group.now < 3*faultAt {
		group.advance(func(index int) time.Duration {
			switch {
			case index == 0 && group.now >= faultAt:
				return stallEverySecond(group.now)
			case index == 1 && group.now%peerStallInterval == 0:
				return 2 * time.Second
			default:
				return 0
			}
		})
		if group.now >= faultAt+4*time.Second {
			require.True(t, group.statuses[0].IsDegraded(), "at %v", group.now)
		}
	}
}

// Each peer has the jitter of one stall in a meter's period.
func TestSlowLinksDegradeANodeBesideJitter(t *testing.T) {
	const stall = 200 * millisecond
	for name, scenario := range map[string]struct {
		timeout      time.Duration
		getRoundTrip func(elapsed time.Duration) time.Duration
	}{
		"every round trip is slow": {2500 * millisecond, func(time.Duration) time.Duration { return 25 * millisecond }},
		"a stall a second":         {8 * time.Second, stallEverySecond},
	} {
		var link Meter
		var monitor Monitor
		var status Status
		const faultAt = time.Minute
		for now := jitterStep; now < faultAt+scenario.timeout; now += jitterStep {
			roundTrip := millisecond
			if now >= faultAt {
				roundTrip += scenario.getRoundTrip(now)
			}
			link.Observe(roundTrip, now)
			peer := PeerSample{Link: link.GetDelay(now), RecentLink: link.GetRecentDelay(now), Delay: millisecond, Jitter: stall / 3 / windowCount}
			status = monitor.Update(Sample{Peers: []PeerSample{peer, peer}}, now)
		}
		require.Equal(t, CauseNetwork, status.Cause, name)
	}
}

// Otherwise a node with rare pauses would raise the jitter of both its peers, and hide a slow one.
func TestStallsOfOneLinkAreNoJitterOfTheNode(t *testing.T) {
	var monitor Monitor
	for now := jitterStep; now < time.Minute; now += jitterStep {
		peers := []PeerSample{{}, {}}
		peers[now/time.Second%2].RecentLink = stallEverySecond(now)
		if now > time.Minute/2 { // The other peer is silent.
			peers = peers[:1]
		}
		require.Zero(t, monitor.Update(Sample{Peers: peers}, now).Jitter)
	}
}
