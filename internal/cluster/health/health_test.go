package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const millisecond = time.Millisecond

func makeSample(sync time.Duration, peerDelays ...time.Duration) Sample {
	sample := Sample{Sync: sync}
	for _, delay := range peerDelays {
		sample.Peers = append(sample.Peers, PeerSample{Link: 2 * millisecond, Delay: delay})
	}
	return sample
}

func TestMeterIgnoresOneStallAndShowsRecurringOnes(t *testing.T) {
	var meter Meter
	now := time.Hour
	run := func(duration, stall time.Duration) time.Duration {
		now += stall
		meter.Observe(stall, now)
		for end := now + duration; now < end; {
			now += 20 * millisecond
			meter.Observe(millisecond, now)
		}
		return meter.GetDelay(now)
	}
	run(10*time.Second, 0)
	require.Equal(t, millisecond, run(10*time.Second, 300*millisecond))
	run(time.Second, 200*millisecond)
	run(time.Second, 200*millisecond)
	require.Greater(t, run(time.Second, 200*millisecond), 50*millisecond)
	require.Zero(t, meter.GetDelay(now+time.Hour))
}

func TestCauseIsTheLargestPart(t *testing.T) {
	for expected, modify := range map[Cause]func(*Sample){
		"":           func(s *Sample) { s.Peers[0].Link, s.Peers[0].Call = time.Second, time.Second },
		CauseDisk:    func(s *Sample) { s.Sync = 20 * millisecond },
		CauseNetwork: func(s *Sample) { s.Peers[0].Link, s.Peers[1].Link = 60*millisecond, 60*millisecond },
		CauseProcess: func(s *Sample) {
			s.Scheduling, s.Peers[0].Link, s.Peers[1].Link = 50*millisecond, 60*millisecond, 60*millisecond
		},
		CauseUnreachable: func(s *Sample) { s.Peers[0].Call, s.Peers[1].Call = time.Second, time.Second },
	} {
		sample := makeSample(millisecond, 3*millisecond, 3*millisecond)
		modify(&sample)
		require.Equal(t, expected, new(Monitor).Update(sample, time.Hour).Cause)
	}
}

func TestControllersOwnLoadDoesNotDegradeAReservedNode(t *testing.T) {
	for delay, isDegraded := range map[time.Duration]bool{75 * millisecond: false, 300 * millisecond: true} {
		sample := makeSample(delay, 5*millisecond, 5*millisecond)
		sample.HoldsOnlyCatalog = true
		require.Equal(t, isDegraded, new(Monitor).Update(sample, time.Hour).IsDegraded(), delay)
	}
}

func TestNodeIsNotDegradedUnlessItIsSlowerThanMostPeers(t *testing.T) {
	slow := 100 * millisecond
	for _, sample := range []Sample{makeSample(slow), makeSample(slow, slow, slow), makeSample(slow, millisecond, slow)} {
		require.False(t, new(Monitor).Update(sample, time.Hour).IsDegraded())
	}
}

func TestLateTimersDegradeAStarvedNodeButNotALoadedOne(t *testing.T) {
	for cpuTime, expected := range map[time.Duration]Cause{10 * millisecond: CauseProcess, 35 * millisecond: ""} {
		var meter SchedulingMeter
		now, sample := time.Hour, makeSample(40*millisecond, 3*millisecond, 3*millisecond)
		for tickCount := range time.Duration(50) {
			now += 40 * millisecond
			meter.ObserveTick(20*millisecond, tickCount*cpuTime, now)
		}
		sample.Scheduling, sample.OwnWork = meter.GetDelays(now)
		require.Equal(t, expected, new(Monitor).Update(sample, now).Cause)
	}
}

func TestSlowNodeKeepsItsLeadershipsBesideAPeerThatRefusesRequests(t *testing.T) {
	overloaded := makeSample(millisecond, 3*millisecond, 3*millisecond)
	overloaded.Queue = 250 * millisecond
	peer := new(Monitor).Update(overloaded, time.Hour)
	require.False(t, peer.IsDegraded())
	require.False(t, new(Monitor).Update(makeSample(50*millisecond, peer.Delay, peer.Delay), time.Hour).IsDegraded())
}

func TestFaultThatShowsOnlyUnderLoadCausesFewDegradations(t *testing.T) {
	var monitor Monitor
	var status Status
	repeatCount := 0
	for now := time.Hour; now < 2*time.Hour; now += 100 * millisecond {
		sample := makeSample(millisecond, 3*millisecond, 3*millisecond)
		if !status.IsDegraded() {
			sample.Sync = 50 * millisecond
		}
		wasDegraded := status.IsDegraded()
		if status = monitor.Update(sample, now); status.IsDegraded() && !wasDegraded {
			repeatCount++
		}
	}
	require.InDelta(t, 13, repeatCount, 1)
}

func TestHoldEndsOnceThePeersAreAsSlow(t *testing.T) {
	var monitor Monitor
	require.True(t, monitor.Update(makeSample(50*millisecond, millisecond, millisecond), time.Hour).IsDegraded())
	require.True(t, monitor.Update(makeSample(millisecond, millisecond, millisecond), time.Hour+time.Second).IsDegraded())
	require.False(t, monitor.Update(makeSample(millisecond, millisecond, 50*millisecond), time.Hour+time.Second).IsDegraded())
}

func TestLossDegradesOnlyABusyNodeWithSeveralLossyLinks(t *testing.T) {
	lossy, intact, idle := SegmentCounts{Sent: 250, Retransmitted: 12.5}, SegmentCounts{Sent: 250}, SegmentCounts{Sent: 2, Retransmitted: 0.1}
	for _, scenario := range []struct {
		links    []SegmentCounts
		expected Cause
	}{
		{[]SegmentCounts{lossy, lossy}, CauseNetwork},
		{[]SegmentCounts{idle, lossy, idle, lossy, idle}, CauseNetwork},
		{[]SegmentCounts{idle, idle}, ""},
		{[]SegmentCounts{intact, lossy}, ""},
		{[]SegmentCounts{lossy}, ""},
	} {
		var meter LossMeter
		sample := makeSample(millisecond, 3*millisecond, 3*millisecond)
		for now := time.Hour; now < time.Hour+2*time.Second; now += 100 * millisecond {
			sample.Loss = meter.Observe(scenario.links, now)
		}
		require.Equal(t, scenario.expected, new(Monitor).Update(sample, time.Hour).Cause, "links %v", scenario.links)
	}
}

// A node loses its peers together with its learners. The end of its hold would bring those back at once.
func TestHoldContinuesWhenFastPeersLeave(t *testing.T) {
	const slow = 50 * millisecond
	var monitor Monitor
	require.True(t, monitor.Update(makeSample(slow, slow, millisecond, millisecond), time.Hour).IsDegraded())
	require.True(t, monitor.Update(makeSample(slow, slow, millisecond), time.Hour+time.Second).IsDegraded())
	require.True(t, monitor.Update(makeSample(slow), time.Hour+2*time.Second).IsDegraded())
	require.False(t, monitor.Update(makeSample(slow), time.Hour+minHoldDuration).IsDegraded())
}

func TestBusyNodeTransfersLeadershipInStepsUntilThePeersAreAsSlow(t *testing.T) {
	var monitor Monitor
	slow, now := 100*millisecond, time.Hour
	update := func(peerDelay time.Duration) float64 {
		now += confirmationDelay
		sample := makeSample(slow, peerDelay, peerDelay)
		sample.Utilization = 0.9
		return monitor.Update(sample, now).LeaderTransferShare
	}
	require.Equal(t, []float64{0.25, 0.5, 0}, []float64{update(millisecond), update(millisecond), update(slow)})
	for _, expected := range []float64{0.25, 0.5, 0.75, 1, 1} {
		require.Equal(t, expected, update(millisecond))
	}
	require.EqualValues(t, 1, new(Monitor).Update(makeSample(slow, millisecond, millisecond), now).LeaderTransferShare, "an idle node")
}

func TestNodeKeepsItsLeadershipsIfItsSuccessorsAreAsSlow(t *testing.T) {
	const slow, fast = 40 * millisecond, 5 * millisecond
	for successorDelay, isDegraded := range map[time.Duration]bool{slow / 2: false, fast: true} {
		sample := makeSample(slow, fast, successorDelay, fast, successorDelay, fast, fast, fast)
		for index, load := range []float64{300, 9000, 0, 9000, 500, 100, 0} {
			sample.Peers[index].SharedLoad = load
		}
		require.Equal(t, isDegraded, new(Monitor).Update(sample, time.Hour).IsDegraded(), successorDelay)
	}
}

// After a zone's loss both remaining nodes of a shard may be degraded, and neither could take the other's leaderships.
func TestHoldEndsBesideAFarSlowerSuccessor(t *testing.T) {
	var monitor Monitor
	require.True(t, monitor.Update(makeSample(30*millisecond, 40*millisecond, millisecond, millisecond), time.Hour).IsDegraded())
	require.False(t, monitor.Update(makeSample(millisecond, 150*millisecond), time.Hour+time.Second).IsDegraded())
}

func TestNodeStopsTransferringOnceItIsFast(t *testing.T) {
	var monitor Monitor
	now, sample := time.Hour, makeSample(40*millisecond, 3*millisecond, 3*millisecond)
	sample.Utilization = 0.5
	update := func(decrease time.Duration) float64 {
		now, sample.SyncVariation.Decrease = now+confirmationDelay, decrease
		return monitor.Update(sample, now).LeaderTransferShare
	}
	require.Equal(t, []float64{0.5, 0.5, 0.5, 1}, []float64{update(0), update(35 * millisecond), update(35 * millisecond), update(0)})
}

func TestOneSlowSuccessorDoesNotHideASlowNode(t *testing.T) {
	const slow, fast = 40 * millisecond, 5 * millisecond
	for _, successorDelay := range []time.Duration{slow, 5 * slow} {
		sample := makeSample(slow, successorDelay, fast, fast, fast, fast, fast)
		sample.Peers[0].SharedLoad, sample.Peers[1].SharedLoad = 200, 200
		require.True(t, new(Monitor).Update(sample, time.Hour).IsDegraded(), successorDelay)
	}
}
