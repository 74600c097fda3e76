package checker

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// buildCompleteHistory exercises every promise.
func buildCompleteHistory() (b *builder, readBack *history.Record) {
	b = newBuilder()
	first, second := b.put("a"), b.put("b")
	b.advance(2 * testRetention)
	b.observeWatermark(second.Timestamp)
	readBack = b.scan(first, second)
	readBack.IsFinal = true
	return b, readBack
}

func TestMissingEvidenceFails(t *testing.T) {
	b, readBack := buildCompleteHistory()
	require.True(t, b.check(newTestOptions()).IsPassed)

	readBack.Items, readBack.HasMore = readBack.Items[:1], true
	report := b.check(newTestOptions())
	require.False(t, report.IsPassed)
	require.Equal(t, Unchecked, report.Results[Durability].Verdict)
	require.Contains(t, report.String(), `no final read of key "b"`)

	options := newTestOptions()
	options.NotExercised = []Promise{Durability}
	report = b.check(options)
	require.True(t, report.IsPassed)
	require.Equal(t, NotExercised, report.Results[Durability].Verdict)

	readBack.HasMore = false
	require.Equal(t, Violated, b.check(options).Results[Durability].Verdict)
}

func TestEmptyHistoryFails(t *testing.T) {
	report := Check(&history.History{}, newTestOptions())
	require.False(t, report.IsPassed)
	for _, result := range report.Results {
		require.Equal(t, Unchecked, result.Verdict)
	}
}

func TestUnknownShardLeavesOrderUnchecked(t *testing.T) {
	b, _ := buildCompleteHistory()
	b.records[1].Shard = 0
	require.Equal(t, Unchecked, b.check(newTestOptions()).Results[TimestampOrder].Verdict)
}

func TestFewWritesWithUnknownShardKeepOrderChecked(t *testing.T) {
	b := newBuilder()
	b.put("a").Shard = 0
	for range 100 {
		b.put("a")
	}
	last := b.put("b")
	require.Equal(t, Passed, b.check(newTestOptions()).Results[TimestampOrder].Verdict)
	last.Timestamp = b.records[100].Timestamp - 1
	require.Equal(t, Violated, b.check(newTestOptions()).Results[TimestampOrder].Verdict)
}

func TestDefectFails(t *testing.T) {
	b, readBack := buildCompleteHistory()
	report := Check(&history.History{Records: b.records, Defects: []error{errors.New("file is truncated")}}, newTestOptions())
	require.False(t, report.IsPassed)
	require.Contains(t, report.String(), "file is truncated")

	readBack.Detail = nil
	require.Equal(t, 1, b.check(newTestOptions()).Defects.Count)
}

func TestSeparateHostsNeedAnUncertainty(t *testing.T) {
	b, _ := buildCompleteHistory()
	recorded := &history.History{Records: b.records, Headers: []history.Header{{Host: "a"}, {Host: "b"}}}
	options := newTestOptions()
	require.False(t, Check(recorded, options).IsPassed)
	options.ClockUncertainty = time.Millisecond
	require.True(t, Check(recorded, options).IsPassed)
}

func TestUncertaintyMakesCloseCallsConcurrent(t *testing.T) {
	b := newBuilder()
	first, second := b.put("a"), b.put("b")
	second.Timestamp = first.Timestamp - 1
	options := newTestOptions()
	options.ClockUncertainty = time.Duration(second.Invoked - first.Returned)
	require.Empty(t, listViolated(b.check(options)))
	options.ClockUncertainty--
	require.Equal(t, []Promise{TimestampOrder}, listViolated(b.check(options)))
}

func TestLinearizabilityFindsAStaleRead(t *testing.T) {
	b := newBuilder()
	first, second := b.put("a"), b.put("a")
	get := b.get("a", 0, second)
	options := newTestOptions()
	options.LinearizabilityTimeout = time.Minute
	require.Equal(t, Passed, b.check(options).Results[Linearizability].Verdict)
	setResult(get, first)
	require.Equal(t, Violated, b.check(options).Results[Linearizability].Verdict)
}

func TestLinearizabilityDecidesAfterManyUnknownWrites(t *testing.T) {
	b := newBuilder()
	first, second := b.put("a"), b.put("a")
	for range 200 {
		makeUnknown(b.put("a"))
	}
	makeUnknown(b.delete("a"))
	get := b.get("a", 0, second)
	b.get("a", 0, nil)
	last := b.put("a")
	lastGet := b.get("a", 0, last)
	options := newTestOptions()
	options.LinearizabilityTimeout = time.Minute
	require.Equal(t, Passed, b.check(options).Results[Linearizability].Verdict)
	setResult(get, first)
	require.Equal(t, Violated, b.check(options).Results[Linearizability].Verdict)
	setResult(get, second)
	setResult(lastGet, nil) // The one unknown delete cannot take effect twice.
	require.Equal(t, Violated, b.check(options).Results[Linearizability].Verdict)
}

func TestLinearizabilityDecidesOverlappingCallsInReverseOrder(t *testing.T) {
	b := newBuilder()
	var puts []*history.Record
	for index := range 60 {
		put := b.put("a")
		put.Returned, put.Timestamp = testOrigin.Add(time.Second), testOrigin.Add(time.Second).Timestamp()-hlc.Timestamp(index)
		puts = append(puts, put)
	}
	b.advance(time.Second)
	b.get("a", 0, puts[0])
	options := newTestOptions()
	options.LinearizabilityTimeout = time.Minute
	require.Equal(t, Passed, b.check(options).Results[Linearizability].Verdict)
}

func TestLinearizabilityTimeoutFails(t *testing.T) {
	b := newBuilder()
	b.get("b", 0, b.put("b")) // A key that passes, so that only the timeout can leave the promise unchecked.
	for range 60 {
		b.put("a").Returned = testOrigin.Add(time.Second)
	}
	b.advance(time.Second)
	b.get("a", 0, &history.Record{Timestamp: 1, Digest: 999}) // Refuting it takes every subset of the puts.
	options := newTestOptions()
	options.LinearizabilityTimeout = 10 * time.Millisecond
	report := b.check(options)
	require.Equal(t, Unchecked, report.Results[Linearizability].Verdict)
	require.Contains(t, fmt.Sprint(report.Results[Linearizability].Unchecked), "exceeded the timeout of 10ms")
}

// buildRandomHistory runs a correct store whose calls overlap, and hides some outcomes.
func buildRandomHistory(random *rand.Rand, operationCount, tenantCount, keyCount int, unknownFraction float64) *builder {
	b := &builder{now: testOrigin}
	keys := make([]string, keyCount)
	for i := range keys {
		keys[i] = fmt.Sprintf("%08d", i)
	}
	for range tenantCount {
		b.tenant++
		versions := map[string][]*history.Record{} // newest first
		findValue := func(key string) *history.Record {
			if list := versions[key]; len(list) > 0 && list[0].Kind == history.KindPut {
				return list[0]
			}
			return nil
		}
		for range operationCount / tenantCount {
			key := keys[random.IntN(keyCount)]
			var r *history.Record
			switch choice := random.IntN(40); {
			case choice < 7:
				r = b.put(key)
			case choice < 10:
				r = b.delete(key)
			case choice == 10:
				r = b.history(key, versions[key][:min(len(versions[key]), 3)]...)
				r.HasMore = len(versions[key]) > 3
			default:
				r = b.get(key, 0, findValue(key))
			}
			r.Invoked = r.Invoked.Add(-time.Duration(random.IntN(30)) * time.Millisecond)
			r.Returned = r.Returned.Add(time.Duration(random.IntN(30)) * time.Millisecond)
			if r.Kind.IsWrite() {
				if applied := applyRandomly(random, r, versions[key], unknownFraction); applied != nil {
					versions[key] = append([]*history.Record{applied}, versions[key][:min(len(versions[key]), 3)]...)
				}
			}
		}
	}
	return b
}

func applyRandomly(random *rand.Rand, r *history.Record, versions []*history.Record, unknownFraction float64) (applied *history.Record) {
	applied = r
	hasValue := len(versions) > 0 && versions[0].Kind == history.KindPut
	switch choice := random.IntN(4); {
	case choice == 0:
		if r.Condition = wire.Condition_CONDITION_ABSENT; hasValue {
			applied = nil
		}
	case choice == 1 && len(versions) > 0:
		r.Condition, r.Expected = wire.Condition_CONDITION_MATCH, versions[random.IntN(min(len(versions), 2))].Timestamp
		if !hasValue || r.Expected != versions[0].Timestamp {
			applied = nil
		}
	}
	switch isUnknown := random.Float64() < unknownFraction; {
	case isUnknown && applied != nil && random.IntN(2) == 0:
		return makeUnknown(r)
	case isUnknown:
		makeUnknown(r)
		return nil
	case applied == nil:
		fail(r, wire.Code_CODE_CONDITION_FAILED)
	}
	return applied
}

func TestCorrectRandomHistoriesPass(t *testing.T) {
	options := newTestOptions()
	options.LinearizabilityTimeout = time.Minute
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := buildRandomHistory(random, 100, 1, 2, 0.3)
		random.Shuffle(len(b.records), func(i, j int) { b.records[i], b.records[j] = b.records[j], b.records[i] })
		report := b.check(options)
		require.Empty(t, listViolated(report), "seed %d\n%s", seed, report)
	}
}

func BenchmarkCheck(b *testing.B) {
	const operationCount = 2_000_000
	recorded := buildRandomHistory(rand.New(rand.NewPCG(1, 0)), operationCount, 64, 3000, 0.001)
	for b.Loop() {
		require.Empty(b, listViolated(recorded.check(newTestOptions())))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*operationCount), "ns/record")
}
