package batchserver

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

// omittedFieldBytes covers the fields that accompany only a value, such as its expiry.
const omittedFieldBytes = 64

// findRead returns nil unless the request with id may be repeated.
func (b *activeBatch) findRead(id uint64) *wire.Request {
	if index := slices.IndexFunc(b.reads, func(request *wire.Request) bool { return request.Id == id }); index >= 0 {
		return b.reads[index]
	}
	return nil
}

// boundGet returns the request to execute for read. While reads of its owner wait for memory, a large value
// would only be discarded, so a get returns its length instead. It requires s.mutex.
func (s *serverStream) boundGet(read *wire.Request) *wire.Request {
	if len(s.deferredCounts) == 0 || read.Operation != wire.Operation_OPERATION_GET || s.deferredCounts[s.getOwner(read.TenantId)] == 0 {
		return read
	}
	bounded := read.CloneVT()
	bounded.MaxValueBytes = min(cmp.Or(read.MaxValueBytes, admission.SmallBytes), admission.SmallBytes)
	return bounded
}

// deferRead repeats read once byteCount bytes are reserved, or queues a refusal and returns false. The size of a result is
// unknown before the read, and the largest one for each read would allow only a few at once. It requires s.mutex.
func (s *serverStream) deferRead(batch *activeBatch, read *wire.Request, byteCount int64) (isDeferred bool) {
	if batch.deferredAt.IsZero() {
		batch.deferredAt = time.Now()
	}
	owner := s.getOwner(read.TenantId)
	memory, timeout := s.account.Streams.NewReservation(owner, nil), cmp.Or(read.GetTimeout(), wire.DefaultTimeout)-time.Since(batch.deferredAt)
	err := s.startWait(s.writer.Context(), owner, &memory, byteCount, timeout, func(err error) {
		s.mutex.Lock()
		if s.deferredCounts[owner]--; s.deferredCounts[owner] == 0 {
			delete(s.deferredCounts, owner)
		}
		s.mutex.Unlock()
		if err != nil {
			s.finishRequest(batch, shedRead(read, err), nil)
			return
		}
		s.submit([]*wire.Request{read}, func(response *wire.Response) { s.finishRequest(batch, response, &memory) })
	})
	if err != nil {
		s.outbox.addStatus(shedRead(read, err))
		return false
	}
	s.deferredCounts[owner]++
	return true
}

// shedRead returns the refusal of a read that has found no memory. It makes the client pace equal reads.
func shedRead(read *wire.Request, err error) *wire.Response {
	refusal := wire.ErrorResponse(err).WithID(read.Id)
	refusal.IsShed, refusal.IsLargeRead = true, true
	return refusal
}
