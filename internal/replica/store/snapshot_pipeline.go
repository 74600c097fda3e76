package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// A part's call takes two round trips, because gRPC opens a stream's window only once the handler reads. Several calls are
// therefore in flight, and the receiver orders them. See journal/decisions/snapshot-pipeline.md.
const (
	// minWindowBytes fits a chunk and the last part. maxWindowBytes is the flow-control window of the calls' connection.
	minWindowBytes, maxWindowBytes = 1 << 20, 16 << 20
	// The windows of a node's transfers in each direction share Config.AdmissionBytes divided by windowShareDivisor.
	windowShareDivisor = 8
	// A window grows by each part that is answered within targetPartDuration, and shrinks by each other one.
	// Parts thus queue neither on a slow link nor at a slow disk.
	targetPartDuration = time.Second
	// cancellationRetryDelay separates the attempts to cancel a transfer.
	cancellationRetryDelay = time.Second
)

// computeWindowShare returns the bytes that each of transferCount transfers may have in flight.
func (s *Store) computeWindowShare(transferCount int) int {
	return min(int(cmp.Or(s.config.AdmissionBytes, defaultAdmissionBytes))/windowShareDivisor/max(transferCount, 1), maxWindowBytes)
}

// partCall is a part in flight. Its task sets answer, err and duration before isFinished.
type partCall struct {
	frame      []byte
	answer     wire.SnapshotAnswer
	err        error
	duration   time.Duration
	isFinished atomic.Bool
	finished   task.Signal
}

// partPipeline sends the parts of one transfer, for one task. After an error it must only be closed.
type partPipeline struct {
	store      *Store
	to         keyspace.NodeID
	transferID uint64
	ctx        context.Context
	cancel     context.CancelFunc
	// calls are in the order of their parts, and inFlightBytes is the size of their frames.
	calls         []*partCall
	inFlightBytes int
	// windowBytes is 0 until the receiver has granted a window. One part may always be in flight.
	windowBytes int
	// answeredCount parts have succeeded. answer is that of the last of them.
	answeredCount uint64
	answer        *wire.SnapshotAnswer
	spareFrame    []byte
}

func newPartPipeline(s *Store, to keyspace.NodeID) *partPipeline {
	ctx, cancel := context.WithCancel(s.ctx)
	return &partPipeline{store: s, to: to, transferID: s.config.Runtime.Uint64(), ctx: ctx, cancel: cancel}
}

// sendPart waits until part fits in the window, and starts its call. It does not keep part.
func (p *partPipeline) sendPart(part *wire.SnapshotPart) error {
	s, size := p.store, part.SizeVT()
	for len(p.calls) > 0 && (p.inFlightBytes+size > p.windowBytes || p.calls[0].isFinished.Load()) {
		if err := p.finishOldestCall(); err != nil {
			return err
		}
	}
	s.counters.snapshotBytesSent.Add(uint64(size))
	frame := wire.AppendMessage(append(p.spareFrame[:0], s.newFrame(frameSnapshot, 0)...), part, size)
	call := &partCall{frame: frame, finished: s.config.Runtime.NewSignal()}
	p.calls, p.inFlightBytes, p.spareFrame = append(p.calls, call), p.inFlightBytes+len(frame), nil
	s.tasks.Go(func() { p.runCall(call) })
	return nil
}

func (p *partPipeline) runCall(call *partCall) {
	s := p.store
	startedAt := s.ReadMonotonic()
	payload, err := s.config.Network.Call(p.ctx, p.to, call.frame)
	if err = errors.Join(err, call.answer.UnmarshalVT(payload)); err == nil && call.answer.IsDeferred {
		err = errSnapshotDeferred
	}
	call.err, call.duration = err, s.ReadMonotonic()-startedAt
	call.isFinished.Store(true)
	call.finished.Set()
}

// waitForCalls returns once all parts but the last remainingCount have succeeded, or one has failed.
func (p *partPipeline) waitForCalls(remainingCount int) error {
	for len(p.calls) > remainingCount {
		if err := p.finishOldestCall(); err != nil {
			return err
		}
	}
	return nil
}

// waitForCall times only the wait for the oldest call, so a receiver that becomes slow need not stage a whole window within one timeout.
func (p *partPipeline) waitForCall(call *partCall) error {
	s := p.store
	startedAt := s.ReadMonotonic()
	timeout := max(s.receiver.partTimeout.getDuration(snapshotPartTimeout, startedAt), computeWindowTimeout(uint64(len(p.calls))))
	ctx, cancel := s.config.Runtime.WithTimeout(p.ctx, timeout)
	defer cancel()
	err := call.finished.Wait(ctx)
	now := s.ReadMonotonic()
	if s.receiver.partTimeout.recordPart(now-startedAt, now); err != nil {
		return fmt.Errorf("node %d has not answered part %d: %w", p.to, p.answeredCount, err)
	}
	return call.err
}

func (p *partPipeline) finishOldestCall() error {
	call := p.calls[0]
	if err := p.waitForCall(call); err != nil {
		return err
	}
	p.calls[0] = nil
	p.calls, p.inFlightBytes, p.spareFrame = p.calls[1:], p.inFlightBytes-len(call.frame), call.frame
	p.answeredCount, p.answer = p.answeredCount+1, &call.answer
	change := len(call.frame)
	if call.duration > targetPartDuration {
		change = -change
	}
	limit := min(int(min(call.answer.WindowBytes, maxWindowBytes)), p.store.computeWindowShare(p.store.sender.queue.countActive()))
	p.windowBytes = min(max(p.windowBytes+change, minWindowBytes), limit)
	return nil
}

// close cancels the calls in flight.
func (p *partPipeline) close() { p.cancel() }

// cancelTransfer tells the receiver of a closed pipeline that no part follows, since it defers other senders until then.
// The call is repeated for as long as the receiver would wait for the parts.
func (p *partPipeline) cancelTransfer() {
	s := p.store
	ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, computeWindowTimeout(p.answeredCount))
	defer cancel()
	part := wire.Marshal(&wire.SnapshotPart{TransferId: p.transferID, IsCanceled: true})
	for {
		callCtx, cancelCall := s.config.Runtime.WithTimeout(ctx, transferIdleTimeout)
		_, err := s.config.Network.Call(callCtx, p.to, append(s.newFrame(frameSnapshot, 0), part...))
		if cancelCall(); err == nil || s.config.Runtime.Sleep(ctx, cancellationRetryDelay) != nil {
			return
		}
	}
}
