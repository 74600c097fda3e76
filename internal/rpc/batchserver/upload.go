package batchserver

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

// upload is the reservation for a large request that has not arrived. The stream's mutex guards its flags.
type upload struct {
	memory     admission.Reservation
	frameBytes int
	// cancel ends the reservation, unless its request has claimed it.
	cancel               context.CancelFunc
	isGranted, isClaimed bool
}

// startUpload answers ping once its memory is reserved, and keeps that until the ping's timeout. It requires s.mutex.
func (s *serverStream) startUpload(ping *wire.Request) {
	id, owner, timeout := ping.Id, s.getOwner(ping.TenantId), cmp.Or(ping.GetTimeout(), wire.DefaultTimeout)
	ctx, cancel := context.WithTimeout(s.writer.Context(), timeout)
	memory, byteCount := s.account.Streams.NewRequestReservation(owner, int64(ping.ReservedBytes))
	started := &upload{memory: memory, frameBytes: int(ping.ReservedBytes), cancel: cancel}
	err := s.startWait(ctx, owner, &started.memory, byteCount, timeout, func(err error) {
		defer s.endUpload(id, started)
		if err != nil {
			s.sendStatus(wire.ErrorResponse(err).WithID(id))
			return
		}
		s.mutex.Lock()
		started.isGranted = true
		s.mutex.Unlock()
		s.sendStatus(&wire.Response{Id: id})
		defer s.watchUpload(&started.memory)()
		<-ctx.Done()
	})
	if err != nil {
		cancel()
		s.outbox.addStatus(wire.ErrorResponse(err).WithID(id))
		return
	}
	s.uploads[id] = started
}

func (s *serverStream) endUpload(id uint64, ended *upload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ended.cancel()
	delete(s.uploads, id)
	if !ended.isClaimed {
		ended.memory.Release()
	}
}

// claimUpload returns nil unless the reservation with id is granted and covers frameBytes.
func (s *serverStream) claimUpload(id uint64, frameBytes int) *admission.Reservation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claimed := s.uploads[id]
	if claimed == nil || !claimed.isGranted || claimed.isClaimed || frameBytes > claimed.frameBytes {
		return nil
	}
	claimed.isClaimed = true
	claimed.cancel()
	return &claimed.memory
}

// startWait queues memory for byteCount bytes, and passes the result to proceed on a goroutine that owner is charged for. It does not block.
func (s *serverStream) startWait(ctx context.Context, owner admission.Owner, memory *admission.Reservation,
	byteCount int64, timeout time.Duration, proceed func(error),
) error {
	goroutine := s.account.Small.NewReservation(owner.WithClass(admission.Overhead), s)
	if !goroutine.TryResize(admission.GoroutineBytes) {
		return memory.DescribeShortage(byteCount)
	}
	wait := memory.Enqueue(s, byteCount, timeout)
	go func() {
		defer goroutine.Release()
		proceed(wait(ctx))
	}()
	return nil
}

func (s *serverStream) watchUpload(memory *admission.Reservation) (stop func()) {
	return admission.WatchTransfer(s.writer.GetReceivedBytes, memory.IsNeeded, s.writer.Close)
}

// receiveFrame reads a large request only once it has memory. The frame is empty if the request was refused. memory is nil for a small one.
func (s *serverStream) receiveFrame(stream *framing.Stream) (frame []byte, memory *admission.Reservation, err error) {
	size, prefix, err := stream.PeekFrame(requestPrefixBytes)
	if err != nil {
		return nil, nil, err
	}
	if id, isLarge := findLargeRequest(prefix, size); isLarge {
		if memory, err = s.admitFrame(prefix, size); err != nil {
			s.sendStatus(wire.ErrorResponse(err).WithID(id))
			return nil, nil, stream.DiscardFrame(size)
		}
		defer s.watchUpload(memory)()
		admission.AwaitHeap(int64(size))
	}
	if frame, err = stream.ReadFrame(nil); err != nil {
		memory.Release()
	}
	return frame, memory, err
}

// admitFrame blocks the stream if the frame has no reservation, as that of a released client does not.
// The requests behind it wait too, so it has the default timeout, or twice that if it names a longer one before its value.
func (s *serverStream) admitFrame(prefix []byte, size int) (*admission.Reservation, error) {
	if claimed := s.claimUpload(findPrefixField(prefix, reservationIDField), size); claimed != nil {
		return claimed, nil
	}
	timeout := max(time.Duration(uint32(findPrefixField(prefix, timeoutField)))*time.Millisecond, wire.DefaultTimeout)
	memory, byteCount := s.account.Streams.NewRequestReservation(s.getOwner(findPrefixField(prefix, tenantIDField)), int64(size))
	wait, finished := memory.Enqueue(s, byteCount, min(timeout, 2*wire.DefaultTimeout)), make(chan error)
	go func() { finished <- wait(s.writer.Context()) }()
	for ticks := time.Tick(batchwire.PingInterval); ; {
		select {
		case err := <-finished:
			return &memory, err
		case <-ticks:
			s.sendKeepalive()
		}
	}
}
