package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// rule builds a valid history and returns the least change that violates exactly promises.
type rule struct {
	name     string
	promises []Promise
	build    func(b *builder) (corrupt func())
}

func listViolated(report *Report) []Promise {
	var promises []Promise
	for _, result := range report.Results {
		if result.Verdict == Violated {
			promises = append(promises, result.Promise)
		}
	}
	return promises
}

func runRules(t *testing.T, rules []rule) {
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			b := newBuilder()
			corrupt := rule.build(b)
			options := newTestOptions()
			options.LinearizabilityTimeout = time.Minute
			report := b.check(options)
			require.Empty(t, listViolated(report), report.String())

			corrupt()
			report = b.check(newTestOptions())
			require.Equal(t, rule.promises, listViolated(report), report.String())
			require.False(t, report.IsPassed)
			require.NotEmpty(t, report.Results[rule.promises[0]].Violations.Examples[0].Operations)
		})
	}
}

func TestWriteRules(t *testing.T) {
	runRules(t, []rule{
		{"lost write", []Promise{Durability, ExactReads}, func(b *builder) func() {
			scan := b.scan(b.put("a"), b.put("b"))
			scan.IsFinal = true
			return func() { scan.Items = scan.Items[:1] }
		}},
		{"refused write is visible", []Promise{Durability}, func(b *builder) func() {
			put := b.put("a")
			b.get("a", 0, makeUnknown(put))
			return func() { put.Code = wire.Code_CODE_UNAVAILABLE }
		}},
		{"acknowledged write is applied twice", []Promise{Durability}, func(b *builder) func() {
			get := b.get("a", 0, b.put("a"))
			return func() { get.Version++ }
		}},
		{"idempotency key gives two timestamps", []Promise{Durability}, func(b *builder) func() {
			timedOut, first, second := b.put("a"), b.put("a"), b.put("a")
			applied := makeUnknown(timedOut)
			for _, r := range []*history.Record{timedOut, first, second} {
				r.IdempotencyID, r.Digest = 1, applied.Digest
			}
			first.Timestamp, second.Timestamp = applied.Timestamp, applied.Timestamp
			b.get("a", 0, applied)
			return func() { second.Timestamp++ }
		}},
		{"idempotency key is accepted for two values", []Promise{Durability}, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			first.IdempotencyID = 1
			return func() { second.IdempotencyID = 1 }
		}},
		{"unknown write that reuses an idempotency key is visible", []Promise{Durability}, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			first.IdempotencyID = 1
			b.get("a", 0, makeUnknown(second))
			return func() { second.IdempotencyID = 1 }
		}},
		{"exact repeat is refused as a reuse", []Promise{Durability}, func(b *builder) func() {
			refused, first := b.put("a"), b.put("a")
			refused.IdempotencyID, first.IdempotencyID = 1, 1
			refused.Code, refused.Timestamp = wire.Code_CODE_INVALID_ARGUMENT, 0
			return func() { refused.Digest = first.Digest }
		}},
		{"repeat is refused although its version matched", []Promise{Durability}, func(b *builder) func() {
			overwritten, previous, first, refused := b.put("a"), b.put("a"), b.put("a"), b.put("a")
			first.IdempotencyID, refused.IdempotencyID, refused.Digest = 1, 1, first.Digest
			refused.Condition, refused.Expected = wire.Condition_CONDITION_MATCH, overwritten.Timestamp
			fail(refused, wire.Code_CODE_INVALID_ARGUMENT)
			return func() { refused.Expected = previous.Timestamp }
		}},
		{"repeat is refused although the key was absent", []Promise{Durability}, func(b *builder) func() {
			previous, first, refused := b.put("a"), b.put("a"), b.put("a")
			first.IdempotencyID, refused.IdempotencyID, refused.Digest = 1, 1, first.Digest
			refused.Condition = wire.Condition_CONDITION_ABSENT
			fail(refused, wire.Code_CODE_INVALID_ARGUMENT)
			return func() { fail(previous, wire.Code_CODE_UNAVAILABLE) }
		}},
		{"timestamp goes backwards on a shard", []Promise{TimestampOrder}, func(b *builder) func() {
			first, second := b.put("a"), b.put("b")
			other := b.put("c")
			other.Shard, other.Timestamp = 3, first.Timestamp-1
			return func() { second.Timestamp = first.Timestamp - 1 }
		}},
		{"timestamp goes backwards on a key that changed shards", []Promise{TimestampOrder}, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			second.Shard = 3
			return func() { second.Timestamp = first.Timestamp - 1 }
		}},
		{"concurrent writes share a timestamp", []Promise{TimestampOrder}, func(b *builder) func() {
			first, second := b.put("a"), b.put("b")
			first.Returned, second.Timestamp = second.Returned, first.Timestamp-1
			return func() { second.Timestamp++ }
		}},
		{"write is not above the session", []Promise{TimestampOrder}, func(b *builder) func() {
			put := b.put("a")
			put.After = put.Timestamp - 1
			return func() { put.After++ }
		}},
		{"read is not above the session", []Promise{TimestampOrder}, func(b *builder) func() {
			get := b.get("a", 0, nil)
			get.After = get.Timestamp - 1
			return func() { get.After++ }
		}},
		{"timestamp is ahead of real time", []Promise{ClockBound}, func(b *builder) func() {
			put := b.put("a")
			put.Timestamp = put.Timestamp.Add(1751 * time.Millisecond)
			return func() { put.Timestamp = put.Timestamp.Add(time.Millisecond) }
		}},
		{"created_at is ahead of real time", []Promise{ClockBound}, func(b *builder) func() {
			creation := b.records[0]
			creation.Timestamp = creation.Timestamp.Add(1751 * time.Millisecond)
			return func() { creation.Timestamp = creation.Timestamp.Add(time.Millisecond) }
		}},
		{"safe point is ahead of real time", []Promise{ClockBound}, func(b *builder) func() {
			observation := b.observeWatermark(0)
			observation.SafePoint = observation.Invoked.Add(1751 * time.Millisecond).Timestamp()
			return func() { observation.SafePoint = observation.SafePoint.Add(time.Millisecond) }
		}},
		{"timestamp is behind real time", []Promise{ClockBound}, func(b *builder) func() {
			b.advance(time.Minute)
			put := b.put("a")
			put.Timestamp = put.Timestamp.Add(-1750 * time.Millisecond)
			return func() { put.Timestamp-- }
		}},
	})
}

func TestReadRules(t *testing.T) {
	exact, current := []Promise{ExactReads}, []Promise{CurrentReads}
	runRules(t, []rule{
		{"read misses a write at its timestamp", exact, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			get := b.get("a", second.Timestamp, second)
			return func() { setResult(get, first) }
		}},
		{"read shows a write above its timestamp", exact, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			get := b.get("a", second.Timestamp-1, first)
			return func() { setResult(get, second) }
		}},
		{"read shows a deleted value", exact, func(b *builder) func() {
			put := b.put("a")
			b.delete("a")
			get := b.get("a", 0, nil)
			return func() { setResult(get, put) }
		}},
		{"read shows a value that was never written", exact, func(b *builder) func() {
			get := b.get("a", 0, b.put("a"))
			return func() { get.Digest = 99 }
		}},
		{"read is answered at another timestamp", exact, func(b *builder) func() {
			put := b.put("a")
			get := b.get("a", put.Timestamp, put)
			return func() { get.Timestamp++ }
		}},
		{"read shows a write that was not invoked yet", exact, func(b *builder) func() {
			get := b.get("a", b.now.Timestamp().Add(time.Second), nil)
			put := b.put("a")
			get.Returned = put.Returned
			setResult(get, put)
			return func() { get.Returned = put.Invoked - 1 }
		}},
		{"scan misses a key", exact, func(b *builder) func() {
			scan := b.scan(b.put("a"), b.put("b"))
			return func() { scan.Items = scan.Items[1:] }
		}},
		{"scan ends early", exact, func(b *builder) func() {
			first := b.put("a")
			b.put("b")
			scan := b.scan(first)
			scan.HasMore = true
			return func() { scan.HasMore = false }
		}},
		{"scan has an extra key", exact, func(b *builder) func() {
			put := b.put("a")
			scan := b.scan(put)
			return func() {
				scan.Items = append(scan.Items, history.Item{Key: "b", Timestamp: put.Timestamp, Digest: put.Digest})
			}
		}},
		{"scan is misordered", exact, func(b *builder) func() {
			scan := b.scan(b.put("a"), b.put("b"))
			return func() { scan.Items[0], scan.Items[1] = scan.Items[1], scan.Items[0] }
		}},
		{"reverse scan ascends", exact, func(b *builder) func() {
			scan := b.scan(b.put("a"), b.put("b"))
			return func() { scan.IsReverse = true }
		}},
		{"reverse scan misses the highest key", exact, func(b *builder) func() {
			b.put("a")
			scan := b.scan(b.put("c"), b.put("b"))
			scan.IsReverse, scan.HasMore = true, true
			return func() { scan.Items = scan.Items[1:] }
		}},
		{"reverse scan ends early", exact, func(b *builder) func() {
			b.put("a")
			scan := b.scan(b.put("b"))
			scan.IsReverse, scan.HasMore = true, true
			return func() { scan.HasMore = false }
		}},
		{"keys-only scan shows an overwritten version", exact, func(b *builder) func() {
			first := b.put("a")
			b.put("a")
			scan := b.scan(makeUnknown(b.put("a")))
			scan.IsKeysOnly, scan.Items[0].Digest = true, 0
			return func() { scan.Items[0].Timestamp = first.Timestamp }
		}},
		{"keys-only scan shows a version that no put wrote", exact, func(b *builder) func() {
			scan := b.scan(b.put("a"))
			scan.IsKeysOnly, scan.Items[0].Digest = true, 0
			return func() { scan.Items[0].Timestamp++ }
		}},
		{"scan passes its end", exact, func(b *builder) func() {
			first, second := b.put("a"), b.put("b")
			scan := b.scan(first)
			scan.End = "b"
			return func() { scan.Items = listItems(first, second) }
		}},
		{"history skips a version", exact, func(b *builder) func() {
			first, second, third := b.put("a"), b.delete("a"), b.put("a")
			page := b.history("a", third, second, first)
			return func() { page.Items = listItems(third, first) }
		}},
		{"history omits a tombstone above the watermark", exact, func(b *builder) func() {
			page := b.history("a", b.delete("a"))
			return func() { page.Items = nil }
		}},
		{"history page repeats a version", exact, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			page := b.history("a", first)
			page.Before = second.Timestamp
			return func() { page.Items = listItems(second, first) }
		}},
		{"history omits the version visible at the watermark", exact, func(b *builder) func() {
			b.put("a")
			second := b.put("a")
			b.advance(2 * testRetention)
			third := b.put("a")
			page := b.history("a", third, second)
			return func() { page.Items = page.Items[:1] }
		}},
		{"current get is stale", current, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			get := b.get("a", 0, second)
			return func() { get.Timestamp = first.Timestamp; setResult(get, first) }
		}},
		{"current get is older than an earlier get", current, func(b *builder) func() {
			first, second := b.put("a"), b.put("a")
			earlier, later := b.get("a", 0, first), b.get("a", 0, first)
			second.Returned, earlier.Timestamp, later.Timestamp = b.now, first.Timestamp, first.Timestamp
			return func() { earlier.Timestamp = second.Timestamp; setResult(earlier, second) }
		}},
		{"fresh scan is stale", current, func(b *builder) func() {
			first, second := b.put("a"), b.put("b")
			scan := b.scan(first)
			scan.Timestamp, scan.End = second.Timestamp-1, "b"
			return func() { scan.End = "" }
		}},
		{"tenant snapshot is stale", current, func(b *builder) func() {
			put, snapshot := b.put("a"), b.createSnapshot()
			return func() { snapshot.Timestamp = put.Timestamp - 1 }
		}},
		{"cluster snapshot is stale", current, func(b *builder) func() {
			put, snapshot := b.put("a"), b.createSnapshot()
			snapshot.Tenant = 0
			return func() { snapshot.Timestamp = put.Timestamp - 1 }
		}},
	})
}

func TestConditionRules(t *testing.T) {
	exact := []Promise{ExactReads}
	runRules(t, []rule{
		{"match succeeds on an overwritten version", exact, func(b *builder) func() {
			first, second, third := b.put("a"), b.put("a"), b.put("a")
			third.Condition, third.Expected = wire.Condition_CONDITION_MATCH, second.Timestamp
			return func() { third.Expected = first.Timestamp }
		}},
		{"absent succeeds on a value", exact, func(b *builder) func() {
			b.put("a")
			deletion := b.delete("a")
			b.put("a").Condition = wire.Condition_CONDITION_ABSENT
			return func() { fail(deletion, wire.Code_CODE_UNAVAILABLE) }
		}},
		{"match fails on the current version", exact, func(b *builder) func() {
			first, other, refused := b.put("a"), b.put("a"), b.put("a")
			makeUnknown(other)
			refused.Condition, refused.Expected = wire.Condition_CONDITION_MATCH, first.Timestamp
			fail(refused, wire.Code_CODE_CONDITION_FAILED)
			return func() { other.Invoked, other.Returned = b.now, b.now }
		}},
		{"match fails at a timestamp where it held", exact, func(b *builder) func() {
			first, refused, second := b.put("a"), b.put("a"), b.put("a")
			refused.Condition, refused.Expected, refused.Code = wire.Condition_CONDITION_MATCH, first.Timestamp, wire.Code_CODE_CONDITION_FAILED
			refused.Returned, refused.Timestamp = b.now, second.Timestamp+1
			return func() { refused.Timestamp = second.Timestamp - 1 }
		}},
		{"absent fails on a tombstone", exact, func(b *builder) func() {
			b.put("a")
			deletion, refused := b.delete("a"), b.put("a")
			refused.Condition = wire.Condition_CONDITION_ABSENT
			fail(refused, wire.Code_CODE_CONDITION_FAILED)
			deletion.Returned = b.now
			return func() { deletion.Returned = deletion.Invoked }
		}},
	})
}

func TestUnknownOutcomeRules(t *testing.T) {
	exact := []Promise{ExactReads}
	runRules(t, []rule{
		{"unknown put has two timestamps", []Promise{Durability}, func(b *builder) func() {
			put := b.put("a")
			applied := *put
			put.Returned, put.Timestamp = 0, 0
			b.get("a", 0, &applied)
			get := b.get("a", 0, &applied)
			return func() { get.Version++ }
		}},
		{"late unknown put disappears", exact, func(b *builder) func() {
			applied := makeUnknown(b.put("a"))
			b.get("a", 0, nil)
			b.advance(time.Minute)
			applied.Timestamp = b.now.Timestamp()
			b.get("a", 0, applied)
			get := b.get("a", 0, applied)
			return func() { setResult(get, nil) }
		}},
		{"unknown put lands below an earlier read", exact, func(b *builder) func() {
			applied := makeUnknown(b.put("a"))
			absent := b.get("a", 0, nil)
			applied.Timestamp = absent.Timestamp + 1
			get := b.get("a", 0, applied)
			return func() { get.Version-- }
		}},
		{"unknown delete is applied twice", exact, func(b *builder) func() {
			b.put("a")
			makeUnknown(b.delete("a"))
			b.get("a", 0, nil)
			get := b.get("a", 0, b.put("a"))
			return func() { setResult(get, nil) }
		}},
		{"unknown delete is undone", []Promise{ExactReads, CurrentReads}, func(b *builder) func() {
			put := b.put("a")
			makeUnknown(b.delete("a"))
			b.get("a", 0, put)
			b.get("a", 0, nil)
			get := b.get("a", 0, nil)
			return func() { setResult(get, put) }
		}},
		{"unknown delete acts before its invocation", exact, func(b *builder) func() {
			get := b.get("a", 0, b.put("a"))
			makeUnknown(b.delete("a"))
			return func() { setResult(get, nil) }
		}},
		{"unknown delete ignores its condition", exact, func(b *builder) func() {
			first, second, deletion := b.put("a"), b.put("a"), b.delete("a")
			deletion.Condition, deletion.Expected = wire.Condition_CONDITION_MATCH, second.Timestamp
			makeUnknown(deletion)
			b.get("a", 0, nil)
			return func() { deletion.Expected = first.Timestamp }
		}},
		{"unknown delete leaves two tombstones", exact, func(b *builder) func() {
			put, first, second := b.put("a"), b.delete("a"), b.delete("a")
			b.history("a", makeUnknown(second), makeUnknown(first), put)
			return func() { second.Code = wire.Code_CODE_UNAVAILABLE }
		}},
		{"current get misses an unknown delete that was read", []Promise{CurrentReads}, func(b *builder) func() {
			put := b.put("a")
			makeUnknown(b.delete("a"))
			b.get("a", 0, nil)
			get := b.get("a", 0, nil)
			return func() { get.Timestamp = put.Timestamp; setResult(get, put) }
		}},
	})
}
