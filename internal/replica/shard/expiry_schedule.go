package shard

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

// expiryOverheadBytes approximates the memory of a scheduled expiry beyond its key.
const expiryOverheadBytes = 64

func measureExpiry(expiry mvcc.Expiry) int { return expiryOverheadBytes + len(expiry.Key) }

func compareExpiries(a, b mvcc.Expiry) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) }

// expiryHeap implements heap.Interface, with the earliest expiry first.
type expiryHeap []mvcc.Expiry

func (h expiryHeap) Len() int           { return len(h) }
func (h expiryHeap) Less(i, j int) bool { return compareExpiries(h[i], h[j]) < 0 }
func (h expiryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *expiryHeap) Push(expiry any)   { *h = append(*h, expiry.(mvcc.Expiry)) }

func (h *expiryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// expirySchedule holds a leader's nearest expiries in bounded memory. The engine has the others (E3).
type expirySchedule struct {
	// expiries has each applied expiry that has not been taken, up to completeUntil for the keys in unscanned, and up to horizon for
	// all others. It may also have repeated ones, and those of overwritten versions. completeUntil <= horizon.
	expiries               expiryHeap
	completeUntil, horizon hlc.Timestamp
	// unscanned is nil between two scans, when completeUntil equals horizon.
	unscanned *keyspace.Span
	byteCount int
}

// add ignores an expiry that a later scan will find.
func (s *expirySchedule) add(expiry mvcc.Expiry) {
	if expiry.ExpiresAt <= s.horizon {
		heap.Push(&s.expiries, expiry)
		s.byteCount += measureExpiry(expiry)
	}
}

func (s *expirySchedule) startScan(span keyspace.Span, horizon hlc.Timestamp) {
	s.unscanned, s.horizon = &span, max(s.horizon, horizon)
}

// addPage takes a result of mvcc.Reader.ListExpiries for unscanned, whose interval included (completeUntil, horizon].
func (s *expirySchedule) addPage(expiries []mvcc.Expiry, resumeKey keyspace.Key) {
	for _, expiry := range expiries {
		s.add(expiry)
	}
	if s.unscanned.Start = resumeKey; resumeKey == nil {
		s.unscanned, s.completeUntil = nil, s.horizon
	}
}

// truncate lowers the horizon until the expiries fit targetBytes. It keeps those up to due, which a scan would otherwise find and drop repeatedly.
func (s *expirySchedule) truncate(targetBytes int, due hlc.Timestamp) {
	slices.SortFunc(s.expiries, compareExpiries) // A sorted slice is a heap.
	for s.byteCount > 0 {
		last := s.expiries[len(s.expiries)-1]
		if last.ExpiresAt <= s.horizon && (last.ExpiresAt <= due || s.byteCount <= targetBytes) {
			break
		}
		s.expiries.Pop()
		s.byteCount, s.horizon = s.byteCount-measureExpiry(last), min(s.horizon, last.ExpiresAt-1)
	}
	s.completeUntil = min(s.completeUntil, s.horizon)
}

// getNext returns the earliest expiry, or hlc.Max.
func (s *expirySchedule) getNext() hlc.Timestamp {
	if len(s.expiries) == 0 {
		return hlc.Max
	}
	return s.expiries[0].ExpiresAt
}

// takeDue removes the earliest expiries up to due, until they have maxBytes.
func (s *expirySchedule) takeDue(due hlc.Timestamp, maxBytes int) (taken []mvcc.Expiry) {
	for remainingBytes := s.byteCount - maxBytes; s.getNext() <= due && s.byteCount > remainingBytes; {
		taken = append(taken, heap.Pop(&s.expiries).(mvcc.Expiry))
		s.byteCount -= measureExpiry(taken[len(taken)-1])
	}
	return taken
}
