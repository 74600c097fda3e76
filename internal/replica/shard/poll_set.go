package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// maxBucketLength bounds the waiting polls that one write is compared with, in each of its three buckets.
	maxBucketLength = 1024
	// maxExcessWait bounds the wait of each further poll, which no write resumes.
	maxExcessWait = time.Second
	// pollResponseMargin is the part of a poll's timeout that it does not wait for.
	pollResponseMargin = 100 * time.Millisecond
)

// pollSet holds a leader's waiting polls and its recent changes. It exists only while the shard is polled.
type pollSet struct {
	view    *View
	changes recentChanges
	// waiting is in order of arrival, and also has the polls whose wait has ended since the last tick.
	waiting []*poll
	buckets map[pollBucket][]*poll
	// polledAt is the monotonic time of the last poll.
	polledAt time.Duration
}

// pollBucket selects the polls of one key, those of a tenant's ranges if keyHash is 0, or those that span tenants.
type pollBucket struct {
	tenant       keyspace.TenantID
	keyHash      uint64
	spansTenants bool
}

type pollWait struct {
	bucket pollBucket
	// until is 0 unless the poll waits, which it does in its bucket unless isExcess is set.
	until    time.Duration
	isExcess bool
}

// openPolls requires that the replica leads.
func (r *Replica) openPolls() *pollSet {
	l := r.leader
	if l.polls != nil && l.polls.view != r.view {
		l.closePolls()
	}
	if l.polls == nil {
		l.polls = &pollSet{view: r.view, buckets: map[pollBucket][]*poll{}}
		l.polls.changes.open(r.config.PollMemory, hlc.Timestamp(r.state.AppliedTimestamp))
	}
	l.polls.polledAt = r.now()
	return l.polls
}

// closePolls makes the waiting polls admissible.
func (l *leadership) closePolls() {
	if l.polls != nil {
		l.endWaits(0, func(*poll) bool { return true })
		l.polls.changes.close()
		l.polls = nil
	}
}

func (s *pollSet) startWait(p *poll, now time.Duration) {
	call, request := p.call, p.call.Request
	bucket := pollBucket{tenant: call.tenant()}
	if request.Poll.SpansTenants {
		bucket = pollBucket{spansTenants: true}
	} else if key, isSuccessor := bytes.CutSuffix(request.EndKey, []byte{0}); isSuccessor && bytes.Equal(key, request.Key) {
		bucket.keyHash = hashKey(bucket.tenant, key)
	}
	duration, isExcess := time.Duration(request.Poll.WaitMs)*time.Millisecond, len(s.buckets[bucket]) >= maxBucketLength
	if isExcess {
		duration = min(duration, maxExcessWait)
	} else {
		s.buckets[bucket] = append(s.buckets[bucket], p)
	}
	call.poll, p.mayWait = p, false
	p.wait = pollWait{bucket: bucket, until: max(min(now+duration, call.Deadline-pollResponseMargin), 1), isExcess: isExcess}
	s.waiting = append(s.waiting, p)
}

// removeFromBucket ends the wait of the polls in bucket that remove selects.
func (s *pollSet) removeFromBucket(bucket pollBucket, remove func(*poll) bool) {
	polls := s.buckets[bucket]
	if len(polls) == 0 {
		return
	}
	polls = slices.DeleteFunc(polls, func(p *poll) bool {
		if remove(p) {
			p.wait.until = 0
		}
		return p.wait.until == 0
	})
	if s.buckets[bucket] = polls; len(polls) == 0 {
		delete(s.buckets, bucket)
	}
}

// removeWaiting ends the wait of the polls that remove selects. s may be nil.
func (s *pollSet) removeWaiting(remove func(*poll) bool) {
	if s == nil {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(p *poll) bool {
		if p.wait.until != 0 && remove(p) {
			if p.wait.until = 0; !p.wait.isExcess {
				s.removeFromBucket(p.wait.bucket, func(other *poll) bool { return other == p })
			}
		}
		return p.wait.until == 0
	})
}

// resumePoll takes a poll whose span has no version above its since and at or below emptyUntil, apart from locks.
func (l *leadership) resumePoll(p *poll, emptyUntil hlc.Timestamp) {
	// safeguard: X4-waiting-poll
	emptyUntil = l.locks.limitResolved(emptyUntil, p.span)
	p.since, l.admissible = max(p.since, emptyUntil), append(l.admissible, p.call)
}

func (l *leadership) endWaits(emptyUntil hlc.Timestamp, matches func(*poll) bool) {
	l.polls.removeWaiting(func(p *poll) bool {
		isMatch := matches(p)
		if isMatch && p.wait.isExcess { // It has not been compared with the writes.
			l.resumePoll(p, 0)
		} else if isMatch {
			l.resumePoll(p, emptyUntil)
		}
		return isMatch
	})
}

// publishChanges records the versions of a proposal that has been applied, and resumes the polls that wait for one of them.
func (r *Replica) publishChanges(applied *proposal) {
	l, polls := r.leader, r.leader.polls
	if polls.view != r.view {
		l.closePolls()
		return
	}
	for _, write := range applied.writes {
		mutation, tenant := &write.mutation, keyspace.TenantID(write.mutation.TenantId)
		if !mutation.StoresVersion() {
			continue
		}
		polls.changes.add(mutation)
		for _, bucket := range [...]pollBucket{{tenant: tenant, keyHash: write.keyHash}, {tenant: tenant}, {spansTenants: true}} {
			polls.removeFromBucket(bucket, func(p *poll) bool {
				isMatch := p.span.Contains(tenant, mutation.Key)
				if isMatch {
					l.resumePoll(p, hlc.Timestamp(mutation.Timestamp-1))
				}
				return isMatch
			})
		}
	}
	if fence := applied.command.Fence; fence != nil {
		l.endWaits(0, func(p *poll) bool { return p.wait.bucket.tenant == keyspace.TenantID(fence.TenantId) })
	}
}

// tickPolls ends the waits that are due, and drops the set once nobody polls.
func (r *Replica) tickPolls() {
	l, now := r.leader, r.now()
	if l.polls == nil {
		return
	}
	if len(l.polls.waiting) > 0 {
		l.polls.polledAt = now
	}
	l.endWaits(hlc.Timestamp(r.state.AppliedTimestamp), func(p *poll) bool { return p.wait.until <= now })
	l.polls.changes.removeThrough(r.readClock().Add(-recentChangeAge))
	if now-l.polls.polledAt > recentChangeAge {
		l.closePolls()
	}
}
