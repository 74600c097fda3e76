package transport

import (
	"time"

	"github.com/driftproof/driftproof/internal/rpc/framing"
)

// adoptionDelay lets a dial that takes precedence finish, so that two nodes that dial at once do not both cancel their own.
const adoptionDelay = 3 * dialInterval

// adoptIfDialHangs cancels a pending dial in favor of the peer's stream, if the peer has begun to use that. The peer may accept no connection.
func (s *sender) adoptIfDialHangs(offered *framing.Stream) {
	handshakeReadCount := offered.CountReads()
	time.AfterFunc(adoptionDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.stream == nil && s.offered == offered && offered.Context().Err() == nil && offered.CountReads() > handshakeReadCount {
			s.cancelAttempt(errReplaced)
		}
	})
}
