package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// watchPart holds the adjacent segments that one shard is believed to have. It has one poll at a time, so each key's versions stay in order.
//
// A part usually has one segment, and waits for its next versions. Pages and merges leave it with several. It then polls those that are behind,
// in key order, up to the timestamp of the most advanced, until they have joined.
type watchPart struct {
	segments segments
	// next follows in key order.
	next *watchPart
	// lineageID is that of the last response.
	lineageID uint64
	// needsPage is set while the shard has more versions than a small poll returns.
	needsPage bool
	// isUnreachable is set while the last poll has failed for another reason than overload. The router had repeated it until its timeout.
	isUnreachable bool
	// refusedBytes is the memory that the next poll needs before it is sent, because the last one has found a large value and no memory.
	refusedBytes int64
	// cancelPoll is nil unless a poll is in progress.
	cancelPoll context.CancelFunc
	// isAbsorbed is set once the previous part has taken the segments.
	isAbsorbed bool
	backoff    task.Backoff
}

func newWatchPart(own segments, next *watchPart) *watchPart {
	return &watchPart{segments: own, next: next, backoff: task.NewBackoff(minPollBackoff, maxPollBackoff)}
}

func (p *watchPart) getSpan() keyspace.Span {
	return keyspace.Span{Start: p.segments[0].span.Start, End: p.segments[len(p.segments)-1].span.End}
}

func (p *watchPart) findUnverified() int {
	return slices.IndexFunc(p.segments, func(s segment) bool { return !s.isVerified })
}

// isFenced reports whether the part has all versions that its keys will ever have.
func (p *watchPart) isFenced() bool {
	return !slices.ContainsFunc(p.segments, func(s segment) bool { return s.fencedAt == 0 })
}

// pollPlan is the next poll of a part.
type pollPlan struct {
	segmentIndex int
	// until is 0 for the present.
	until                 hlc.Timestamp
	isPage, isInitialScan bool
}

func (p *watchPart) planPoll() pollPlan {
	if index := p.findUnverified(); index >= 0 {
		return pollPlan{segmentIndex: index, until: p.segments[index].timestamp}
	}
	if index := slices.IndexFunc(p.segments, func(s segment) bool { return s.needsScan }); index >= 0 {
		return pollPlan{segmentIndex: index, until: p.segments[index].timestamp, isPage: true, isInitialScan: true}
	}
	if len(p.segments) == 1 {
		return pollPlan{isPage: p.needsPage}
	}
	highest := p.segments.getHighestTimestamp()
	index := slices.IndexFunc(p.segments, func(s segment) bool { return s.timestamp < highest || s.lineageID != p.lineageID })
	return pollPlan{segmentIndex: max(index, 0), until: highest, isPage: p.needsPage}
}

// advance records the successful response to plan.
func (p *watchPart) advance(plan pollPlan, response *wire.Response) {
	polled, result := p.segments[plan.segmentIndex], response.Poll
	covered := makeSegment(polled.span, response.Evidence)
	covered.isVerified, covered.needsScan = true, polled.needsScan && !plan.isInitialScan
	if !covered.needsScan {
		covered.fencedAt = cmp.Or(hlc.Timestamp(result.GetFencedAt()), polled.fencedAt)
	}
	p.lineageID, p.needsPage = covered.lineageID, result.GetHasMore()
	resumeKey := keyspace.Key(result.GetResumeKey())
	if len(p.segments) == 1 && len(resumeKey) == 0 {
		p.segments[0] = covered
		return
	}
	replacement := segments{covered}
	if len(resumeKey) > 0 {
		resumeKey = slices.Clone(resumeKey)
		partial := covered
		replacement[0].span.End, polled.span.Start = resumeKey, resumeKey
		if result.ResumeAfter != 0 {
			polled.span.Start = append(slices.Clip(resumeKey), 0)
			partial.span, partial.timestamp, partial.fencedAt = keyspace.Span{Start: resumeKey, End: polled.span.Start}, hlc.Timestamp(result.ResumeAfter), 0
			replacement = append(replacement, partial)
		}
		replacement = append(replacement, polled)
	}
	p.segments = slices.Replace(p.segments, plan.segmentIndex, plan.segmentIndex+1, replacement...).selectSpan(keyspace.FullSpan())
}

// regroup divides p at the bounds of shard, and lets the piece within them absorb the following parts that are there too. It returns the pieces.
func (p *watchPart) regroup(shard keyspace.Span) (pieces []*watchPart) {
	shard = keyspace.Span{Start: slices.Clone(shard.Start), End: slices.Clone(shard.End)} // The originals keep their response in memory.
	groups := []segments{p.segments.selectSpan(keyspace.Span{Start: keyspace.FullSpan().Start, End: shard.Start}), p.segments.selectSpan(shard), nil}
	if len(shard.End) > 0 {
		groups[2] = p.segments.selectSpan(keyspace.Span{Start: shard.End})
	}
	for _, group := range groups {
		switch {
		case len(group) == 0:
			continue
		case pieces == nil:
			p.segments = group
		default:
			p.next = newWatchPart(group, p.next)
			p = p.next
		}
		pieces = append(pieces, p)
	}
	for covering := (keyspace.SpanSet{shard}); p.next != nil && bytes.Equal(p.getSpan().End, p.next.getSpan().Start) &&
		covering.Covers(keyspace.Span{Start: p.getSpan().Start, End: p.next.getSpan().End}); {
		absorbed := p.next
		for _, current := range absorbed.segments {
			p.segments = p.segments.add(current)
		}
		if p.next, absorbed.isAbsorbed = absorbed.next, true; absorbed.cancelPoll != nil {
			absorbed.cancelPoll()
		}
	}
	return pieces
}
