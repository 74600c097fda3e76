package shard

// No split divides a key group, so only a limit on groups bounds a shard (A3). The leader must know a group's size
// before it proposes a put, and no size is stored. It scans a small group in each put. It scans a larger one once, in
// bounded pages between its other work, and then updates the size with each write. The group's writes wait during that scan.

import (
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// groupPageSteps bounds the versions in one page of a group's scan.
	groupPageSteps = 32
	// groupPagesPerCycle bounds how long a replica's scans delay the other shards of its worker.
	groupPagesPerCycle = 32
	// maxGroupTableBytes bounds the memory of groupLimiter.sizes, whose entries take groupEntryBytes and their keys.
	maxGroupTableBytes = 8 << 20
	groupEntryBytes    = 64
)

// groupLimiter identifies a group by its start key. No group is in both sizes and measurements.
type groupLimiter struct {
	// sizes holds exact sizes, which include the pending writes.
	sizes map[string]int
	// tableBytes is at least the memory of sizes.
	tableBytes int
	// measurements get their pages in turn.
	measurements []*groupMeasurement
}

type groupMeasurement struct {
	start string
	// sequence is the last proposal that may write to the group. The scan starts once the engine holds it.
	sequence uint64
	// byteCount is the size of the group's keys before remaining.
	byteCount int
	remaining keyspace.Span
	// waiting holds the group's writes, in arrival order.
	waiting []*Call
}

func (g *groupLimiter) insertSize(start string, byteCount int) {
	if g.sizes == nil || g.tableBytes >= maxGroupTableBytes {
		g.sizes, g.tableBytes = map[string]int{}, 0
	}
	g.sizes[start] = byteCount
	g.tableBytes += groupEntryBytes + len(start)
}

// restrictGroups removes the groups outside span, whose writes this leader no longer sees.
func (l *leadership) restrictGroups(span keyspace.Span) {
	isOutside := func(start string) bool {
		key := keyspace.Key(start)
		return !span.Contains(key.Tenant(), key.UserKey())
	}
	maps.DeleteFunc(l.groups.sizes, func(start string, _ int) bool { return isOutside(start) })
	l.groups.measurements = slices.DeleteFunc(l.groups.measurements, func(m *groupMeasurement) bool {
		if !isOutside(m.start) {
			return false
		}
		l.writes = append(m.waiting, l.writes...)
		return true
	})
}

// measurePuts returns the most that a write adds to the size of a key group. It is 0 only without a put.
func measurePuts(request *wire.Request) (byteCount int) {
	if request.Operation == wire.Operation_OPERATION_PUT {
		return measureItem(request.Key, len(request.Value))
	}
	for _, step := range request.Steps {
		if step.Operation == wire.Operation_OPERATION_PUT {
			byteCount += measureItem(step.Key, len(step.Value))
		}
	}
	return byteCount
}

func measureItem(key []byte, valueBytes int) int {
	return keyspace.GroupKeyOverheadBytes + len(key) + valueBytes
}

// measureReplacedItems returns the size of the current items, pending or applied, that call overwrites or deletes.
func (e *evaluator) measureReplacedItems(call *Call) (byteCount int, err error) {
	if call.Request.Operation != wire.Operation_OPERATION_ATOMIC_BATCH {
		return e.measureCurrentItem(call.tenant(), call.Request.Key)
	}
	for _, step := range call.Request.Steps {
		if step.Operation != wire.Operation_OPERATION_GET {
			itemBytes, err := e.measureCurrentItem(call.tenant(), step.Key)
			if err != nil {
				return 0, err
			}
			byteCount += itemBytes
		}
	}
	return byteCount, nil
}

func (e *evaluator) measureCurrentItem(tenant keyspace.TenantID, key []byte) (int, error) {
	for write := range e.pending.visitWrites(tenant, key) {
		switch version := makeVersion(&write.mutation); {
		case !write.mutation.StoresVersion():
		case version.Deleted:
			return 0, nil
		default:
			return measureItem(key, len(version.Value)), nil
		}
	}
	version, omittedBytes, isFound, err := e.host.Reader().GetBounded(tenant, key, hlc.Max, 1)
	if !isFound {
		return 0, err
	}
	return measureItem(key, len(version.Value)+omittedBytes), nil
}

// measurePendingWrites returns the most that the proposals in flight and next add to any group.
func (p *pipeline) measurePendingWrites(next *proposal) int {
	byteCount, writeCount := next.byteCount, len(next.writes)
	for _, pending := range p.proposals {
		byteCount, writeCount = byteCount+pending.byteCount, writeCount+len(pending.writes)
	}
	return byteCount + writeCount*keyspace.GroupKeyOverheadBytes
}

// evaluateGroupWrite is evaluateConditions for a tenant with a key group rule. It may instead refuse call, or hold it for a measurement.
func (r *Replica) evaluateGroupWrite(call *Call, p *proposal, timestamp hlc.Timestamp) error {
	g, prefix := &r.leader.groups, call.tenant().FindGroup(call.Request.Key)
	if prefix == nil {
		return r.evaluateConditions(call, p, timestamp)
	}
	start := keyspace.MakeKey(call.tenant(), prefix)
	byteCount, isKnown := g.sizes[string(start)]
	if !isKnown {
		if isAdmitted, err := r.admitToUnmeasuredGroup(call, p, start); !isAdmitted {
			return err
		}
		return r.evaluateConditions(call, p, timestamp)
	}
	replacedBytes, err := r.leader.evaluator.measureReplacedItems(call)
	if err != nil {
		return err
	}
	byteCount += measurePuts(call.Request) - replacedBytes
	if byteCount > keyspace.MaxGroupBytes && isLimitedByGroup(call.Request) {
		call.Finish(wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"key group %.128q would have %d bytes, above its limit of %d; delete some of its keys first", prefix, byteCount, keyspace.MaxGroupBytes))
		return nil
	}
	if err = r.evaluateConditions(call, p, timestamp); err == nil && p.results[len(p.results)-1].response.Code == wire.Code_CODE_OK {
		g.sizes[string(start)] = byteCount
	}
	return err
}

func isLimitedByGroup(request *wire.Request) bool {
	return !request.IgnoresGroupLimit && measurePuts(request) > 0
}

// admitToUnmeasuredGroup returns true if call needs no exact size of the group at start. Otherwise call waits for a measurement.
func (r *Replica) admitToUnmeasuredGroup(call *Call, p *proposal, start keyspace.Key) (bool, error) {
	l := r.leader
	for _, m := range l.groups.measurements {
		if m.start == string(start) {
			m.waiting = append(m.waiting, call)
			return false, nil
		}
	}
	if !isLimitedByGroup(call.Request) {
		return true, nil
	}
	span := keyspace.GroupSpan(start)
	firstPage := groupMeasurement{byteCount: l.measurePendingWrites(p) + measurePuts(call.Request), remaining: span}
	if isComplete, err := firstPage.addPage(r.host.Reader()); err != nil || (isComplete && firstPage.byteCount <= keyspace.MaxGroupBytes) {
		return err == nil, err
	}
	m := &groupMeasurement{start: string(start), sequence: l.lastSequence, remaining: span, waiting: []*Call{call}}
	if len(p.writes) > 0 {
		m.sequence++
	}
	l.groups.measurements = append(l.groups.measurements, m)
	return false, nil
}

// findReadyMeasurement returns the index of the first measurement whose group has no pending write, or -1.
func (l *leadership) findReadyMeasurement() int {
	return slices.IndexFunc(l.groups.measurements, func(m *groupMeasurement) bool { return m.sequence+uint64(len(l.proposals)) <= l.lastSequence })
}

// measureGroups scans this cycle's pages, and queues the writes of each group whose scan is complete.
func (r *Replica) measureGroups() {
	l, g := r.leader, &r.leader.groups
	for range groupPagesPerCycle {
		index := l.findReadyMeasurement()
		if index < 0 {
			return
		}
		m := g.measurements[index]
		isComplete, err := m.addPage(r.host.Reader())
		if err != nil {
			r.host.Fail(err)
			return
		}
		g.measurements = slices.Delete(g.measurements, index, index+1)
		if isComplete {
			g.insertSize(m.start, m.byteCount)
			l.writes = append(m.waiting, l.writes...)
		} else {
			g.measurements = append(g.measurements, m)
		}
	}
}

func (m *groupMeasurement) addPage(reader *mvcc.Reader) (isComplete bool, err error) {
	usage, resumeKey, err := reader.MeasureNewest(m.remaining, groupPageSteps)
	m.byteCount += int(keyspace.GroupKeyOverheadBytes*usage.KeyCount + usage.KeyBytes + usage.ValueBytes)
	if resumeKey != nil {
		m.remaining.Start = keyspace.MakeKey(m.remaining.Start.Tenant(), resumeKey)
	}
	return resumeKey == nil, err
}
