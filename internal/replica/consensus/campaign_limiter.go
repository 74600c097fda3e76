package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// An election's timers assume that its messages wait in no long queue. If thousands of members campaign at once, each
// times out behind the messages of the others, and its retry lengthens the queue: see journal/bugs/starved-restart.md.

const (
	// maxRunningCampaigns is the number of one host's campaigns from which further ones wait.
	maxRunningCampaigns = 32
	// campaignPermitTimeout is how long a campaign that gets no answer counts as running.
	campaignPermitTimeout = 2 * time.Second
)

// CampaignLimiter starts the campaigns of one Host's members at the rate at which earlier ones end. The zero value is ready for use.
type CampaignLimiter struct {
	// running holds the members whose permit has an expiry, and queue those whose permit is queued, oldest first.
	running, queue []*Member
}

// campaignPermit is a member's state in its host's CampaignLimiter.
type campaignPermit struct {
	// expiresAt is 0 unless the member counts as running.
	expiresAt time.Duration
	isQueued  bool
}

// acquirePermit reports whether m may campaign now, and otherwise queues it. An urgent campaign never waits, but others wait for it.
func (l *CampaignLimiter) acquirePermit(m *Member, isUrgent bool) bool {
	switch {
	case m.permit.expiresAt != 0:
	case isUrgent || len(l.running) < maxRunningCampaigns:
		m.permit.expiresAt, l.running = m.now()+campaignPermitTimeout, append(l.running, m)
	case !m.permit.isQueued:
		m.permit.isQueued, l.queue = true, append(l.queue, m)
	}
	return m.permit.expiresAt != 0
}

// ResumeQueued releases the permits of the campaigns that have ended, and passes the shards that may use them to tick.
// The host calls it once in each cycle, before any other Tick.
func (l *CampaignLimiter) ResumeQueued(tick func(keyspace.ShardID)) {
	l.running = slices.DeleteFunc(l.running, func(m *Member) bool {
		if !m.isCampaigning() || m.now() >= m.permit.expiresAt {
			m.permit.expiresAt = 0
		}
		return m.permit.expiresAt == 0
	})
	for len(l.queue) > 0 && len(l.running) < maxRunningCampaigns {
		m := l.queue[0]
		m.permit.isQueued, l.queue[0], l.queue = false, nil, l.queue[1:]
		tick(m.state.Shard.ID())
	}
}

// isCampaigning reports whether the member awaits votes, or has won and does not serve yet.
func (m *Member) isCampaigning() bool {
	if m.leader != nil {
		return m.leader.Phase < PhaseServing
	}
	return m.role != raft.StateFollower && !m.election.isRejected
}
