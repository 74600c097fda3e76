package faults

import (
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/wire"
)

// The limits of one direction of a delayed stream. Beyond them it applies backpressure.
const (
	maxDelayedMessages = 1 << 11
	maxDelayedBytes    = 128 << 20
)

// messageStream is what grpc.ClientStream and grpc.ServerStream have in common.
type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

type delayedMessage struct {
	message proto.Message
	// err replaces message at the end of an incoming stream.
	err      error
	due      time.Time
	sizeCost int64
}

// delayQueue holds messages in order until each is due. It has one producer and one consumer.
type delayQueue struct {
	*exchange
	messages chan delayedMessage
	capacity *semaphore.Weighted
}

func newDelayQueue(owner *exchange) *delayQueue {
	return &delayQueue{owner, make(chan delayedMessage, maxDelayedMessages), semaphore.NewWeighted(maxDelayedBytes)}
}

// push returns false if the exchange has ended.
func (q *delayQueue) push(message proto.Message, err error) bool {
	item := delayedMessage{message: message, err: err, due: time.Now().Add(q.getDelay())}
	item.sizeCost = min(max(int64(proto.Size(message)), maxDelayedBytes/maxDelayedMessages), maxDelayedBytes)
	if q.capacity.Acquire(q.ctx, item.sizeCost) != nil {
		return false
	}
	q.messages <- item // The minimum sizeCost leaves a free slot.
	return true
}

// pop waits until the next message is due. ok is false once the producer has closed an empty queue.
func (q *delayQueue) pop() (message proto.Message, ok bool, err error) {
	select {
	case item, ok := <-q.messages:
		if !ok {
			return nil, false, nil
		}
		defer q.capacity.Release(item.sizeCost)
		if err := q.sleep(time.Until(item.due)); err != nil {
			return nil, true, err
		}
		return item.message, true, item.err
	case <-q.ctx.Done():
		return nil, true, q.getError()
	}
}

// delayedStream applies an exchange's faults to a stream. While the delay is zero it calls the
// stream directly, with no copy and no goroutine, so that benchmarks can run with fault injection on.
type delayedStream struct {
	*exchange
	stream messageStream

	// outgoing is not nil while a goroutine sends from it, and that goroutine closes senderDone when
	// it ends. Only the caller of send and flush uses these two fields.
	outgoing   *delayQueue
	senderDone chan struct{}
	// incoming is not nil while a goroutine reads ahead into it. Only the caller of receive uses it.
	incoming *delayQueue
}

func newDelayedStream(owner *exchange, stream messageStream) *delayedStream {
	return &delayedStream{exchange: owner, stream: stream}
}

func (s *delayedStream) send(message any) error {
	isDelayed := s.getDelay() > 0
	if !isDelayed {
		s.flush()
	}
	if err := s.getError(); err != nil {
		return err
	}
	if !isDelayed {
		return s.stream.SendMsg(message)
	}
	if s.outgoing == nil {
		s.outgoing, s.senderDone = newDelayQueue(s.exchange), make(chan struct{})
		go s.sendDelayed(s.outgoing, s.senderDone)
	}
	s.outgoing.push(cloneMessage(message.(proto.Message)), nil)
	return s.getError()
}

// cloneMessage copies a message that its sender may reuse. Frames are immutable, so that a
// benchmark with delayed links does not measure copies that a real link would not make.
func cloneMessage(message proto.Message) proto.Message {
	if batch, isFrames := message.(*wire.FrameBatch); isFrames {
		return &wire.FrameBatch{Frames: slices.Clone(batch.Frames)}
	}
	return proto.Clone(message)
}

// moveMessage makes destination share the fields of source.
func moveMessage(destination, source proto.Message) {
	proto.Reset(destination)
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		destination.ProtoReflect().Set(field, value)
		return true
	})
}

func (s *delayedStream) sendDelayed(queue *delayQueue, done chan<- struct{}) {
	defer close(done)
	for {
		message, ok, err := queue.pop()
		if !ok || err != nil {
			return
		}
		// gRPC ends the stream on a failed send and reports the status to the receiving side.
		_ = s.stream.SendMsg(message)
	}
}

// flush returns once every delayed message has been sent or the exchange has ended.
func (s *delayedStream) flush() {
	if s.outgoing != nil {
		close(s.outgoing.messages)
		<-s.senderDone
		s.outgoing = nil
	}
}

func (s *delayedStream) receive(destination any) error {
	if s.incoming != nil {
		message, ok, err := s.incoming.pop()
		if err != nil {
			return err
		}
		if ok {
			moveMessage(destination.(proto.Message), message)
			return nil
		}
		s.incoming = nil
	}
	err := s.stream.RecvMsg(destination)
	delay := s.getDelay()
	if delay > 0 && err == nil {
		s.incoming = newDelayQueue(s.exchange)
		go s.readAhead(s.incoming, destination.(proto.Message).ProtoReflect().Type())
	}
	if err := s.sleep(delay); err != nil {
		return err
	}
	return err
}

// readAhead records when each message arrives, so that the delays of consecutive messages overlap.
// It ends after the first message that has no delay.
func (s *delayedStream) readAhead(queue *delayQueue, messageType protoreflect.MessageType) {
	defer close(queue.messages)
	for {
		message := messageType.New().Interface()
		err := s.stream.RecvMsg(message)
		if !queue.push(message, err) || err != nil || s.getDelay() == 0 {
			return
		}
	}
}
