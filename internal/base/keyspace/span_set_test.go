package keyspace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSpanSetAgreesWithABitmap(t *testing.T) {
	const keyCount = 12
	drawSpan := func(t *rapid.T) (span Span, start, end int) {
		start = rapid.IntRange(0, keyCount-1).Draw(t, "start")
		end = rapid.IntRange(start+1, keyCount).Draw(t, "end")
		span.Start = MakeKey(1, []byte{byte(start)})
		if end < keyCount {
			span.End = MakeKey(1, []byte{byte(end)})
		}
		return span, start, end
	}
	rapid.Check(t, func(t *rapid.T) {
		var set SpanSet
		var isHeld [keyCount]bool
		for range 6 {
			span, start, end := drawSpan(t)
			require.Equal(t, !slices.Contains(isHeld[start:end], false), set.Covers(span))
			set = set.Add(span)
			copy(isHeld[start:end], slices.Repeat([]bool{true}, keyCount))
		}
	})
}
