package clients

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) checkCounters(t *testing.T) {
	tenant, _ := f.startTenant(t)
	first := decodeValue[commit](tenant.tryCall("transact", []fields{{"key": "a", "add": int64(math.MaxInt64)}, {"key": "x", "add": int64(math.MinInt64)}}))
	require.Equal(t, []string{"9223372036854775807", "-9223372036854775808"}, first.Counters)
	refusal := tenant.tryCall("transact", []fields{{"key": "b", "value": []byte{}}, {"key": "a", "add": int64(-1), "floor": int64(math.MaxInt64)}}).requireError("condition_failed")
	require.Equal(t, new(1), refusal.FailedIndex)

	second := decodeValue[commit](tenant.tryCall("run_transaction", callback(func(transaction remote) any {
		transaction.requireCall("add", "x", int64(1))
		transaction.requireCall("add", "a", int64(-1), fields{"floor": int64(0), "ttl": time.Hour})
		transaction.tryCall("get", "a").requireError("invalid_argument")
		transaction.tryCall("put", "a", []byte("0")).requireError("invalid_argument")
		return "returned"
	})))
	require.Equal(t, commit{Timestamp: tenant.getItem("a").Version, Counters: []string{"-9223372036854775807", "9223372036854775806"}, Value: "returned"}, second)
	require.NotZero(t, tenant.getItem("a").ExpiresAt)

	items := []fields{{"key": "b", "value": []byte{}}}
	tenant.tryCall("transact", items, fields{"read_timestamp": first.Timestamp, "read_keys": []string{"a"}}).requireError("conflict")
	tenant.tryCall("transact", items, fields{"read_timestamp": first.Timestamp, "read_ranges": []fields{{"start": "w"}}}).requireError("conflict")
	tenant.requireCall("transact", items, fields{"read_timestamp": first.Timestamp, "read_ranges": []fields{{"start": "c", "end": "w"}}})
}

// countAttempts runs a transaction that calls read, and in whose first attempt another write changes changedKey.
func countAttempts(tenant remote, changedKey any, read func(transaction remote)) (attemptCount int) {
	tenant.driver.t.Helper()
	// A transaction's first read chooses its timestamp in one shard. This write puts it above the earlier writes of the other.
	tenant.requireCall("transact", []fields{{"key": "0", "delete": true}, {"key": "~", "delete": true}})
	tenant.requireCall("run_transaction", callback(func(transaction remote) any {
		read(transaction)
		if attemptCount++; attemptCount == 1 {
			tenant.requireWrite("put", changedKey, []byte("changed"))
		}
		transaction.requireCall("put", "0", []byte("written"))
		return nil
	}))
	return attemptCount
}

func (f *fixture) checkTransactionConflicts(t *testing.T) {
	tenant, _ := f.startTenant(t)
	putKeys(tenant, "a", "x")
	var seenValues []string
	require.Equal(t, 2, countAttempts(tenant, "x", func(transaction remote) {
		seenValues = append(seenValues, formatItems(decodeValue[[]item](transaction.tryCall("multi_get", []string{"a", "x"})))...)
	}))
	require.Equal(t, []string{"a=a", "x=x", "a=a", "x=changed"}, seenValues)
	require.Equal(t, 2, countAttempts(tenant, "absent", func(transaction remote) { transaction.getItem("absent") }))
	require.Equal(t, 1, countAttempts(tenant, "b", func(transaction remote) { transaction.getItem("a") }))

	var ended remote
	tenant.requireCall("run_transaction", callback(func(transaction remote) any {
		if ended.driver == nil {
			transaction.getItem("a")
			tenant.requireWrite("put", "y", []byte("later"))
			require.Nil(t, transaction.getItem("y"), "all reads have one timestamp")
		}
		ended = transaction
		transaction.requireCall("put", "c", []byte("own"))
		transaction.requireCall("delete", "a")
		require.Equal(t, []*item{{Key: []byte("c"), Value: []byte("own")}, nil}, decodeValue[[]*item](transaction.tryCall("multi_get", []string{"c", "a"})))
		require.Nil(t, tenant.getItem("c"))
		return nil
	}))
	require.Equal(t, []string{"c=own"}, tenant.scanItems(fields{"prefix": "c"}))
	require.Nil(t, tenant.getItem("a"))
	ended.tryCall("put", "d", []byte("lost")).requireError("invalid_argument")
}

func (f *fixture) checkTransactionExpiry(t *testing.T) {
	tenant, _ := f.startTenant(t)
	writtenAt := tenant.requireWrite("put", "a", []byte("1"))
	for _, firstRead := range []string{"get", "scan"} {
		tenant.requireCall("run_transaction", callback(func(transaction remote) any {
			transaction.requireCall("put", "a", []byte("2"), fields{"ttl": time.Hour})
			transaction.requireCall("put", "b", []byte("2"), fields{"expires_at": writtenAt.Add(time.Minute)})
			if firstRead == "get" {
				transaction.getItem("a")
			}
			items := decodeValue[[]*item](transaction.tryCall("scan", fields{"end": "c"}))
			require.Equal(t, []*item{transaction.getItem("a"), transaction.getItem("b")}, items)
			require.WithinRange(t, items[0].ExpiresAt.Time(), writtenAt.Add(time.Hour).Time(), time.Now().Add(time.Hour+time.Minute))
			require.Equal(t, writtenAt.Add(time.Minute), items[1].ExpiresAt)
			return nil
		}))
	}
}

func (f *fixture) checkTransactionScans(t *testing.T) {
	tenant, _ := f.startTenant(t)
	putKeys(tenant, "b", "d", "f", "x")
	tenant.tryCall("run_transaction", callback(func(transaction remote) any {
		for _, key := range []string{"a", "d", "e", "y", "z"} {
			transaction.requireCall("put", key, []byte("own"))
		}
		transaction.requireCall("delete", "f")
		require.Equal(t, []string{"a=own", "b=b", "d=own", "e=own", "x=x", "y=own"}, transaction.scanItems(fields{"end": "z", "page_size": 1}))
		require.Equal(t, []string{"x=x", "e=own", "d=own", "b=b"}, transaction.scanItems(fields{"start": "b", "end": "y", "reverse": true}))
		require.Empty(t, transaction.scanItems(fields{"prefix": "d", "start": "e"}))
		return errors.New("abandoned")
	})).requireError("RuntimeError")

	scanAll := func(options fields) func(remote) {
		return func(transaction remote) { transaction.scanItems(options) }
	}
	scanFirst := func(options fields) func(remote) {
		return func(transaction remote) { transaction.openObject("scan", options).requireCall("next") }
	}
	scanOverlappingRanges := func(transaction remote) {
		for index := range 17 {
			transaction.scanItems(fields{"start": fmt.Sprintf("n%02d", index), "end": fmt.Sprintf("n%02d", index+1)})
		}
		transaction.scanItems(fields{"prefix": "n03"})
	}
	for index, testCase := range []struct {
		read                 func(remote)
		changedKey           any
		expectedAttemptCount int
	}{
		{scanFirst(fields{"start": "a"}), "b", 2},
		{scanFirst(fields{"start": "a"}), "b\x00", 1},
		{scanFirst(fields{"end": "y", "reverse": true}), "x", 2},
		{scanFirst(fields{"end": "y", "reverse": true}), "w", 1},
		{scanAll(fields{"prefix": []byte("g\xff")}), []byte("g\xff\xff"), 2},
		{scanAll(fields{"prefix": []byte("g\xff")}), "h", 1},
		{scanAll(fields{"prefix": []byte("\xff")}), []byte("\xff\xff"), 2},
		{scanOverlappingRanges, "n16", 2},
	} {
		require.Equal(t, testCase.expectedAttemptCount, countAttempts(tenant, testCase.changedKey, testCase.read), "case %d", index)
	}
}

// checkTransactionFailures requires that a failure is reported only if no outdated read has caused it.
func (f *fixture) checkTransactionFailures(t *testing.T) {
	tenant, _ := f.startTenant(t)
	for expectedCode, fail := range map[string]func(transaction remote) any{
		"RuntimeError": func(remote) any { return errors.New("failed") },
		"condition_failed": func(transaction remote) any {
			transaction.requireCall("add", "x", int64(-1), fields{"floor": int64(0)})
			return nil
		},
	} {
		attemptCount := 0
		tenant.tryCall("run_transaction", callback(func(transaction remote) any {
			transaction.getItem("a")
			if attemptCount++; attemptCount == 1 {
				tenant.requireWrite("put", "a", []byte("changed"))
			}
			transaction.requireCall("put", "b", []byte("discarded"))
			return fail(transaction)
		})).requireError(expectedCode)
		require.Equal(t, 2, attemptCount)
		require.Equal(t, []string{"a=changed"}, tenant.scanItems(nil))
	}
}
