package kvclient

// An imported write skips a key that was written above its since, so a delayed request of a failed import undoes nothing (A4).
// A running import repeats the skipped writes: the other write may have depended on the old value, so it cannot count as the later.

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// leaderReadLifetime is how long imports reuse a read of a shard. An older one would only cause more repeats, and write keys that have just expired.
const leaderReadLifetime = time.Second

// An import repeats skipped writes for wire.DefaultTimeout. One attempt counts for at most maxCountedAttempt of that, so a stall does not use it up.
const maxCountedAttempt = time.Second

// importAttempt holds the fields of wire.Request that only an import sets, and the time for its expiries. It is zero for other writes.
type importAttempt struct {
	// since is at or below the high-water mark of each shard of the writes, and so below every later write.
	since, passedTime hlc.Timestamp
	holdID            uint64
	hold              time.Duration
}

// skippedWrites are the indexes of the writes that shards have skipped, and a since for their repeat.
type skippedWrites struct {
	indexes []int
	since   hlc.Timestamp
}

// leaderReads holds the recent answers of describeLeaders.
type leaderReads struct {
	mutex sync.Mutex
	reads []leaderRead
}

type leaderRead struct {
	leaderSummary
	expiresAt time.Time
}

func (r *leaderReads) find(span keyspace.Span, now time.Time) (leaderSummary, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = slices.DeleteFunc(r.reads, func(read leaderRead) bool { return now.After(read.expiresAt) })
	for _, read := range r.reads {
		if covered := read.lowestSpan.Intersect(span); bytes.Equal(covered.Start, span.Start) && bytes.Equal(covered.End, span.End) {
			return read.leaderSummary, true
		}
	}
	return leaderSummary{}, false
}

func (r *leaderReads) add(summary leaderSummary, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = append(r.reads, leaderRead{summary, now.Add(leaderReadLifetime)})
}

// importPart sends the writes until none is skipped. A repeat makes the shard hold other writers of the keys that it skips again.
func (w *bulkWrite) importPart(ctx context.Context, indexes []int) {
	db, span := w.tenant.session.db, makeInclusiveSpan(w.tenant.pinnedID, w.writes[indexes[0]].Key, w.writes[indexes[len(indexes)-1]].Key)
	leaders, isFound := db.leaderReads.find(span, db.runtime.Now())
	if !isFound {
		var err error
		if leaders, err = w.tenant.session.describeLeaders(ctx, span); err != nil {
			w.recordFailure(indexes, err)
			return
		}
		db.leaderReads.add(leaders, db.runtime.Now())
	}
	attempt, sentAt := importAttempt{since: leaders.lowestTimestamp, passedTime: leaders.passedTime, holdID: db.runtime.Uint64()}, db.runtime.Now()
	skipped := w.sendWrites(ctx, indexes, attempt)
	for remaining := wire.DefaultTimeout; len(skipped.indexes) > 0; skipped = w.sendWrites(ctx, skipped.indexes, attempt) {
		now := db.runtime.Now()
		if remaining -= min(now.Sub(sentAt), maxCountedAttempt); remaining < 0 {
			w.recordFailure(skipped.indexes, wire.Errorf(wire.Code_CODE_UNAVAILABLE,
				"other clients wrote key %.128q during each attempt for %v", w.writes[skipped.indexes[0]].Key, wire.DefaultTimeout))
			return
		}
		attempt.since, attempt.hold, sentAt = skipped.since, min(computeWriteHold(now.Sub(sentAt), attempt.hold), wire.MaxImportHold), now
	}
}
