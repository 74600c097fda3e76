// Package pacing lets background work yield to requests on a machine with few cores.
//
// Go polls the network only when no goroutine is runnable, or every 10 ms. On one
// core, a flush therefore adds 10 ms to every hop of every request while it runs.
// runtime.Gosched does not help, because the yielding goroutine stays runnable,
// and a short sleep idles the core for a millisecond. A Pacer instead waits for
// a byte that it sends to itself through the network poller: it resumes behind
// every request that was ready, and at once if there is none.
package pacing

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Background work runs for a fifth of the time that it last had to wait, within these bounds, for each core.
const (
	waitDivisor = 5
	minQuantum  = 250 * time.Microsecond
	maxQuantum  = time.Millisecond
	// An average wait above saturationWait means a standing queue of requests. The excess is added to the
	// quantum, because flushes that fall behind would stop all writes for seconds (journal/overload.md).
	saturationWait = 3 * time.Millisecond
	// maxAveragedWait keeps one pause from counting as saturation.
	maxAveragedWait = 30 * time.Millisecond
	averageLength   = 16
)

// Pacer is safe for concurrent use.
type Pacer struct {
	origin         time.Time
	coreCount      time.Duration
	reader, writer *os.File
	// quantumEnd is the time since origin until which Pace returns at once.
	quantumEnd atomic.Int64
	// isInBurst is set from the start of a task until no goroutine is runnable. burstStarts then holds at most one time.
	isInBurst   atomic.Bool
	burstStarts chan time.Time
	closed      chan struct{}

	mutex sync.Mutex
	// resumed is non-nil while a byte is in the pipe, and is closed when it has been read.
	resumed chan struct{}
	// lastWait belongs to measuredRound, a value of resumed. averageWait follows the last averageLength rounds.
	measuredRound         chan struct{}
	lastWait, averageWait time.Duration
}

// New returns a running Pacer. The caller closes it after the last call of Pace.
func New() (*Pacer, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Pacer{origin: time.Now(), coreCount: time.Duration(runtime.GOMAXPROCS(0)), reader: reader, writer: writer}
	p.burstStarts, p.closed = make(chan time.Time, 1), make(chan struct{})
	go p.resumeWaiters()
	go p.pauseAfterBursts()
	return p, nil
}

// Close stops the Pacer.
func (p *Pacer) Close() error {
	close(p.closed)
	return errors.Join(p.writer.Close(), p.reader.Close())
}

// Pace is called often by long loops. Once their quantum has ended, it blocks until waiting requests have run.
func (p *Pacer) Pace() {
	start := time.Since(p.origin)
	if int64(start) < p.quantumEnd.Load() {
		return
	}
	p.mutex.Lock()
	if p.resumed == nil {
		if _, err := p.writer.Write([]byte{0}); err != nil {
			p.mutex.Unlock()
			return
		}
		p.resumed = make(chan struct{})
	}
	resumed := p.resumed
	p.mutex.Unlock()
	<-resumed
	runtime.Gosched() // Goes behind the goroutines that the same poll made runnable.
	end := time.Since(p.origin)
	quantum := min(max((end-start)/waitDivisor, minQuantum), maxQuantum) + max(p.averageWaits(resumed, start, end)-saturationWait, 0)
	p.quantumEnd.Store(int64(end + p.coreCount*quantum))
}

// averageWaits records the time that requests took in a round, and returns the lower of that and its average.
// It leaves out the quanta of other background work, which would otherwise lengthen each other.
func (p *Pacer) averageWaits(round chan struct{}, start, end time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.measuredRound != round {
		p.measuredRound, p.lastWait = round, min(max(end-max(start, time.Duration(p.quantumEnd.Load())), 0), maxAveragedWait)
		p.averageWait += (p.lastWait - p.averageWait) / averageLength
	}
	return min(p.lastWait, p.averageWait)
}

func (p *Pacer) resumeWaiters() {
	var buffer [1]byte
	for {
		_, err := p.reader.Read(buffer[:])
		yieldToSyncs()
		p.mutex.Lock()
		resumed := p.resumed
		p.resumed = nil
		p.mutex.Unlock()
		if resumed != nil {
			close(resumed)
		}
		if err != nil {
			return
		}
	}
}
