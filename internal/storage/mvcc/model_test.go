package mvcc

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
	"github.com/driftproof/driftproof/internal/wire"
)

var (
	// The tenants have the lowest prefix, two in the middle and the highest.
	modelTenants = []keyspace.TenantID{0, 2, 1, 1<<64 - 1}
	modelKeys    = []string{"\x00", "\x00\x00", "\x00\x01", "a", "a\x00", "a\x00\x00", "a\x01", "b", "\xff", "\xff\xff"}
	// The first boundary is inside a tenant, between keys that differ by a zero byte.
	modelBoundaries = []keyspace.Key{keyspace.MakeKey(2, []byte("a\x00")), keyspace.MakeKey(1, nil), keyspace.MakeKey(0, []byte("b"))}
)

// modelWrite is a version, or a retry record of a rejected write.
type modelWrite struct {
	Version
	tenant     keyspace.TenantID
	key        string
	isRejected bool
}

func (w modelWrite) isIn(span keyspace.Span) bool { return span.Contains(w.tenant, []byte(w.key)) }

// modelShard never sweeps. Its slice is never changed in place, so a copy of the struct is a snapshot.
type modelShard struct {
	// span has no Start while the shard does not exist.
	span         keyspace.Span
	writes       []modelWrite
	watermark    hlc.Timestamp
	holds        Holds
	appliedIndex uint64
}

// listVersions returns a key's versions at or below at, newest first.
func (s modelShard) listVersions(tenant keyspace.TenantID, key string, at hlc.Timestamp) (versions []Version) {
	for _, write := range slices.Backward(s.writes) {
		if write.tenant == tenant && write.key == key && !write.isRejected && write.Timestamp <= at {
			versions = append(versions, write.Version)
		}
	}
	return versions
}

func (s modelShard) get(tenant keyspace.TenantID, key string, at hlc.Timestamp) (Version, bool) {
	if versions := s.listVersions(tenant, key, at); len(versions) > 0 && !versions[0].Deleted {
		return versions[0], true
	}
	return Version{}, false
}

// modelNode is an engine with one or two shards, whose IDs are their indexes.
type modelNode struct {
	*fixture
	current, durable [2]modelShard
	// plannedSweeps are committed after other operations have run.
	plannedSweeps map[int]*Sweep
}

type modelMachine struct {
	nodes [2]*modelNode
	clock hlc.Timestamp
}

func (m *modelMachine) drawShard(t *rapid.T) (*modelNode, int) {
	node := m.nodes[rapid.IntRange(0, 1).Draw(t, "node")]
	return node, rapid.IntRange(0, len(node.listShards())-1).Draw(t, "shard")
}

func (n *modelNode) listShards() []modelShard {
	if n.current[1].span.Start == nil {
		return n.current[:1]
	}
	return n.current[:]
}

func (n *modelNode) putState(batch *Batch, shard int) {
	n.current[shard].appliedIndex++
	batch.PutState(makeState(keyspace.ShardID(shard), n.current[shard].span, n.current[shard].appliedIndex))
}

func (n *modelNode) flush() {
	require.NoError(n.t, n.Flush())
	n.durable = n.current
}

func (m *modelMachine) writeBatch(t *rapid.T) {
	node, _ := m.drawShard(t)
	node.write(func(batch *Batch) { m.addWrites(t, node, batch) })
}

func (m *modelMachine) addWrites(t *rapid.T, node *modelNode, batch *Batch) {
	for range rapid.IntRange(1, 20).Draw(t, "writeCount") {
		m.clock++
		write := modelWrite{tenant: rapid.SampledFrom(modelTenants).Draw(t, "tenant"), key: rapid.SampledFrom(modelKeys).Draw(t, "key")}
		write.Timestamp = m.clock
		shard := slices.IndexFunc(node.listShards(), func(state modelShard) bool { return write.isIn(state.span) })
		request := makeRequestID(uint64(m.clock))
		var location valuefile.Location
		switch kind := rapid.SampledFrom([]string{"small", "delete", "separated", "logged", "empty", "rejected"}).Draw(t, "kind"); kind {
		case "small":
			write.Value = fmt.Append(nil, m.clock)
		case "separated":
			write.Value = bytes.Repeat(fmt.Append(nil, m.clock, " "), 2000)
		case "logged":
			write.Value = makeNoise(m.clock, 3000)
			location = node.logValue(write.Value)
		default:
			write.Deleted, write.isRejected = kind == "delete", kind == "rejected"
		}
		if write.isRejected {
			batch.PutRetryRecord(keyspace.ShardID(shard), write.tenant, []byte(write.key),
				request, RetryRecord{Timestamp: m.clock, ConditionFailed: true})
		} else {
			batch.PutLoggedVersion(keyspace.ShardID(shard), write.tenant, []byte(write.key), write.Version, request, location)
		}
		node.current[shard].writes = append(slices.Clip(node.current[shard].writes), write)
		node.putState(batch, shard)
	}
}

func (m *modelMachine) planSweepAtNewWatermark(t *rapid.T, node *modelNode, shard int) *Sweep {
	state := &node.current[shard]
	state.watermark = hlc.Timestamp(rapid.Uint64Range(uint64(state.watermark), uint64(m.clock)).Draw(t, "watermark"))
	sweep, err := node.PlanSweep(keyspace.ShardID(shard), state.span, state.watermark, state.holds)
	require.NoError(t, err)
	return sweep
}

func (m *modelMachine) planSweep(t *rapid.T) {
	node, shard := m.drawShard(t)
	sweep := m.planSweepAtNewWatermark(t, node, shard)
	if previous := node.plannedSweeps[shard]; previous != nil {
		node.commitSweep(previous)
	}
	node.plannedSweeps[shard] = sweep
}

func (m *modelMachine) commitSweeps(t *rapid.T) {
	node, shard := m.drawShard(t)
	if sweep := node.plannedSweeps[shard]; sweep != nil {
		node.commitSweep(sweep)
		delete(node.plannedSweeps, shard)
	}
	node.sweepAll(keyspace.ShardID(shard), node.current[shard].span, node.current[shard].watermark, node.current[shard].holds...)
}

func (m *modelMachine) purgeTenant(t *rapid.T) {
	node, shard := m.drawShard(t)
	tenant := rapid.SampledFrom(modelTenants).Draw(t, "tenant")
	node.write(func(batch *Batch) { batch.PurgeTenant(node.current[shard].span, tenant) })
	state := &node.current[shard]
	state.writes = slices.DeleteFunc(slices.Clone(state.writes), func(write modelWrite) bool { return write.tenant == tenant })
}

func (n *modelNode) discardSweeps() {
	for _, sweep := range slices.Collect(maps.Values(n.plannedSweeps)) {
		if sweep != nil {
			sweep.Discard()
		}
	}
	clear(n.plannedSweeps)
}

func (n *modelNode) crashAndRollBack() {
	n.discardSweeps()
	n.crash()
	n.current = n.durable
}

func (m *modelMachine) compact(t *rapid.T) {
	node, shard := m.drawShard(t)
	node.flush()
	keys := makeSpanRange(tagVersion, node.current[shard].span)
	require.NoError(t, node.db.Compact(context.Background(), keys.start, keys.end, false))
}

func (m *modelMachine) cleanValues(t *rapid.T) {
	node, _ := m.drawShard(t)
	node.cleanValues()
	node.flush()
}

func formatItem(key []byte, version Version) string {
	return fmt.Sprintf("%q@%d deleted=%t %d bytes %.8q", key, version.Timestamp, version.Deleted, len(version.Value), version.Value)
}

func formatItems(items []*wire.Item) (lines []string) {
	for _, item := range items {
		lines = append(lines, formatItem(item.Key, Version{Timestamp: hlc.Timestamp(item.Timestamp), Deleted: item.Deleted, Value: item.Value}))
	}
	return lines
}

func checkKey(t *rapid.T, reader *Reader, state modelShard, tenant keyspace.TenantID, key string, at hlc.Timestamp, limit int) {
	expected, isExpected := state.get(tenant, key, at)
	version, isFound, err := reader.Get(tenant, []byte(key), at)
	require.NoError(t, err)
	require.Equal(t, isExpected, isFound, "key %q", key)
	require.True(t, expected.Timestamp == version.Timestamp && bytes.Equal(expected.Value, version.Value), "key %q", key)

	newest, _ := state.get(tenant, key, hlc.Max)
	timestamp, err := reader.GetTimestamp(tenant, []byte(key))
	require.NoError(t, err)
	require.Equal(t, newest.Timestamp, timestamp)

	var expectedHistory []string
	for _, version := range state.listVersions(tenant, key, at) {
		if version.Timestamp > state.watermark || !version.Deleted {
			expectedHistory = append(expectedHistory, formatItem(nil, version))
		}
		if version.Timestamp <= state.watermark {
			break
		}
	}
	for {
		items, hasMore, err := reader.History(tenant, []byte(key), at, state.watermark, limit)
		require.NoError(t, err)
		require.Equal(t, len(expectedHistory) > limit, hasMore)
		require.Equal(t, expectedHistory[:min(limit, len(expectedHistory))], formatItems(items))
		if !hasMore {
			return
		}
		expectedHistory, at = expectedHistory[limit:], hlc.Timestamp(items[limit-1].Timestamp-1)
	}
}

func (m *modelMachine) checkShard(t *rapid.T, reader *Reader, state modelShard, span keyspace.Span, at hlc.Timestamp) {
	limit := rapid.IntRange(1, 5).Draw(t, "limit")
	var expectedCount uint64
	for _, tenant := range modelTenants {
		var expectedItems []string
		for _, key := range modelKeys {
			if !span.Contains(tenant, []byte(key)) {
				continue
			}
			checkKey(t, reader, state, tenant, key, at, limit)
			if version, isFound := state.get(tenant, key, at); isFound {
				expectedItems = append(expectedItems, formatItem([]byte(key), version))
				expectedCount++
			}
		}
		items, _ := scanAll(t, reader, keyspace.TenantSpan(tenant).Intersect(span), at, limit)
		require.Equal(t, expectedItems, formatItems(items))
	}
	_, itemCount, err := reader.Checksum(span, at)
	require.NoError(t, err)
	require.Equal(t, expectedCount, itemCount)
	for _, write := range state.writes {
		if write.Timestamp > state.watermark {
			record, isFound, err := reader.FindRequest(write.tenant, []byte(write.key), makeRequestID(uint64(write.Timestamp)), at)
			require.NoError(t, err)
			require.Equal(t, write.isRejected || write.Timestamp > at, isFound)
			require.True(t, !isFound || record == RetryRecord{Timestamp: write.Timestamp, ConditionFailed: write.isRejected})
		}
	}
}

func (m *modelMachine) check(t *rapid.T) {
	for _, node := range m.nodes {
		shards, err := node.LoadShards()
		require.NoError(t, err)
		durableIndexes, err := node.ReadDurableIndexes()
		require.NoError(t, err)
		node.read(func(reader *Reader) {
			for shard, state := range node.listShards() {
				require.Equal(t, state.appliedIndex, shards[shard].State.AppliedIndex)
				require.Equal(t, node.durable[shard].appliedIndex, durableIndexes[keyspace.ShardID(shard)])
				require.True(t, slices.Equal(state.holds, shards[shard].Holds),
					"the stored holds are %v, expected %v", shards[shard].Holds, state.holds)
				m.checkShard(t, reader, state, state.span, hlc.Timestamp(rapid.Uint64Range(uint64(state.watermark), uint64(m.clock)).Draw(t, "at")))
				m.checkHolds(t, reader, state)
				m.checkChanges(t, reader, state)
				m.checkChecksums(t, node, state)
			}
		})
	}
}

// checkNoGarbageRemains releases all holds and sweeps everything, after which only the live values may be stored.
func (n *modelNode) checkNoGarbageRemains(appliedTimestamp hlc.Timestamp) {
	var liveCount int
	for shard, state := range n.listShards() {
		n.sweepAll(keyspace.ShardID(shard), state.span, appliedTimestamp-1, state.holds...)
		n.replaceHolds(shard, nil)
		n.sweepAll(keyspace.ShardID(shard), state.span, hlc.Max)
		require.Zero(n.t, n.EstimateUnsweptWrites(keyspace.ShardID(shard)))
		for _, tenant := range modelTenants {
			for _, key := range modelKeys {
				if _, isFound := state.get(tenant, key, hlc.Max); isFound {
					liveCount++
				}
			}
		}
	}
	require.Equal(n.t, liveCount, n.countKeys(makeTagRange(tagVersion)))
	require.Zero(n.t, n.countKeys(makeTagRange(tagRetry)))
}

// TestMain lowers the default of -rapid.checks, since each check takes about 2 s under the race detector.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.checks", "12"); err != nil {
		panic(err)
	}
	m.Run()
}

// Each series ingests half of its transfers, and installs the others as batches.
func TestPermittedReadsAgreeWithModel(t *testing.T) {
	t.Parallel()
	for range 2 {
		rapid.Check(t, runModel)
	}
}

func runModel(t *rapid.T) {
	m := new(modelMachine)
	for i := range m.nodes {
		node := &modelNode{fixture: newFixture(t, Options{ManualFlush: true, SeparatesEagerly: true}), plannedSweeps: map[int]*Sweep{}}
		node.current[0].span = keyspace.FullSpan()
		node.write(func(batch *Batch) { node.putState(batch, 0); node.split(batch, modelBoundaries[0], 0) })
		node.flush()
		m.nodes[i] = node
	}
	t.Repeat(map[string]func(*rapid.T){
		"":                 m.check,
		"addBatch":         m.writeBatch,
		"addBatches":       func(t *rapid.T) { m.writeBatch(t); m.writeBatch(t); m.writeBatch(t) },
		"addPartialSweep":  m.interleaveSweep,
		"beginSweep":       m.planSweep,
		"changeHolds":      m.changeHolds,
		"addHoldsAndSweep": func(t *rapid.T) { m.changeHolds(t); m.writeBatch(t); m.planSweep(t); m.commitSweeps(t) },
		"cleanInExport":    m.cleanDuringExport,
		"cleanValues":      m.cleanValues,
		"commitSweeps":     m.commitSweeps,
		"compact":          m.compact,
		"crash":            func(t *rapid.T) { node, _ := m.drawShard(t); node.crashAndRollBack() },
		"flush":            func(t *rapid.T) { node, _ := m.drawShard(t); node.flush() },
		"importOtherForms": m.importOverOtherForms,
		"purgeTenant":      m.purgeTenant,
		"removeShard":      m.destroyShard,
		"revisitHolds":     m.revisitEndedHolds,
		"revisitTenant":    m.revisitDeletedTenant,
		"splitOrMerge":     m.splitOrMerge,
		"transfer":         m.transferShard,
	})
	for _, node := range m.nodes {
		node.checkNoGarbageRemains(m.clock + 1)
	}
}
