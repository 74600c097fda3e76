package blackbox

import (
	"cmp"
	"slices"
	"strings"
)

// atomicBatch is one batch with all its attempts, in order.
type atomicBatch struct {
	attempts []*operation
	writes   []*write
}

func (m *model) collectBatches() {
	for _, o := range m.Operations {
		if o.Kind == kindAtomic {
			batch := cmp.Or(m.batches[o.BatchID], &atomicBatch{})
			m.batches[o.BatchID], batch.attempts = batch, append(batch.attempts, o)
		}
	}
	for _, k := range m.keys {
		for _, w := range k.writes {
			if batch := m.batches[w.attempts[0].BatchID]; batch != nil {
				batch.writes = append(batch.writes, w)
			}
		}
	}
}

// listAtomicWrites returns the writes that must take effect together with w, including w.
func (m *model) listAtomicWrites(w *write) []*write {
	if batch := m.batches[w.attempts[0].BatchID]; batch != nil {
		return batch.writes
	}
	return []*write{w}
}

func (m *model) observeVersion(source *operation, key string, at, version uint64) {
	k := m.keys[keyID{source.Tenant, key}]
	k.observations = append(k.observations, observation{source, at, item{Timestamp: version}})
}

func (m *model) observeHeldConditions(source *operation, parts []operation, at uint64) {
	for _, part := range parts {
		if part.hasCondition() {
			m.observeVersion(source, part.Key, at, part.IfMatch)
		}
	}
}

// observeBatch treats the conditions of an applied batch as reads just below its timestamp. A failed batch is a read,
// at the timestamp of its evaluation, of the failed item and of the conditions before it.
func (m *model) observeBatch(batch *atomicBatch) {
	for _, timestamp := range batch.writes[0].timestamps {
		source := *batch.attempts[0]
		source.End = never
		if o := batch.writes[0].acknowledged; o != nil && o.Timestamp == timestamp {
			source.End = o.End
		}
		m.observeHeldConditions(&source, source.Parts, timestamp-1)
	}
	for _, o := range batch.attempts {
		if o.Code != "condition_failed" {
			continue
		}
		failed := o.Parts[o.FailedIndex]
		m.verify(promiseAtomicCondition, failed.hasCondition() && failed.IfMatch != o.FailedVersion, "the condition at failed_index holds for current_version", o)
		if o.Timestamp == 0 {
			continue
		}
		m.observeHeldConditions(o, o.Parts[:o.FailedIndex], o.Timestamp)
		// current_version may be that of a put with an unknown outcome, which no read has returned.
		k := m.keys[keyID{o.Tenant, failed.Key}]
		if o.FailedVersion == 0 || k.hasVersion(o.FailedVersion) || len(k.listUnresolvedStarts(kindPut)) == 0 {
			m.observeVersion(o, failed.Key, o.Timestamp, o.FailedVersion)
		}
	}
}

func (m *model) checkBatchRepeats(batch *atomicBatch) {
	decided := slices.DeleteFunc(slices.Clone(batch.attempts), func(o *operation) bool {
		return !o.isDecided() || o.End >= batch.attempts[0].Start+m.Retention
	})
	for index := 1; index < len(decided); index++ {
		first, o := decided[0], decided[index]
		isEqual := o.Code == first.Code && o.Timestamp == first.Timestamp && o.FailedIndex == first.FailedIndex && o.FailedVersion == first.FailedVersion
		m.verify(promiseAtomicRepeat, isEqual, "a repeat of an atomic batch returned another result", first, o)
	}
}

func (o *operation) isGroupSplit() bool {
	return o.isEvent(eventSplit) && strings.Contains(o.ShardStart, groupDelimiter)
}

func (m *model) checkGroupSplit(o *operation) {
	m.verify(promiseKeyGroup, strings.HasSuffix(o.ShardStart, groupDelimiter), "a shard starts inside a key group", o)
}
