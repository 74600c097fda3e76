package pacing

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// A burst is the work between two moments at which no goroutine is runnable. A process that wakes for each
// message spends more on wake-ups and system calls than on requests. On one core it therefore pauses after
// a burst, as a network card moderates its interrupts, and the next burst handles all that has arrived.
// The pause keeps the only scheduler slot, so no thread waits in the poller and senders have none to wake.
//
// A pause adds latency, so there is none unless bursts have recently taken over
// half of the time. It also vanishes as bursts approach maxBurstPeriod. See journal/one-core-throughput.md.
const (
	pauseFactor    = 3
	maxBurstPeriod = 1500 * time.Microsecond
	// maxBalance bounds how long the past load counts.
	maxBalance = 5 * time.Millisecond
	// maxRequestBalance bounds how long past requests count.
	maxRequestBalance = 256
	// pollInterval is the time between two polls of the network in a long burst.
	pollInterval = time.Millisecond
	// minPause is the shortest pause that repays its timer.
	minPause = 100 * time.Microsecond
	// timerSlack is what Linux adds to a sleep.
	timerSlack = 50 * time.Microsecond
)

// BeginTask is called by each task as it starts. It does nothing on more than one core.
func (p *Pacer) BeginTask() {
	if p.coreCount > 1 {
		return
	}
	if !p.isInBurst.Swap(true) {
		p.burstStarts <- time.Now()
	}
	// Go runs a new task ahead of the other connections' readers, whose messages it could have shared.
	runtime.Gosched()
}

// ObserveRequests counts requests that have arrived. isClosedLoop is their sender's hint.
func (p *Pacer) ObserveRequests(count int, isClosedLoop bool) {
	if p.coreCount > 1 {
		return
	}
	if !isClosedLoop {
		count = -count
	}
	p.closedLoopBalance.Store(min(max(p.closedLoopBalance.Load()+int64(count), -maxRequestBalance), maxRequestBalance))
}

// burstMeter chooses the pauses.
type burstMeter struct {
	lastEnd time.Time
	// balance is the time in bursts less the time between them; -maxBalance <= balance <= maxBalance.
	balance time.Duration
}

// recordBurst returns the pause that follows the burst, or 0.
func (m *burstMeter) recordBurst(start, end time.Time) time.Duration {
	burst, gap := end.Sub(start), min(start.Sub(m.lastEnd), 2*maxBalance)
	m.lastEnd, m.balance = end, min(max(m.balance-gap, -maxBalance)+burst, maxBalance)
	if pause := min(pauseFactor*burst, maxBurstPeriod-burst); pause >= minPause && m.balance > 0 {
		return pause
	}
	return 0
}

func (p *Pacer) pauseAfterBursts() {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var meter burstMeter
	for {
		select {
		case <-p.closed:
			return
		case start := <-p.burstStarts:
			waitForBurst(runnable)
			if pause := meter.recordBurst(start, time.Now()); pause > 0 && p.mayPause() {
				sleepWithSlot(pause - timerSlack)
			} else {
				yieldToSyncs()
			}
			p.isInBurst.Store(false)
		}
	}
}

// waitForBurst returns once no other goroutine is runnable. Go does not poll the network until then, and its
// own sweeper stays runnable for several milliseconds after each collection. A long burst therefore forces polls.
func waitForBurst(runnable []metrics.Sample) {
	polledAt := time.Now()
	for metrics.Read(runnable); runnable[0].Value.Uint64() > 0; metrics.Read(runnable) {
		if time.Since(polledAt) > pollInterval {
			yieldToSyncs()
			pollNetwork()
			polledAt = time.Now()
		}
		runtime.Gosched()
	}
}

// pollNetwork stops the world, which is cheap on one core, because the runtime polls as it restarts. No call only polls.
func pollNetwork() {
	var unused runtime.MemStats
	runtime.ReadMemStats(&unused)
}

// mayPause is false if background work waits in Pace, and so has a use for the time, or if most
// requests come from closed loops, which send nothing during a pause.
func (p *Pacer) mayPause() bool {
	return len(p.turn) == 0 && p.closedLoopBalance.Load() <= 0
}
