package shard

// No split divides a key group, so only a limit on groups bounds a shard (A3). An exact limit would need
// the previous value's size in every put. The leader instead measures the groups of a sample of the bytes
// that it writes, on another task. A group can exceed the limit by what is written until then.

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// One byte in 2^groupSampleBits, under 1% of keyspace.MaxGroupBytes, causes a measurement of its group.
const groupSampleBits = 18

// groupLimiter identifies a group by its start key.
type groupLimiter struct {
	// oversized maps each group that its last measurement found above the limit to true.
	oversized map[string]bool
	queue     []queuedGroup
	// running is nil unless a measurement has started whose result is not in oversized.
	running *groupMeasurement
}

// queuedGroup needs a measurement that starts after proposal number sequence is applied.
type queuedGroup struct {
	start    keyspace.Key
	sequence uint64
}

type groupMeasurement struct {
	groups []queuedGroup
	// isOversized has an element for each of groups, unless the engine failed. It belongs to the read task until isDone.
	isOversized []bool
	isDone      atomic.Bool
}

func (g *groupLimiter) hasWork() bool { return len(g.queue) > 0 || g.running != nil }

func (g *groupLimiter) enqueue(start keyspace.Key, sequence uint64) {
	g.queue = slices.DeleteFunc(g.queue, func(queued queuedGroup) bool { return bytes.Equal(queued.start, start) })
	g.queue = append(g.queue, queuedGroup{start: start, sequence: sequence})
}

// restrictTo removes the groups outside span, whose deletes this leader no longer sees.
func (g *groupLimiter) restrictTo(span keyspace.Span) {
	isOutside := func(start keyspace.Key) bool { return !span.Contains(start.Tenant(), start.UserKey()) }
	if g.running != nil {
		g.queue, g.running = append(g.queue, g.running.groups...), nil
	}
	g.queue = slices.DeleteFunc(g.queue, func(queued queuedGroup) bool { return isOutside(queued.start) })
	maps.DeleteFunc(g.oversized, func(start string, _ bool) bool { return isOutside(keyspace.Key(start)) })
}

// measurePuts returns the most that a write adds to the size of a key group. It is 0 only without a put.
func measurePuts(request *wire.Request) (byteCount int) {
	if request.Operation == wire.Operation_OPERATION_PUT {
		return keyspace.GroupKeyOverheadBytes + len(request.Key) + len(request.Value)
	}
	for _, step := range request.Steps {
		byteCount += measureStep(step)
	}
	return byteCount
}

func measureStep(step *wire.TransactionStep) int {
	if step.Operation != wire.Operation_OPERATION_PUT {
		return 0
	}
	return keyspace.GroupKeyOverheadBytes + len(step.Key) + len(step.Value)
}

// isSampled has a probability in proportion to byteCount. Fibonacci hashing makes the timestamp uniform.
func isSampled(timestamp hlc.Timestamp, byteCount int) bool {
	return uint64(timestamp)*0x9e3779b97f4a7c15>>(64-groupSampleBits) < uint64(byteCount)
}

// admitToGroup refuses a write that puts a key in an oversized group, and then returns false.
func (l *leadership) admitToGroup(call *Call, timestamp hlc.Timestamp) bool {
	refusal := l.checkGroup(call, call.Request.Key, measurePuts(call.Request), timestamp)
	if refusal != nil {
		call.Finish(refusal)
	}
	return refusal == nil
}

// checkGroup returns a refusal if call puts putBytes at key in an oversized group. timestamp decides whether the group is sampled.
func (l *leadership) checkGroup(call *Call, key []byte, putBytes int, timestamp hlc.Timestamp) *wire.Response {
	needsMeasurement := isSampled(timestamp, putBytes)
	if !needsMeasurement && len(l.groups.oversized) == 0 {
		return nil
	}
	prefix := call.tenant().FindGroup(key)
	if prefix == nil {
		return nil
	}
	start := keyspace.MakeKey(call.tenant(), prefix)
	isOversized := l.groups.oversized[string(start)]
	// safeguard: A3-group-limit
	if isOversized && putBytes > 0 && !call.Request.IgnoresGroupLimit {
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"key group %.128q is above its limit of %d bytes, and refuses puts until some of its keys are deleted", prefix, keyspace.MaxGroupBytes)
	}
	// safeguard: A3-measurement-after-delete
	if needsMeasurement || isOversized {
		l.groups.enqueue(start, l.lastSequence+1)
	}
	return nil
}

// measureGroups takes the result of a finished measurement, and starts the next.
func (r *Replica) measureGroups() {
	l, g := r.leader, &r.leader.groups
	if g.running != nil && g.running.isDone.Load() {
		g.finishMeasurement(l.lastSequence)
	}
	if g.running != nil || len(g.queue) == 0 {
		return
	}
	measurement := &groupMeasurement{groups: slices.Clone(g.queue)}
	g.running = measurement
	g.queue = slices.DeleteFunc(g.queue, func(queued queuedGroup) bool { return queued.sequence <= l.appliedSequence })
	read := r.newRead(&Call{
		Request: &wire.Request{Operation: wire.Operation_OPERATION_SCAN},
		Respond: func(*Call, *wire.Response) { measurement.isDone.Store(true) },
	}, hlc.Max)
	read.measurement = measurement
	r.host.StartRead(read)
}

func (g *groupLimiter) finishMeasurement(lastSequence uint64) {
	if g.oversized == nil {
		g.oversized = map[string]bool{}
	}
	for index, isOversized := range g.running.isOversized {
		switch start := g.running.groups[index].start; {
		case !isOversized:
			delete(g.oversized, string(start))
		case !g.oversized[string(start)]:
			g.oversized[string(start)] = true
			g.enqueue(start, lastSequence) // Deletes since the measurement's start have not queued the group.
		}
	}
	g.running = nil
}

func (m *groupMeasurement) measureSizes(reader *mvcc.Reader) error {
	for _, group := range m.groups {
		isOversized, err := isGroupOversized(reader, group.start)
		if err != nil {
			return err
		}
		m.isOversized = append(m.isOversized, isOversized)
	}
	return nil
}

func isGroupOversized(reader *mvcc.Reader, start keyspace.Key) (bool, error) {
	span := keyspace.GroupSpan(start)
	for byteCount := uint64(0); ; {
		usage, resumeKey, err := reader.MeasurePage(span, hlc.Max)
		byteCount += keyspace.GroupKeyOverheadBytes*usage.KeyCount + usage.KeyBytes + usage.ValueBytes
		if isOversized := byteCount > keyspace.MaxGroupBytes; isOversized || resumeKey == nil || err != nil {
			return isOversized, err
		}
		span.Start = keyspace.MakeKey(start.Tenant(), resumeKey)
	}
}
