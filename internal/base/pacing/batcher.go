package pacing

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRoundInterval is the latency budget of a current read, which waits for three rounds.
	maxRoundInterval = 500 * time.Microsecond
	// maxWriteInterval is that of a write, which waits for two write rounds. See journal/decisions/write-rounds.md.
	maxWriteInterval = 1500 * time.Microsecond
	// minWritesPerRound is for each core. A single client makes at most one write in a commit latency, which is two rounds.
	minWritesPerRound = 1.25
	// Write rounds are one round further apart for each requestRateStep requests a second and core, because only a busy core needs the saving.
	requestRateStep = 2500
)

// Batcher makes a busy node work in rounds. A round first reads the busy connections and then runs each worker once, so that
// one wake-up, one sync and one message to each peer serve all that arrived in an interval. See journal/decisions/batching-rule.md.
// Writes cost more for each batch than reads, and have a higher latency limit, so only some rounds are write rounds.
//
// It is safe for concurrent use.
type Batcher struct {
	coreCount int
	timer     *preciseTimer
	// interval is 0 while nothing waits for a round.
	interval atomic.Int64
	// writePeriod >= 1 is the number of rounds from one write round to the next.
	writePeriod atomic.Uint64
	// roundNumber counts the rounds whose workers have been released.
	roundNumber atomic.Uint64
	running     sync.WaitGroup

	mutex sync.Mutex
	// next is not nil exactly while runRounds runs. reading is the round whose readers have not all finished, or nil.
	next, reading *round
	// collectorCount is the number of calls of CollectWrites that are in their function. writes is empty while no rounds run.
	collectorCount int
	writes         takenWrites
}

type round struct {
	readersReleased, workersReleased chan struct{}
	// readerCount is the number of readers that have joined and not finished. Batcher.mutex guards it.
	readerCount int
}

func newRound() *round {
	return &round{readersReleased: make(chan struct{}), workersReleased: make(chan struct{})}
}

// NewBatcher returns a Batcher that delays nothing until SetLoad reports enough load. The caller closes it after the last call of SetLoad.
func NewBatcher(coreCount int) (*Batcher, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	return &Batcher{coreCount: coreCount, timer: timer}, nil
}

// Close releases all waiters.
func (b *Batcher) Close() error {
	b.setInterval(0)
	b.running.Wait()
	return b.timer.close()
}

// SetLoad takes the node's requests a second, the writes that it leads or replicates, and the measured duration of a round trip and a sync.
func (b *Batcher) SetLoad(requestRate, writeRate float64, commitLatency time.Duration) {
	// Each end of the round trip has waited for half an interval on average.
	commitLatency -= time.Duration(b.interval.Load())
	b.writePeriod.Store(chooseWritePeriod(requestRate/float64(b.coreCount), commitLatency))
	b.setInterval(chooseInterval(writeRate/float64(b.coreCount), commitLatency))
}

// chooseWritePeriod keeps the write rounds at most commitLatency apart.
func chooseWritePeriod(requestRatePerCore float64, commitLatency time.Duration) uint64 {
	return uint64(max(min(int64(requestRatePerCore/requestRateStep), int64(min(commitLatency, maxWriteInterval)/maxRoundInterval)), 1))
}

// chooseInterval is the batching rule. The delay is proportional to commitLatency, which bounds what a closed loop can lose.
func chooseInterval(writeRatePerCore float64, commitLatency time.Duration) time.Duration {
	interval := min(commitLatency/2, maxRoundInterval)
	if writeRatePerCore*interval.Seconds() < minWritesPerRound {
		return 0
	}
	return interval
}

func (b *Batcher) setInterval(interval time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.interval.Store(int64(interval))
	if interval > 0 && b.next == nil {
		b.next = newRound()
		b.running.Go(b.runRounds)
	}
}

func (b *Batcher) runRounds() {
	for hasNext := true; hasNext; {
		b.timer.sleep(time.Duration(b.interval.Load()))
		hasNext = b.startRound()
		b.runWrites() // Their collector is slow, or blocked.
	}
}

func (b *Batcher) startRound() (hasNext bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reading != nil { // One of its readers is blocked, or never drains its socket.
		b.releaseWorkers()
	}
	b.reading, b.next = b.next, nil
	hasNext = b.interval.Load() > 0
	if hasNext {
		b.next = newRound()
	}
	close(b.reading.readersReleased)
	if b.reading.readerCount == 0 || !hasNext {
		b.releaseWorkers()
	}
	return hasNext
}

// releaseWorkers requires b.mutex.
func (b *Batcher) releaseWorkers() {
	b.roundNumber.Add(1)
	close(b.reading.workersReleased)
	b.reading = nil
}

// WaitForRound takes its previous result, and lets a worker run once in each round. It does not block a worker that has missed one.
func (b *Batcher) WaitForRound(previousNumber uint64) (roundNumber uint64, isWriteRound bool) {
	if b.interval.Load() == 0 {
		return previousNumber, true
	}
	b.mutex.Lock()
	awaited := b.next
	if b.reading != nil {
		awaited = b.reading
	}
	isDue := b.roundNumber.Load() != previousNumber
	b.mutex.Unlock()
	if awaited != nil && !isDue {
		<-awaited.workersReleased
	}
	// All workers have the same write rounds, so that they share a sync.
	roundNumber, period := b.roundNumber.Load(), b.writePeriod.Load()
	return roundNumber, roundNumber/period != previousNumber/period
}

// RoundReader schedules the reads of one connection. It implements framing.ReadSchedule.
type RoundReader struct {
	batcher *Batcher
	// joined is the round that counts this reader, or nil.
	joined *round
	// arrivalNumber is the round number at the last call of RecordArrival.
	arrivalNumber uint64
}

// NewReader returns the schedule for one connection.
func (b *Batcher) NewReader() *RoundReader { return &RoundReader{batcher: b} }

// RecordArrival reports whether data arrives about as often as rounds start, so that polling saves wake-ups.
func (r *RoundReader) RecordArrival() (shouldPoll bool) {
	previousNumber := r.arrivalNumber
	r.arrivalNumber = r.batcher.roundNumber.Load()
	return r.batcher.interval.Load() > 0 && r.arrivalNumber == previousNumber
}

// WaitForPoll blocks until the next round starts. It returns false at once if there is none.
func (r *RoundReader) WaitForPoll() bool {
	r.FinishPoll()
	r.batcher.mutex.Lock()
	r.joined = r.batcher.next
	if r.joined == nil {
		r.batcher.mutex.Unlock()
		return false
	}
	r.joined.readerCount++
	r.batcher.mutex.Unlock()
	<-r.joined.readersReleased
	return true
}

// FinishPoll lets the workers start without further input from this reader.
func (r *RoundReader) FinishPoll() {
	if r.joined == nil {
		return
	}
	r.batcher.mutex.Lock()
	defer r.batcher.mutex.Unlock()
	r.joined.readerCount--
	if r.joined.readerCount == 0 && r.joined == r.batcher.reading {
		r.batcher.releaseWorkers()
	}
	r.joined = nil
}
