package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestLockTableFindsExactlyTheConflicts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func() []byte { return []byte(rapid.StringMatching(`[a-c]{1,3}`).Draw(t, "key")) }
		drawRecord := func() *wire.TransactionRecord {
			record := &wire.TransactionRecord{TenantId: rapid.Uint64Range(1, 2).Draw(t, "tenant")}
			if rapid.Bool().Draw(t, "hasWrite") {
				record.Writes = []*wire.LockedWrite{{Key: drawKey()}}
			}
			for range rapid.IntRange(0, 2).Draw(t, "rangeCount") {
				keys := &wire.KeyRange{Start: drawKey(), End: drawKey()}
				if slices.Compare(keys.Start, keys.End) >= 0 {
					keys.End = nil
				}
				record.Ranges = append(record.Ranges, keys)
			}
			return record
		}
		readsWrite := func(reader, writer *wire.TransactionRecord) bool {
			return len(writer.Writes) > 0 && (slices.ContainsFunc(reader.Ranges, func(keys *wire.KeyRange) bool { return keys.Contains(writer.Writes[0].Key) }) ||
				(len(reader.Writes) > 0 && slices.Equal(reader.Writes[0].Key, writer.Writes[0].Key)))
		}
		var table lockTable
		for timestamp := range uint64(60) {
			claim := &lock{TransactionRecord: drawRecord()}
			conflicts := func(held *lock) bool {
				return held.TenantId == claim.TenantId && (readsWrite(held.TransactionRecord, claim.TransactionRecord) || readsWrite(claim.TransactionRecord, held.TransactionRecord))
			}
			blocker := table.findBlocker(claim)
			require.Equal(t, slices.ContainsFunc(table.held, conflicts), blocker != nil)
			require.True(t, blocker == nil || conflicts(blocker))
			claim.Timestamp = timestamp
			table.addRecord(claim.TransactionRecord, 0)
			table.removeRecord(rapid.Uint64Range(0, timestamp).Draw(t, "removed"))
		}
	})
}

// A comparison of all pairs takes several minutes, and the index a fraction of a second.
func TestRangeLocksAreNotComparedInPairs(t *testing.T) {
	var table lockTable
	for index, startedAt := 0, time.Now(); index < 30_000; index++ {
		record := &wire.TransactionRecord{TenantId: 1, Writes: []*wire.LockedWrite{{Key: fmt.Append(nil, index, "/written")}}}
		for part := range wire.MaxTransactionRanges {
			record.Ranges = append(record.Ranges, &wire.KeyRange{Start: fmt.Append(nil, index, "/", part, "a"), End: fmt.Append(nil, index, "/", part, "b")})
		}
		require.Nil(t, table.findBlocker(&lock{TransactionRecord: record}))
		table.addRecord(record, 0)
		require.Less(t, time.Since(startedAt), time.Minute, "after %d locks", index)
	}
}
