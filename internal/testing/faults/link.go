package faults

import (
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TCP repeats a lost packet after about retransmissionDelay, and after its minimum timeout if that one is lost too.
const (
	retransmissionDelay   = 10 * time.Millisecond
	retransmissionTimeout = 200 * time.Millisecond
)

// Inbound is the state of the connections that others open to the node's gRPC port.
type Inbound string

// InboundRefused closes those connections. InboundStalled leaves them open and passes no bytes, as a stalled proxy does.
const (
	InboundOpen    Inbound = "open"
	InboundRefused Inbound = "refused"
	InboundStalled Inbound = "stalled"
)

var errInboundRefused = status.Error(codes.Unavailable, "fault injection refuses inbound connections")

// setInbound requires i.mutex.
func (i *Injector) setInbound(inbound Inbound) {
	i.refusesInbound = inbound == InboundRefused
	if i.refusesInbound {
		for open := range i.exchanges {
			if open.isInbound {
				open.cancel(errInboundRefused)
			}
		}
	}
	if inbound == InboundStalled {
		i.inboundStall.start(maxStall)
	} else {
		i.inboundStall.start(0)
	}
}

// waitWhileStalled returns getError once the exchange may pass bytes or has ended.
func (e *exchange) waitWhileStalled() error {
	if e.isInbound {
		e.injector.inboundStall.wait(e.ctx)
	}
	return e.getError()
}

// drawSendDelay returns the delay of one outgoing message.
func (e *exchange) drawSendDelay() time.Duration {
	i := e.injector
	delay := time.Duration(i.sendDelay.Load())
	if e.isPeer() {
		delay += time.Duration(i.peerDelay.Load() + i.peerSendDelay.Load())
	}
	for _, penalty := range [...]time.Duration{retransmissionDelay, retransmissionTimeout} {
		if percent := i.lossPercent.Load(); percent == 0 || rand.Int64N(100) >= percent {
			break
		}
		delay += penalty
	}
	return delay
}

func (e *exchange) getReceiveDelay() time.Duration {
	if !e.isPeer() {
		return 0
	}
	return time.Duration(e.injector.peerDelay.Load())
}

// limitReceiveRate waits until the link has carried byteCount bytes.
func (e *exchange) limitReceiveRate(byteCount int) {
	if limiter := e.injector.receiveLimiter.Load(); limiter != nil && e.isPeer() {
		for ; byteCount > 0; byteCount -= maxChunkBytes {
			_ = limiter.WaitN(e.ctx, min(byteCount, maxChunkBytes)) // The caller sees the end of the exchange.
		}
	}
}

// GetLossShare returns the share of segments that count as retransmitted because of the injected loss.
func (i *Injector) GetLossShare() float64 { return float64(i.lossPercent.Load()) / 100 }
