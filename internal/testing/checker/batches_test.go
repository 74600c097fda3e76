package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// joinBatch makes writes one call.
func joinBatch(writes ...*history.Record) {
	first := writes[0]
	for _, w := range writes {
		w.BatchID, w.Timestamp, w.Invoked, w.Returned = 1, first.Timestamp, first.Invoked, first.Returned
	}
}

func TestAtomicBatches(t *testing.T) {
	// Key c has the value of old. The batch puts keys a and b, and deletes key c.
	type batch struct{ old, putA, putB, deleteC *history.Record }
	loseResponse := func(w batch) batch {
		return batch{w.old, makeUnknown(w.putA), makeUnknown(w.putB), makeUnknown(w.deleteC)}
	}
	failCondition := func(w batch) batch {
		const code = wire.Code_CODE_CONDITION_FAILED
		w.deleteC.Condition = wire.Condition_CONDITION_ABSENT
		return batch{w.old, fail(w.putA, code), fail(w.putB, code), fail(w.deleteC, code)}
	}
	for name, test := range map[string]struct {
		read     func(*builder, batch)
		expected string
	}{
		"applied": {func(b *builder, w batch) { b.scan(w.putA, w.putB) }, ""},
		"unknown_and_applied": {func(b *builder, w batch) {
			w = loseResponse(w)
			b.scan(w.putA, w.putB)
			b.history("c", w.deleteC, w.old)
		}, ""},
		"unknown_and_unapplied": {func(b *builder, w batch) { b.scan(loseResponse(w).old) }, ""},
		"refused":               {func(b *builder, w batch) { b.scan(failCondition(w).old) }, ""},
		"missing_put":           {func(b *builder, w batch) { b.scan(loseResponse(w).putA) }, `key "b" showed no value`},
		"missing_delete":        {func(b *builder, w batch) { w = loseResponse(w); b.scan(w.putA, w.putB, w.old) }, `expected tombstone`},
		"refused_but_applied":   {func(b *builder, w batch) { b.scan(failCondition(w).putA, w.old) }, `its write was refused`},
		"other_batch":           {func(_ *builder, w batch) { w.putB.BatchID++ }, `share timestamp`},
		"two_timestamps": {func(b *builder, w batch) {
			w = loseResponse(w)
			w.putB.Timestamp++
			b.scan(w.putA, w.putB)
		}, `an atomic batch wrote key "a" at timestamp`},
		"applied_twice": {func(b *builder, w batch) { b.get("a", 0, w.putA).Version++ }, `its write also has timestamp`},
	} {
		t.Run(name, func(t *testing.T) {
			b, options := newBuilder(), newTestOptions()
			options.LinearizabilityTimeout = time.Minute
			writes := batch{b.put("c"), b.put("a"), b.put("b"), b.delete("c")}
			joinBatch(writes.putA, writes.putB, writes.deleteC)
			test.read(b, writes)
			if report := b.check(options).String(); test.expected == "" {
				require.NotContains(t, report, "violated")
			} else {
				require.Contains(t, report, test.expected)
			}
		})
	}
}
