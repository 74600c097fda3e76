package bulk

// On a slow link, concurrent transfers delay each other and the renewals of snapshots and reservations. So the bytes
// in flight follow the measured latency, as a congestion window does, and start low enough for any usable link.

import (
	"math"
	"sync"
	"time"
)

const (
	minWindowBytes = 64 << 10
	// targetLatenciesPerTimeout leaves most of a timeout for a failover or a fall in bandwidth.
	targetLatenciesPerTimeout = 4
	maxWindowGrowth           = 2
)

// transferWindow limits the bytes of a job's requests in flight. It always admits one. The zero value is ready to use.
type transferWindow struct {
	mutex                     sync.Mutex
	waiters                   []windowWaiter
	inFlightBytes, limitBytes int
	// progressedAt is when the last successful transfer returned, or one started with no other in flight.
	progressedAt time.Time
}

type windowWaiter struct {
	byteCount int
	// admitted receives the result of acquireBytes.
	admitted chan<- int
}

// runTransfer calls transfer once the window has room for byteCount.
func (w *transferWindow) runTransfer(byteCount int, timeout time.Duration, transfer func() error) error {
	queuedBytes := w.acquireBytes(byteCount)
	startedAt := time.Now()
	err := transfer()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if err == nil {
		w.progressedAt = now
	}
	ratio := min(float64(timeout/targetLatenciesPerTimeout)/float64(max(now.Sub(startedAt), 1)), maxWindowGrowth)
	switch targetBytes := int(float64(queuedBytes) * ratio); {
	case ratio < 1 && err != nil: // The waiting transfers must not time out one after another.
		w.limitBytes = math.MaxInt
	case ratio < 1:
		w.limitBytes = min(w.limitBytes, targetBytes)
	case err == nil:
		w.limitBytes = max(w.limitBytes, targetBytes)
	}
	w.inFlightBytes -= byteCount
	w.admitWaiters()
	return err
}

// acquireBytes returns the bytes in flight, with byteCount.
func (w *transferWindow) acquireBytes(byteCount int) int {
	w.mutex.Lock()
	if len(w.waiters) == 0 && w.tryAcquire(byteCount) {
		defer w.mutex.Unlock()
		return w.inFlightBytes
	}
	admitted := make(chan int, 1)
	w.waiters = append(w.waiters, windowWaiter{byteCount, admitted})
	w.mutex.Unlock()
	return <-admitted
}

// admitWaiters requires w.mutex.
func (w *transferWindow) admitWaiters() {
	for len(w.waiters) > 0 && w.tryAcquire(w.waiters[0].byteCount) {
		w.waiters[0].admitted <- w.inFlightBytes
		w.waiters = w.waiters[1:]
	}
}

// tryAcquire requires w.mutex.
func (w *transferWindow) tryAcquire(byteCount int) bool {
	if w.inFlightBytes > 0 && w.inFlightBytes+byteCount > max(w.limitBytes, minWindowBytes) {
		return false
	}
	if w.inFlightBytes == 0 {
		w.progressedAt = time.Now()
	}
	w.inFlightBytes += byteCount
	return true
}

func (w *transferWindow) getProgressTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progressedAt
}
