package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

func TestScheduleForgetsNoExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var schedule expirySchedule
		var now, version hlc.Timestamp
		// stored has the expiry of each key that has not been deleted.
		var stored [16]mvcc.Expiry
		makeKey := func(index int) keyspace.Key { return keyspace.MakeKey(1, []byte{byte(index)}) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				index := rapid.IntRange(0, len(stored)-1).Draw(t, "index")
				version++
				stored[index] = mvcc.Expiry{Key: makeKey(index), Version: version, ExpiresAt: now + hlc.Timestamp(rapid.IntRange(1, 8).Draw(t, "ttl"))}
				schedule.add(stored[index])
			},
			"scan": func(*rapid.T) {
				if schedule.unscanned == nil {
					schedule.startScan(keyspace.Span{Start: makeKey(0)}, now+6)
					return
				}
				start := int(schedule.unscanned.Start.UserKey()[0])
				end, resumeKey := min(start+8, len(stored)), makeKey(start+8)
				if end == len(stored) {
					resumeKey = nil
				}
				schedule.addPage(slices.DeleteFunc(slices.Clone(stored[start:end]), func(expiry mvcc.Expiry) bool { return expiry.ExpiresAt <= schedule.completeUntil }), resumeKey)
			},
			"truncate": func(t *rapid.T) {
				targetBytes := rapid.IntRange(0, 3).Draw(t, "count") * 80
				schedule.truncate(targetBytes, now)
				require.True(t, schedule.byteCount <= targetBytes || schedule.expiries[len(schedule.expiries)-1].ExpiresAt <= now)
			},
			"delete": func(t *rapid.T) {
				now += hlc.Timestamp(rapid.IntRange(0, 2).Draw(t, "elapsed"))
				for _, expiry := range schedule.takeDue(now, 100) {
					require.LessOrEqual(t, expiry.ExpiresAt, now)
					if current := &stored[expiry.Key.UserKey()[0]]; current.Version == expiry.Version {
						*current = mvcc.Expiry{}
					}
				}
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(schedule.expiries)*measureExpiry(mvcc.Expiry{Key: makeKey(0)}), schedule.byteCount)
				for _, expiry := range stored {
					isScanned := schedule.unscanned == nil || slices.Compare(expiry.Key, schedule.unscanned.Start) < 0
					if expiry.Version != 0 && (expiry.ExpiresAt <= schedule.completeUntil || (isScanned && expiry.ExpiresAt <= schedule.horizon)) {
						require.Contains(t, schedule.expiries, expiry)
					}
				}
			},
		})
	})
}

func TestExpiryBudgetSpreadsAMillionDeletes(t *testing.T) {
	const batchLength, now = 500, time.Hour
	var budget expiryBudget
	require.LessOrEqual(t, budget.reserveDeletes(batchLength, now), now)
	for range 1_000_000/batchLength - 1 {
		budget.reserveDeletes(batchLength, now)
	}
	require.Equal(t, now-expiryInterval+1_000_000*time.Second/maxExpiryRate, budget.reserveDeletes(1, now))
}
