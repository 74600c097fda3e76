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
// The pause is proportional to the burst, so a lightly loaded node has none. It also vanishes as bursts
// approach maxBurstPeriod, so it takes no capacity. See journal/one-core-throughput.md.
const (
	pauseFactor    = 2
	maxBurstPeriod = time.Millisecond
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

// computePause returns 0 if no pause follows a burst of the given duration.
func computePause(burst time.Duration) time.Duration {
	if pause := min(pauseFactor*burst, maxBurstPeriod-burst); pause >= minPause {
		return pause
	}
	return 0
}

func (p *Pacer) pauseAfterBursts() {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		select {
		case <-p.closed:
			return
		case start := <-p.burstStarts:
			waitForBurst(runnable)
			if pause := computePause(time.Since(start)); pause > 0 && !p.hasWaiters() {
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
		if time.Since(polledAt) > maxBurstPeriod {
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

// hasWaiters reports whether background work waits in Pace, and so has a use for the time of a pause.
func (p *Pacer) hasWaiters() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.resumed != nil
}
