package shard

// No split divides a key group, so only a limit on groups bounds a shard (A3). An exact size needs the previous value's size in every
// write, so the leader keeps it only for large groups. It finds those by measuring the groups of a sample of the bytes that it writes,
// on another task. Their sizes are part of the shard's state, so a new leader needs no measurement.
//
// Any other group was below largeGroupBytes at its last measurement. It grows by at most maxUnmeasuredBytes from its next sample
// until that is measured, and the rest of the limit passes without a sample with a probability of e^-32.

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// One byte in 2^groupSampleBits causes a measurement of its group.
	groupSampleBits                     = 18
	largeGroupBytes, maxUnmeasuredBytes = keyspace.MaxGroupBytes / 2, keyspace.MaxGroupBytes / 4
	// refusalMeasurementInterval limits the measurements that refused puts cause. They find the keys that have left a group without a delete.
	refusalMeasurementInterval = time.Second
)

// groupLimiter belongs to one leadership and span.
type groupLimiter struct {
	// groups has the large groups and those that await a measurement, by start key. It is nil until the first write to a group.
	groups map[string]*trackedGroup
	// queue awaits a measurement, and unproposed has the sizes that the next proposal carries.
	queue      []*trackedGroup
	unproposed []*wire.GroupSize
	// running is nil unless a measurement has started whose result is not in groups.
	running *groupMeasurement
}

type trackedGroup struct {
	start keyspace.Key
	// byteCount includes the pending writes. Unless isLarge, it counts only those since the sample.
	byteCount int64
	isLarge   bool
	// measureAt is 0, or the timestamp of a measurement that starts after proposal number sequence is applied. laterBytes is the growth above it.
	measureAt  hlc.Timestamp
	sequence   uint64
	laterBytes int64
	// nextRefusalMeasurement is a time of the monotonic clock.
	nextRefusalMeasurement time.Duration
}

type groupMeasurement struct {
	groups []*trackedGroup
	// byteCounts has an element for each of groups if hasSucceeded. Both belong to the read task until isDone.
	byteCounts   []int64
	hasSucceeded bool
	isDone       atomic.Bool
}

func (g *groupLimiter) hasWork() bool { return len(g.queue)+len(g.unproposed) > 0 || g.running != nil }

// requestMeasurement requires that the group's growth above timestamp at will be recorded.
func (g *groupLimiter) requestMeasurement(group *trackedGroup, at hlc.Timestamp, sequence uint64) {
	if group.measureAt == 0 {
		group.measureAt, group.sequence, group.laterBytes = at, sequence, 0
		g.queue = append(g.queue, group)
	}
}

// setSize takes the exact size of group, and forgets a group that is not large.
func (g *groupLimiter) setSize(group *trackedGroup, byteCount int64) {
	wasLarge := group.isLarge
	group.byteCount, group.isLarge = byteCount, byteCount >= largeGroupBytes
	if wasLarge || group.isLarge {
		g.unproposed = replaceGroupSize(g.unproposed, &wire.GroupSize{Start: group.start, ByteCount: byteCount})
	}
	if !group.isLarge {
		if group.byteCount = 0; group.measureAt == 0 {
			delete(g.groups, string(group.start))
		}
	}
}

func replaceGroupSize(sizes []*wire.GroupSize, size *wire.GroupSize) []*wire.GroupSize {
	return append(slices.DeleteFunc(sizes, func(other *wire.GroupSize) bool { return bytes.Equal(other.Start, size.Start) }), size)
}

// groupGrowth is the effect of a write with timestamp. It is zero if the write's group is not tracked.
type groupGrowth struct {
	group     *trackedGroup
	byteCount int64
	timestamp hlc.Timestamp
}

func (g *groupLimiter) recordGrowth(growth groupGrowth) {
	group := growth.group
	// safeguard: A3-size-after-delete
	if growth.byteCount == 0 {
		return
	}
	if growth.timestamp > group.measureAt {
		group.laterBytes += growth.byteCount
	}
	if group.isLarge {
		g.setSize(group, group.byteCount+growth.byteCount)
	} else {
		group.byteCount += growth.byteCount
	}
}

// applyGroupSizes adds sizes to the state, and removes the groups that are not large, not in the shard or of a deleted tenant.
func (d *shardData) applyGroupSizes(sizes []*wire.GroupSize) {
	groups := slices.Clone(d.state.LargeGroups)
	for _, size := range sizes {
		groups = replaceGroupSize(groups, size.CloneVT())
	}
	d.state.LargeGroups = slices.DeleteFunc(selectGroupSizes(groups, d.view.Span), func(size *wire.GroupSize) bool {
		return size.ByteCount < largeGroupBytes || d.fences[keyspace.Key(size.Start).Tenant()] != nil
	})
}

func selectGroupSizes(sizes []*wire.GroupSize, span keyspace.Span) []*wire.GroupSize {
	return slices.DeleteFunc(slices.Clone(sizes), func(size *wire.GroupSize) bool {
		return !span.Contains(keyspace.Key(size.Start).Tenant(), keyspace.Key(size.Start).UserKey())
	})
}

// measureWrite returns the size that key has in its group after operation.
func measureWrite(operation wire.Operation, key, value []byte) int {
	if operation != wire.Operation_OPERATION_PUT {
		return 0
	}
	return keyspace.GroupKeyOverheadBytes + len(key) + len(value)
}

// measurePuts returns the most that a write adds to the size of a key group. It is 0 only without a put.
func measurePuts(request *wire.Request) int {
	return measureWrite(request.Operation, request.Key, request.Value) + measureSteps(request.Steps)
}

func measureSteps(steps []*wire.TransactionStep) (byteCount int) {
	for _, step := range steps {
		byteCount += measureWrite(step.Operation, step.Key, step.Value)
	}
	return byteCount
}

// measureKey returns the size that key has in its group, with the pending writes.
func (e *evaluator) measureKey(tenant keyspace.TenantID, key []byte) (int, error) {
	for write := range e.pending.visitWrites(tenant, key) {
		if write.mutation.Kind == wire.MutationKind_MUTATION_KIND_DELETE {
			return 0, nil
		} else if write.mutation.StoresVersion() {
			return measureWrite(wire.Operation_OPERATION_PUT, key, write.mutation.Value), nil
		}
	}
	version, omittedBytes, isFound, err := e.host.Reader().GetBounded(tenant, key, hlc.Max, 1)
	if !isFound {
		return 0, err
	}
	return measureWrite(wire.Operation_OPERATION_PUT, key, version.Value) + omittedBytes, nil
}

// measureGrowth returns what steps add to the size of their group.
func (e *evaluator) measureGrowth(tenant keyspace.TenantID, steps []*wire.TransactionStep) (growthBytes int64, err error) {
	for _, step := range steps {
		if step.Operation == wire.Operation_OPERATION_GET {
			continue
		}
		previousBytes, err := e.measureKey(tenant, step.Key)
		if err != nil {
			return 0, err
		}
		growthBytes += int64(measureWrite(step.Operation, step.Key, step.Value) - previousBytes)
	}
	return growthBytes, nil
}

// isSampled has a probability in proportion to byteCount. Fibonacci hashing makes the timestamp uniform.
func isSampled(timestamp hlc.Timestamp, byteCount int) bool {
	return uint64(timestamp)*0x9e3779b97f4a7c15>>(64-groupSampleBits) < uint64(byteCount)
}

// trackGroup returns the group of key, which is written at timestamp, or nil if its size is not tracked.
func (r *Replica) trackGroup(tenant keyspace.TenantID, key []byte, timestamp hlc.Timestamp, needsMeasurement bool) *trackedGroup {
	g := &r.leader.groups
	if g.groups == nil {
		g.groups = map[string]*trackedGroup{}
		// safeguard: A3-sizes-in-state
		for _, size := range r.state.LargeGroups {
			g.groups[string(size.Start)] = &trackedGroup{start: size.Start, byteCount: size.ByteCount, isLarge: true}
		}
	}
	prefix := tenant.FindGroup(key)
	if prefix == nil || (!needsMeasurement && len(g.groups) == 0) {
		return nil
	}
	start := keyspace.MakeKey(tenant, prefix)
	group := g.groups[string(start)]
	if needsMeasurement && group == nil {
		group = &trackedGroup{start: start}
		g.groups[string(start)] = group
		g.requestMeasurement(group, timestamp, r.leader.lastSequence+1)
	}
	return group
}

// checkGroup returns the effect of steps, which are in one group and start at position index of call, or their refusal.
func (r *Replica) checkGroup(call *Call, steps []*wire.TransactionStep, index int, timestamp hlc.Timestamp) (groupGrowth, *wire.Response, error) {
	l := r.leader
	group := r.trackGroup(call.tenant(), steps[0].Key, timestamp, isSampled(timestamp+hlc.Timestamp(index), measureSteps(steps)))
	if group == nil {
		return groupGrowth{}, nil, nil
	}
	var refusal *wire.Response
	growthBytes, err := l.evaluator.measureGrowth(call.tenant(), steps)
	switch byteCount := group.byteCount + growthBytes; {
	case growthBytes <= 0 || call.Request.IgnoresGroupLimit:
	case !group.isLarge && byteCount > maxUnmeasuredBytes:
		refusal = wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the size of key group %.128q is being measured", group.start.UserKey())
		// safeguard: A3-group-limit
	case byteCount > keyspace.MaxGroupBytes:
		if r.now() >= group.nextRefusalMeasurement {
			group.nextRefusalMeasurement = r.now() + refusalMeasurementInterval
			l.groups.requestMeasurement(group, timestamp, l.lastSequence+1)
		}
		refusal = wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED, "key group %.128q has %d bytes, and %d more would exceed its limit of %d; delete some of its keys",
			group.start.UserKey(), group.byteCount, growthBytes, keyspace.MaxGroupBytes)
		// safeguard: A3-locked-writes
	case byteCount+l.locks.measureWrites(group.start) > keyspace.MaxGroupBytes:
		refusal = wire.Refusef(wire.Code_CODE_UNAVAILABLE, "transactions in progress may fill key group %.128q", group.start.UserKey())
	}
	return groupGrowth{group, growthBytes, timestamp}, refusal, err
}

// evaluateGroupWrite is evaluateMutations within the limit of call's group.
func (r *Replica) evaluateGroupWrite(call *Call, p *proposal, timestamp hlc.Timestamp) error {
	request, steps := call.Request, call.Request.Steps
	if len(steps) == 0 {
		steps = []*wire.TransactionStep{{Operation: request.Operation, Key: request.Key, Value: request.Value}}
	}
	growth, refusal, err := r.checkGroup(call, steps, 0, timestamp)
	if err != nil {
		return err
	} else if refusal != nil {
		call.Finish(refusal)
		return nil
	}
	if err = r.evaluateMutations(call, p, timestamp); err == nil && p.results[len(p.results)-1].response.Code == wire.Code_CODE_OK {
		r.leader.groups.recordGrowth(growth)
	}
	return err
}

// measureGroups takes the result of a finished measurement, and starts the next.
func (r *Replica) measureGroups() {
	l, g := r.leader, &r.leader.groups
	if g.running != nil && g.running.isDone.Load() {
		l.finishMeasurement()
	}
	if g.running != nil || !slices.ContainsFunc(g.queue, l.isMeasurable) {
		return
	}
	measurement := &groupMeasurement{groups: slices.DeleteFunc(slices.Clone(g.queue), func(group *trackedGroup) bool { return !l.isMeasurable(group) })}
	g.running, g.queue = measurement, slices.DeleteFunc(g.queue, l.isMeasurable)
	read := r.newRead(&Call{
		Request: &wire.Request{Operation: wire.Operation_OPERATION_SCAN},
		Respond: func(_ *Call, response *wire.Response) {
			measurement.hasSucceeded = response.Code == wire.Code_CODE_OK
			measurement.isDone.Store(true)
		},
	}, measurement.groups[0].measureAt) // That is the lowest timestamp, so the read fails if the watermark has passed any.
	read.measurement = measurement
	r.host.StartRead(read)
}

// isMeasurable reports whether the engine has all versions of group up to its measurement's timestamp (X4).
func (l *leadership) isMeasurable(group *trackedGroup) bool {
	return min(group.sequence, l.lastSequence) <= l.appliedSequence && l.locks.limitResolved(group.measureAt, keyspace.GroupSpan(group.start)) == group.measureAt
}

func (l *leadership) finishMeasurement() {
	g := &l.groups
	for index, group := range g.running.groups {
		if group.measureAt = 0; g.running.hasSucceeded {
			g.setSize(group, g.running.byteCounts[index]+group.laterBytes)
		} else {
			g.requestMeasurement(group, l.HighWater, l.lastSequence)
		}
	}
	g.running = nil
}

func (m *groupMeasurement) measureSizes(reader *mvcc.Reader) error {
	m.byteCounts = make([]int64, len(m.groups))
	for index, group := range m.groups {
		for span := keyspace.GroupSpan(group.start); ; {
			usage, resumeKey, err := reader.MeasurePage(span, group.measureAt)
			if err != nil {
				return err
			}
			if m.byteCounts[index] += int64(keyspace.GroupKeyOverheadBytes*usage.KeyCount + usage.KeyBytes + usage.ValueBytes); resumeKey == nil {
				break
			}
			span.Start = keyspace.MakeKey(group.start.Tenant(), resumeKey)
		}
	}
	return nil
}
