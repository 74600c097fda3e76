package framing

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
)

const (
	// keepaliveTicks divide the timeout. Missed ticks are dropped, so a pause of this process is no silence.
	keepaliveTicks = 4
	// The other end starts a round trip later, so its first bytes get firstBytesFactor times the timeout.
	firstBytesFactor = 5
)

// AddKeepalives returns source with an empty frame added whenever it has been idle, and ends the stream once a read has waited
// for timeout. TCP alone misses a stalled proxy, which still acknowledges. Both ends must call it once, and skip empty frames.
func (s *Stream) AddKeepalives(source Source, timeout time.Duration) Source {
	var hasWritten, isKeepaliveDue atomic.Bool
	go s.watchSilence(timeout, func() {
		if !hasWritten.Swap(false) {
			isKeepaliveDue.Store(true)
			s.ScheduleWrite()
		}
	})
	return func(buffer []byte) (extended []byte, hasMore bool) {
		if extended, hasMore = source(buffer); len(extended) > 0 {
			hasWritten.Store(true)
		} else if isKeepaliveDue.Swap(false) {
			extended = AppendHeader(extended, 0)
		}
		return extended, hasMore
	}
}

// CountReads returns the number of completed reads of the socket.
func (s *Stream) CountReads() uint64 { return s.socket.readSequence.Load() / 2 }

func (s *Stream) watchSilence(timeout time.Duration, onTick func()) {
	interval, initialReadCount := timeout/keepaliveTicks, s.CountReads()
	var lastSequence uint64
	for silentTicks := 0; (task.System{}).WaitForTick(s.ctx, interval) == nil; onTick() {
		sequence, limit := s.socket.readSequence.Load(), keepaliveTicks
		silentTicks++
		if sequence != lastSequence || sequence%2 == 0 {
			silentTicks, lastSequence = 0, sequence
		}
		if s.CountReads() == initialReadCount {
			limit *= firstBytesFactor
		}
		if silentTicks >= limit {
			s.cancel(fmt.Errorf("nothing was received for %s", time.Duration(limit)*interval))
		}
	}
}
