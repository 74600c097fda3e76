package keyspace

import (
	"bytes"
	"slices"
	"sort"
)

// SpanSet is a set of keys. Its spans are in order, and neither overlap nor touch.
type SpanSet []Span

// findFirstReaching returns the index of the first span that does not end below key.
func (s SpanSet) findFirstReaching(key Key) int {
	return sort.Search(len(s), func(index int) bool { return len(s[index].End) == 0 || bytes.Compare(s[index].End, key) >= 0 })
}

func (s Span) endsAtOrAfter(other Span) bool {
	return len(s.End) == 0 || (len(other.End) > 0 && bytes.Compare(s.End, other.End) >= 0)
}

// Covers reports whether s holds every key of span, which is not empty.
func (s SpanSet) Covers(span Span) bool {
	index := s.findFirstReaching(span.Start)
	return index < len(s) && bytes.Compare(s[index].Start, span.Start) <= 0 && s[index].endsAtOrAfter(span)
}

// Add returns s with the keys of span. Like append, it may modify s.
func (s SpanSet) Add(span Span) SpanSet {
	first := s.findFirstReaching(span.Start)
	end := first
	for ; end < len(s) && (len(span.End) == 0 || bytes.Compare(s[end].Start, span.End) <= 0); end++ {
		if bytes.Compare(s[end].Start, span.Start) < 0 {
			span.Start = s[end].Start
		}
		if s[end].endsAtOrAfter(span) {
			span.End = s[end].End
		}
	}
	return slices.Replace(s, first, end, span)
}
