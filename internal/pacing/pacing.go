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
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// Background work runs for a fifth of the time that it last had to wait, within these bounds, for each core.
// The first core counts half, because requests have no other to run on.
const (
	waitDivisor = 5
	minQuantum  = 250 * time.Microsecond
	maxQuantum  = time.Millisecond
	// maxUrgencyFactor multiplies the quantum at an urgency of 1 (journal/overload.md).
	maxUrgencyFactor = 32
)

// Pacer is safe for concurrent use.
type Pacer struct {
	origin         time.Time
	coreCount      int
	reader, writer *os.File
	// Pace(0) returns at once for quantum from quantumStart, which is a time since origin.
	quantumStart, quantum atomic.Int64
	// turn holds a value while a call of Pace waits for its byte. Further calls queue
	// behind it, so that the share of background work does not grow with the number of its tasks.
	turn   chan struct{}
	polled chan struct{}
}

// New returns a running Pacer. The caller closes it after the last call of Pace.
func New() (*Pacer, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Pacer{origin: time.Now(), coreCount: runtime.GOMAXPROCS(0), reader: reader, writer: writer}
	p.turn, p.polled = make(chan struct{}, 1), make(chan struct{}, 1)
	go p.readPipe()
	return p, nil
}

// Close stops the Pacer.
func (p *Pacer) Close() error {
	return errors.Join(p.writer.Close(), p.reader.Close())
}

// Pace is called often by long loops. Once their quantum has ended, it blocks until waiting requests have run.
// urgency is 0 for work that keeps up, and rises to 1 as its backlog grows.
func (p *Pacer) Pace(urgency float64) {
	if p.isInQuantum(urgency) {
		return
	}
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	if p.isInQuantum(urgency) {
		return
	}
	start := time.Since(p.origin)
	p.waitForPoll()
	end := time.Since(p.origin)
	quantum := min(max((end-start)/waitDivisor, minQuantum), maxQuantum)
	p.quantum.Store(int64(time.Duration(p.coreCount)*quantum - quantum/2))
	p.quantumStart.Store(int64(end))
}

func (p *Pacer) isInQuantum(urgency float64) bool {
	return float64(int64(time.Since(p.origin))-p.quantumStart.Load()) < float64(p.quantum.Load())*math.Pow(maxUrgencyFactor, urgency)
}

func (p *Pacer) waitForPoll() {
	if _, err := p.writer.Write([]byte{0}); err != nil {
		return
	}
	<-p.polled
	runtime.Gosched() // Goes behind the goroutines that the same poll made runnable.
}

// readPipe is blocked in the poller whenever a byte is written.
func (p *Pacer) readPipe() {
	defer close(p.polled)
	var buffer [1]byte
	for {
		if _, err := p.reader.Read(buffer[:]); err != nil {
			return
		}
		yieldToSyncs()
		p.polled <- struct{}{}
	}
}
