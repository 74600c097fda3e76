package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/shard"
)

// leaderlessTimeout bounds how long a replica that has met no leader keeps HasCaughtUp false.
const leaderlessTimeout = 10 * time.Second

// HasCaughtUp reports whether every replica has applied what was committed when it met its first leader in this run.
// Until then, stopping another node can block writes. It never returns to false.
func (s *Store) HasCaughtUp() bool { return s.hasCaughtUp.Load() }

func (s *Store) tickCatchUp(now hlc.Reading) {
	if s.hasCaughtUp.Load() {
		return
	}
	// A replica is not listed while a snapshot replaces it, but it keeps its claim.
	replicas := s.registry.list()
	isBehind := len(replicas) < s.claims.count() || s.receiver.isReceiving() || slices.ContainsFunc(replicas, func(replica *shard.Replica) bool {
		status := replica.Status()
		return !status.HasCaughtUp && (status.HasMetLeader || now.Monotonic-s.startedAt < leaderlessTimeout)
	})
	s.hasCaughtUp.Store(!isBehind)
}
