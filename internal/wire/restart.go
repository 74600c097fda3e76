package wire

import "github.com/driftproof/driftproof/internal/base/keyspace"

// EncodeSpans returns set as messages, which share its keys.
func EncodeSpans(set keyspace.SpanSet) (spans []*KeySpan) {
	for _, span := range set {
		spans = append(spans, &KeySpan{StartKey: span.Start, EndKey: span.End})
	}
	return spans
}

// DecodeSpans is the inverse of EncodeSpans.
func DecodeSpans(spans []*KeySpan) (set keyspace.SpanSet) {
	for _, span := range spans {
		set = append(set, keyspace.Span{Start: span.StartKey, End: span.EndKey})
	}
	return set
}
