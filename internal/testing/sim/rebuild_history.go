package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// rebuildMonitor excuses what a rebuild has announced, as far as the run permits that (S8). The checker judges everything else.
type rebuildMonitor struct {
	mayRefuseReads, mayLoseWrites bool
	spans                         []rebuiltSpan
}

// rebuiltSpan has every write up to completeUntil, and those outside transactions up to appliedUntil. It is readable from floor on.
type rebuiltSpan struct {
	keyspace.Span
	completeUntil, appliedUntil, floor hlc.Timestamp
	replacedAt                         history.Time
}

func (c *Cluster) observeRebuildStep(request *wire.Request) {
	step := &wire.RebuildStep{}
	if err := step.UnmarshalVT(request.Value); err != nil {
		c.Errorf("decode a step of a rebuild: %v", err)
	}
	if step.CommitLog {
		c.counts["log tail committed"]++
	}
	for _, shard := range step.Replacement.GetShards() {
		c.counts["shard rebuilt"]++
		c.monitor.rebuilds.spans = append(c.monitor.rebuilds.spans, rebuiltSpan{
			Span: shard.Shard.Span(), completeUntil: hlc.Timestamp(shard.Survivor.GetCompleteUntil()), appliedUntil: hlc.Timestamp(shard.Survivor.GetAppliedTimestamp()),
			floor: hlc.Timestamp(step.Replacement.Floor), replacedAt: c.Now(),
		})
	}
}

// excusePermittedLosses modifies records. A write that may be lost gets an unknown outcome, and a read that could see it is left out.
func (m *rebuildMonitor) excusePermittedLosses(records []*history.Record) []*history.Record {
	for _, span := range m.spans {
		if m.mayLoseWrites {
			records = span.separateTransactions(records)
		}
		if m.mayRefuseReads {
			records = span.removeRefusedTransactions(records)
		}
		records = slices.DeleteFunc(records, func(r *history.Record) bool {
			isAtRisk := m.mayLoseWrites && span.completeUntil < r.Timestamp && r.Timestamp < span.floor
			switch {
			case !span.overlapsRecord(r):
			case r.Kind.IsWrite():
				// The survivor's log may hold a write that a later leader refused.
				if (isAtRisk && r.Timestamp > span.appliedUntil) || (m.mayLoseWrites && r.Timestamp == 0 && r.Invoked < span.replacedAt) {
					r.Code, r.Timestamp = wire.Code_CODE_OUTCOME_UNKNOWN, 0
				}
			case r.Kind == history.KindWatermark:
				return m.mayRefuseReads && r.Timestamp == span.floor
			case r.Code == wire.Code_CODE_BELOW_WATERMARK:
				return m.mayRefuseReads && r.Returned > span.replacedAt && getOldestTimestamp(r) < span.floor
			default:
				// A history ends at the floor.
				if m.mayRefuseReads && r.Kind == history.KindHistory && r.IsServed() && r.Timestamp >= span.floor {
					r.HasMore = r.HasMore || len(r.Items) > 0
					return len(r.Items) == 0
				}
				return isAtRisk && (r.Kind.IsRead() || r.Kind == history.KindWatch)
			}
			return false
		})
	}
	return records
}

// removeRefusedTransactions leaves out each transaction that was refused because it had read the span below its floor, with its writes.
func (s rebuiltSpan) removeRefusedTransactions(records []*history.Record) []*history.Record {
	isRefused := map[uint64]bool{}
	for _, r := range records {
		if r.Kind == history.KindTransaction && r.Code == wire.Code_CODE_BELOW_WATERMARK && r.Returned > s.replacedAt && r.At < s.floor && s.overlapsReads(r) {
			isRefused[r.BatchID] = true
		}
	}
	return slices.DeleteFunc(records, func(r *history.Record) bool { return isRefused[r.BatchID] && r.Code == wire.Code_CODE_BELOW_WATERMARK })
}

// separateTransactions replaces each transaction that may have lost a lock or its decision by one for each key group or key,
// with an unknown outcome and without reads.
func (s rebuiltSpan) separateTransactions(records []*history.Record) []*history.Record {
	hasWriteInSpan, isAtRisk := map[uint64]bool{}, map[uint64]bool{}
	for _, r := range records {
		if r.Kind.IsWrite() && s.overlapsRecord(r) {
			hasWriteInSpan[r.BatchID] = true
		}
	}
	for _, r := range records {
		if r.Kind == history.KindTransaction && (hasWriteInSpan[r.BatchID] || s.overlapsReads(r)) && r.Invoked < s.replacedAt && (r.Timestamp == 0 || r.Timestamp > s.completeUntil) {
			isAtRisk[r.BatchID] = true
		}
	}
	var calls []*history.Record
	records = slices.DeleteFunc(records, func(r *history.Record) bool {
		if isAtRisk[r.BatchID] && r.Kind.IsWrite() {
			r.Code, r.Timestamp = wire.Code_CODE_OUTCOME_UNKNOWN, 0
			r.BatchID = xxhash.Sum64String(fmt.Sprint(r.BatchID, " ", cmp.Or(string(r.Tenant.FindGroup([]byte(r.Key))), r.Key)))
			calls = append(calls, &history.Record{Kind: history.KindTransaction, Tenant: r.Tenant, BatchID: r.BatchID, Invoked: r.Invoked, Detail: &history.Detail{}})
		}
		return isAtRisk[r.BatchID]
	})
	return append(records, calls...)
}

func (s rebuiltSpan) overlapsReads(transaction *history.Record) bool {
	return slices.ContainsFunc(transaction.ReadRanges, func(keys history.Range) bool {
		read := keyspace.Span{Start: keyspace.MakeKey(transaction.Tenant, []byte(keys.Start)), End: keyspace.TenantSpan(transaction.Tenant).End}
		if keys.End != "" {
			read.End = keyspace.MakeKey(transaction.Tenant, []byte(keys.End))
		}
		return s.Overlaps(read)
	})
}

func (s rebuiltSpan) overlapsRecord(r *history.Record) bool {
	if r.Kind.IsWrite() || r.Kind == history.KindGet || r.Kind == history.KindHistory {
		return s.Contains(r.Tenant, []byte(r.Key))
	}
	return s.Overlaps(keyspace.TenantSpan(r.Tenant))
}

func getOldestTimestamp(r *history.Record) hlc.Timestamp {
	if (r.Kind == history.KindScan || r.Kind == history.KindWatch) && r.Since != 0 {
		return r.Since
	}
	return r.At
}
