package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// transientFaultTimeout is how long a state must last before it permits a change of voters that was refused (B6).
// A slow heartbeat hides the distance between two clocks, and a brief stall makes the present voters look no better than the next.
const transientFaultTimeout = 10 * time.Second

// quorumHistory holds the monotonic times of a leader's recent refusals.
type quorumHistory struct {
	clockRefusedUntil time.Duration
	// knowsLearner is false while the learner is one that an earlier leader may have refused.
	knowsLearner bool
	// slowSince is the first of the consecutive checks at which the present majority needed a slow disk, or 0.
	slowSince time.Duration
}

// keepsQuorum reports whether the joint configuration next has a live majority, and its result one whose clocks agree.
// It may give up a voter for a majority with a slow disk only if the present one has had that for transientFaultTimeout.
func (r *descriptorChanger) keepsQuorum(next *wire.Descriptor) bool {
	if !next.HasQuorum(r.member.IsAlive) {
		return false
	}
	history, now := &r.quorumHistory, r.now()
	isKnown := func(member *wire.Replica) bool { return history.knowsLearner || member.Role != wire.Role_ROLE_INCOMING }
	if !r.hasGrantingMajority(next, isKnown) {
		history.clockRefusedUntil = now + transientFaultTimeout
	}
	history.knowsLearner = true
	r.observeDisks()
	acceptsSlowDisk := next.FindByRole(wire.Role_ROLE_OUTGOING) == nil || (history.slowSince != 0 && now-history.slowSince >= transientFaultTimeout)
	return now >= history.clockRefusedUntil && (acceptsSlowDisk || r.hasGrantingMajority(next, r.member.HasFastDisk))
}

func (r *descriptorChanger) observeDisks() {
	history := &r.quorumHistory
	if history.slowSince = cmp.Or(history.slowSince, r.now()); r.hasGrantingMajority(r.state.Shard, r.member.HasFastDisk) {
		history.slowSince = 0
	}
}

// hasGrantingMajority reports whether most lasting voters of descriptor satisfy counts, and would grant a ceiling to the same one.
func (r *descriptorChanger) hasGrantingMajority(descriptor *wire.Descriptor, counts func(*wire.Replica) bool) bool {
	voters := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member *wire.Replica) bool { return !member.IsLastingVoter() })
	return slices.ContainsFunc(voters, func(leader *wire.Replica) bool {
		grantCount := 0
		for _, member := range voters {
			if counts(member) && r.member.CanGrantTo(member, leader) {
				grantCount++
			}
		}
		return 2*grantCount > len(voters)
	})
}
