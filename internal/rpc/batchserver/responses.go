package batchserver

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

// sendStatus takes a response without data.
func (s *serverStream) sendStatus(response *wire.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.addStatus(response)
	s.writer.ScheduleWrite()
}

// sendKeepalive shows the client's watchdog that the node is alive.
func (s *serverStream) sendKeepalive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasReceived = true; s.outbox.isEmpty() {
		s.outbox.addStatus(&wire.Response{})
		s.writer.ScheduleWrite()
	}
}

// finishRequest sends response, or defers its read. It takes over memory, which is nil unless the read is a repeat.
func (s *serverStream) finishRequest(batch *activeBatch, response *wire.Response, memory *admission.Reservation) {
	isPage, operation, code := len(response.Items) > 0, batch.operations.find(response.Id), response.Code // The writer changes the response once it is queued.
	s.mutex.Lock()
	isFirst := s.outbox.isEmpty()
	if !s.enqueueResponse(batch, response, memory) {
		s.mutex.Unlock()
		return
	}
	s.countResponse(operation, code)
	s.updateWatch()
	s.activeCount--
	batch.unansweredCount--
	if batch.unansweredCount == 0 {
		s.activeBytes -= batch.size
		batch.memory.Release()
	}
	isLast := s.activeCount == 0
	s.mutex.Unlock()
	switch {
	case !isFirst:
	case isPage:
		s.writer.ScheduleWrite()
	case isLast: // No other response can join it.
		s.writer.WriteNow()
	default:
		s.writer.OfferWrite()
	}
}

// enqueueResponse returns false if it has deferred the read instead. It requires s.mutex.
func (s *serverStream) enqueueResponse(batch *activeBatch, response *wire.Response, memory *admission.Reservation) bool {
	queued := newQueuedResponse(response)
	if omittedBytes := response.OmittedValueBytes; omittedBytes > 0 && !s.isClosed {
		if read := batch.findRead(response.Id); read != nil && omittedBytes <= cmp.Or(read.MaxValueBytes, omittedBytes) { // The limit was that of boundGet.
			memory.Release()
			return !s.deferRead(batch, read, int64(queued.cost)+int64(omittedBytes)+omittedFieldBytes)
		}
	}
	if s.isClosed || s.outbox.tryAddExpress(queued) {
		memory.Release()
		return true
	}
	read := batch.findRead(response.Id)
	owner := s.getOwner(read.GetTenantId())
	switch queued.memory = s.reserveResponse(owner, int64(queued.cost), memory); {
	case queued.memory == nil && read != nil:
		return !s.deferRead(batch, read, int64(queued.cost))
	case queued.memory == nil && s.outbox.unchargedBytes > s.limits.dropBytes:
		s.outbox.addStatus(wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
			"the response was dropped: the stream has %d unsent bytes; the limit is %d", s.outbox.unchargedBytes, s.limits.dropBytes).WithID(response.Id))
	default:
		s.outbox.addToLane(owner, queued)
	}
	return true
}

// reserveResponse returns the memory for a response of cost bytes, or nil. It takes over reserved, which may be nil.
func (s *serverStream) reserveResponse(owner admission.Owner, cost int64, reserved *admission.Reservation) *admission.Reservation {
	if reserved == nil {
		reserved = new(s.account.Small.NewReservation(owner, s))
		if cost <= admission.SmallBytes && reserved.TryResize(cost) {
			return reserved
		}
		*reserved = s.account.Streams.NewReservation(owner, nil)
	}
	if !reserved.TryResize(cost) {
		reserved.Release()
		return nil
	}
	return reserved
}

// takeResponses is the stream's framing.Source.
func (s *serverStream) takeResponses(buffer []byte) (extended []byte, hasMore bool) {
	s.mutex.Lock()
	if !s.hasCapacity() {
		select {
		case s.receiverSignal <- struct{}{}:
		default:
		}
	}
	s.outbox.selectNextWrite()
	s.updateWatch()
	if hasMore = !s.outbox.isEmpty(); hasMore {
		s.hasReceived = true // The client is reading queued responses, during which awaitCapacity may block its pings.
	}
	hasMore = hasMore || s.stopWatch != nil // The next call releases the memory.
	s.mutex.Unlock()
	return s.outbox.nextWrite.appendFrames(buffer), hasMore
}

// updateWatch starts or stops the check for a client that holds memory and does not read. It requires s.mutex.
func (s *serverStream) updateWatch() {
	switch holdsMemory := s.outbox.holdsMemory(); {
	case holdsMemory && s.stopWatch == nil:
		s.stopWatch = admission.WatchTransfer(s.outbox.sentBytes.Load, s.isMemoryNeeded, s.writer.Close)
	case !holdsMemory && s.stopWatch != nil:
		s.stopWatch()
		s.stopWatch = nil
	}
}

func (s *serverStream) isMemoryNeeded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.outbox.listReservations(), (*admission.Reservation).IsNeeded)
}

// releaseMemory drops the unsent responses of a stream that has ended, and all later ones.
func (s *serverStream) releaseMemory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.outbox.dropResponses()
	s.updateWatch()
}
