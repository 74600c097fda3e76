package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestMultiGetMustShowWritesInTheirRealOrder(t *testing.T) {
	for name, test := range map[string]struct {
		change           func(first, second, read *history.Record)
		expectsViolation bool
	}{
		"consecutive writes":  {func(_, _, _ *history.Record) {}, true},
		"omitted delete":      {func(first, _, _ *history.Record) { first.Kind, first.Digest = history.KindDelete, 0 }, true},
		"overlapping writes":  {func(first, second, _ *history.Record) { first.Returned = second.Returned }, false},
		"read at a timestamp": {func(_, _, read *history.Record) { read.At = read.Timestamp }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			old, first, second := b.put("a"), b.put("a"), b.put("b")
			read := b.add(history.Record{Kind: history.KindMultiGet, Detail: &history.Detail{Items: listItems(old, second)}})
			read.Invoked, first.Timestamp, second.Shard = first.Invoked, first.Timestamp.Add(300*time.Millisecond), 3
			test.change(first, second, read)
			report := b.check(newTestOptions())
			require.Equal(t, test.expectsViolation, report.Results[CurrentReads].Verdict == Violated, report)
			require.Equal(t, Passed, report.Results[ExactReads].Verdict, report)
		})
	}
}

func TestChangedHistoryOfACursorIsAViolation(t *testing.T) {
	b := newBuilder()
	fail(b.scan(b.put("a")), wire.Code_CODE_HISTORY_CHANGED)
	require.Equal(t, Violated, b.check(newTestOptions()).Results[ExactReads].Verdict)
}
