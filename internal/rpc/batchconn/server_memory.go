package batchconn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxFrameWait bounds the wait for a large request's memory, which delays the requests behind it too. batchAdmission extends it for a batch.
	maxFrameWait = wire.DefaultTimeout / 2
	// keepaliveInterval is how often a stream whose next request is incomplete shows the client's watchdog that the node is alive.
	keepaliveInterval = pingTicks * tickInterval
	// One stream may hold the budget's small bytes divided by streamShareDivisor.
	streamShareDivisor = 4
)

// heldMemory is a part of the budget.
type heldMemory struct{ smallBytes, largeBytes int64 }

func (m *heldMemory) add(other heldMemory) {
	m.smallBytes, m.largeBytes = m.smallBytes+other.smallBytes, m.largeBytes+other.largeBytes
}

func (m *heldMemory) release(budget *membudget.Budget) {
	budget.ReleaseSmall(m.smallBytes)
	budget.Release(m.largeBytes)
	*m = heldMemory{}
}

// deferredRead is a read whose result was dropped for lack of memory. It is repeated once byteCount bytes are reserved.
type deferredRead struct {
	request   *wire.Request
	batch     *activeBatch
	byteCount int64
	deadline  time.Time
}

// receiveFrame reserves grant for a request above the size of a batch before it reads it. The frame is empty if it was refused.
func (s *serverStream) receiveFrame(stream *framing.Stream) (frame []byte, grant membudget.Grant, err error) {
	size, prefix, err := stream.PeekFrame(requestPrefixBytes)
	if err != nil {
		return nil, grant, err
	}
	if id, isLarge := findLargeRequest(prefix, size); isLarge {
		if grant, err = s.admitFrame(prefix, size); err != nil {
			s.sendResponse(wire.ErrorResponse(err).WithID(id))
			return nil, grant, stream.DiscardFrame(size)
		}
		defer s.budget.WatchRequest(grant, int64(size), stream, stream.Close)()
	}
	if frame, err = stream.ReadFrame(nil); err != nil {
		grant.Release()
	}
	return frame, grant, err
}

func (s *serverStream) admitFrame(prefix []byte, size int) (grant membudget.Grant, err error) {
	requestTimeout := time.Duration(uint32(findPrefixField(prefix, timeoutField))) * time.Millisecond
	timeout, finished := s.admission.addFrame(findPrefixField(prefix, batchIDField), requestTimeout), make(chan struct{})
	tenantID := *cmp.Or(s.limits.ownerID, new(findPrefixField(prefix, tenantIDField)))
	go func() {
		defer close(finished)
		grant, err = s.budget.AdmitRequestAt(s.writer.Context(), tenantID, s.admission.arrivedAt, int64(size), timeout)
	}()
	for ticks := time.Tick(keepaliveInterval); ; {
		select {
		case <-finished:
			s.admission.isRefused = err != nil
			return grant, err
		case <-ticks:
			s.sendResponse(&wire.Response{})
		}
	}
}

// sendResponse takes a response without data.
func (s *serverStream) sendResponse(response *wire.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enqueueResponse(response, nil, 0)
	s.writer.ScheduleWrite()
}

// reserveResponse returns the memory for a response of cost bytes, and whether it is enough. It takes over reservedBytes, and requires s.mutex.
func (s *serverStream) reserveResponse(cost, reservedBytes int64) (memory heldMemory, isReserved bool) {
	if cost <= reservedBytes {
		return heldMemory{largeBytes: reservedBytes}, true
	}
	s.budget.Release(reservedBytes)
	switch unsentBytes := int64(s.unsentBytes) + cost; {
	case unsentBytes <= membudget.SmallBytes: // The limit on connections allows for this much.
		return heldMemory{}, true
	case cost <= membudget.SmallBytes && unsentBytes <= s.budget.GetCapacity()/streamShareDivisor && s.budget.TryAcquireSmall(cost):
		return heldMemory{smallBytes: cost}, true
	case s.budget.TryAcquire(cost):
		return heldMemory{largeBytes: cost}, true
	}
	return heldMemory{}, false
}

// deferRead reports whether id is a read that will be repeated. It requires s.mutex.
func (s *serverStream) deferRead(batch *activeBatch, id uint64, cost int64) bool {
	index := slices.IndexFunc(batch.reads, func(request *wire.Request) bool { return request.Id == id })
	if index < 0 || cost > s.budget.GetCapacity() {
		return false
	}
	request := batch.reads[index]
	if !request.IsSheddable() && !slices.ContainsFunc(s.queue, func(queued queuedResponse) bool { return queued.exceedsBudget }) {
		return false // One list of each stream may exceed the budget, so that other callers cannot block it.
	}
	if batch.deferredAt.IsZero() {
		batch.deferredAt = time.Now()
	}
	deadline := batch.deferredAt.Add(membudget.LimitWait(request.GetTimeout()))
	if s.deferred = append(s.deferred, deferredRead{request, batch, cost, deadline}); len(s.deferred) == 1 {
		go s.repeatDeferredReads(s.writer.Context())
	}
	return true
}

// repeatDeferredReads runs while s.deferred is not empty. A stream waits for one read at a time, so streams take turns.
func (s *serverStream) repeatDeferredReads(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.deferred) > 0; s.deferred = s.deferred[1:] {
		read := s.deferred[0]
		s.mutex.Unlock()
		if err := s.budget.Acquire(ctx, read.byteCount, time.Until(read.deadline)); err != nil {
			s.finishRequest(read.batch, wire.ErrorResponse(err).WithID(read.request.Id), 0)
		} else {
			read.batch.submit([]*wire.Request{read.request}, func(response *wire.Response) { s.finishRequest(read.batch, response, read.byteCount) })
		}
		s.mutex.Lock()
	}
	s.deferred = nil
}

// watchWrite restarts the check for a client that holds memory and does not read. It requires s.mutex.
func (s *serverStream) watchWrite(byteCount int) {
	if s.stopWatch != nil {
		s.stopWatch()
		s.stopWatch = nil
	}
	if s.holderCount > 0 || s.writing != (heldMemory{}) {
		s.stopWatch = s.budget.WatchDownload(membudget.Download{
			ByteCount: int64(byteCount), GetHeldBytes: s.countHeldBytes, Connection: s.writer, Abort: s.writer.Close,
		})
	}
}

// countHeldBytes returns the memory of the unsent responses.
func (s *serverStream) countHeldBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	memory := s.writing
	for _, queued := range s.queue {
		memory.add(queued.memory)
	}
	return memory.smallBytes + memory.largeBytes
}

// releaseMemory drops the unsent responses of a stream that has ended, and all later ones.
func (s *serverStream) releaseMemory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.queue {
		s.writing.add(queued.memory)
	}
	s.writing.release(s.budget)
	s.queue, s.holderCount, s.isClosed = nil, 0, true
	s.watchWrite(0)
}
