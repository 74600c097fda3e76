package mvcc

import (
	"bytes"
	"slices"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// splitOrMerge commits a split or a merge in one batch with earlier and later writes.
func (m *modelMachine) splitOrMerge(t *rapid.T) {
	node, _ := m.drawShard(t)
	node.discardSweeps()
	isMerge := len(node.listShards()) == 2
	node.write(func(batch *Batch) {
		m.addWrites(t, node, batch)
		if isMerge {
			node.merge(batch, m.clock)
		} else {
			node.split(batch, rapid.SampledFrom(modelBoundaries).Draw(t, "boundary"), m.clock)
		}
		m.addWrites(t, node, batch)
	})
	if isMerge {
		node.removeRightShard(keyspace.Span{})
	}
}

func (n *modelNode) split(batch *Batch, boundary keyspace.Key, appliedTimestamp hlc.Timestamp) {
	n.current[1] = n.current[0]
	n.current[0].span.End, n.current[1].span.Start = boundary, boundary
	for shard := range n.current {
		state := &n.current[shard]
		state.writes = slices.DeleteFunc(slices.Clone(state.writes), func(write modelWrite) bool { return !write.isIn(state.span) })
		n.putState(batch, shard)
	}
	batch.AddHolds(1, n.current[1].holds)
	batch.AdoptSpan(1, appliedTimestamp)
}

func (n *modelNode) merge(batch *Batch, appliedTimestamp hlc.Timestamp) {
	left, right := &n.current[0], n.current[1]
	released := left.holds.Subtract(right.holds)
	left.holds = left.holds.Subtract(released)
	batch.ReleaseHolds(0, released)
	left.span.End, left.writes, left.watermark = nil, slices.Concat(left.writes, right.writes), max(left.watermark, right.watermark)
	n.current[1] = modelShard{}
	n.putState(batch, 0)
	batch.AdoptSpan(0, appliedTimestamp)
}

func (n *modelNode) removeRightShard(span keyspace.Span) {
	require.NoError(n.t, n.DestroyShard(1, span, 1))
	n.current[1] = modelShard{}
	n.durable = n.current
}

// transferShard copies one shard if the nodes have the same boundary, and otherwise all shards.
func (m *modelMachine) transferShard(t *rapid.T) {
	source, shard := m.drawShard(t)
	target, _ := m.drawShard(t)
	if bytes.Equal(source.current[0].span.End, target.current[0].span.End) {
		m.installShard(t, source, target, shard, source.current[shard].span, rapid.Bool().Draw(t, "crashBeforeInstall"))
		return
	}
	target.discardSweeps()
	// The first installation must clear the data that the removal leaves.
	target.removeRightShard(keyspace.Span{})
	for shard, state := range source.listShards() {
		stored, chunks := source.exportShard(keyspace.ShardID(shard))
		mode := rapid.SampledFrom([]importMode{importTables, importBatched}).Draw(t, "importMode")
		require.NoError(t, target.stageInMode(mode, stored, chunks).Install(keyspace.Span{Start: state.span.Start}))
		if len(state.span.End) > 0 {
			for _, keys := range makeDataRanges(keyspace.Span{Start: state.span.End}) {
				require.Zero(t, target.countKeys(keys))
			}
		}
	}
	target.current, target.durable = source.current, source.current
}

func (m *modelMachine) installShard(t *rapid.T, source, target *modelNode, shard int, span keyspace.Span, shouldCrash bool) {
	export, err := source.NewExport(keyspace.ShardID(shard))
	require.NoError(t, err)
	exported := source.current[shard]
	m.writeBatch(t)
	m.commitSweeps(t)
	stage := target.stageShard
	if rapid.Bool().Draw(t, "isDifferential") {
		stage = target.stageDifference
	} else if rapid.Bool().Draw(t, "isBatched") {
		stage = target.stageBatch
	}
	staged := stage(export.Shard, readChunks(t, export))
	if shouldCrash {
		target.crashAndRollBack()
		return
	}
	require.NoError(t, staged.Install(span))
	target.current[shard] = exported
	target.durable = target.current
}

// importOverOtherForms installs a shard's own export as a difference, over a copy that has separated other values.
func (m *modelMachine) importOverOtherForms(t *rapid.T) {
	node, shard := m.drawShard(t)
	stored, chunks := node.exportShard(keyspace.ShardID(shard))
	var converted [][]byte
	for _, original := range chunks {
		header, entries, err := openChunk(original)
		require.NoError(t, err)
		chunk := make([]byte, chunkHeaderBytes)
		for len(entries) > 0 {
			key, afterKey, _ := cutField(entries)
			value, rest, _ := cutField(afterKey)
			if key[0] == tagVersion && len(value) >= minSeparatedBytes && rapid.Bool().Draw(t, "changesForm") {
				entry := decodeSuffix(key)
				entry.separatedBytes = uint32(len(value)) - entry.separatedBytes
				key = entry.appendTo(bytes.Clone(getPrefix(key)))
			}
			chunk, entries = appendField(appendField(chunk, key), value), rest
		}
		converted = append(converted, sealChunk(chunk, header))
	}
	require.NoError(t, node.stageShard(stored, converted).Install(node.current[shard].span))
	require.NoError(t, node.stageDifference(stored, chunks).Install(node.current[shard].span))
	node.durable = node.current
}

// cleanDuringExport requires that an export is unchanged by removals, and by a cleaner that empties every file with garbage.
func (m *modelMachine) cleanDuringExport(t *rapid.T) {
	node, shard := m.drawShard(t)
	_, expected := node.exportShard(keyspace.ShardID(shard))
	export, err := node.NewExport(keyspace.ShardID(shard))
	require.NoError(t, err)
	for range rapid.IntRange(1, 3).Draw(t, "cycleCount") {
		rapid.SampledFrom([]func(*rapid.T){m.writeBatch, m.commitSweeps, m.purgeTenant, m.importOverOtherForms}).Draw(t, "change")(t)
		node.sealSegments()
		node.cleanWithHost(makeCleanerHost(0))
		node.flush()
	}
	require.Equal(t, expected, readChunks(t, export))
}

func (m *modelMachine) destroyShard(t *rapid.T) {
	node, shard := m.drawShard(t)
	span := node.current[shard].span
	require.NoError(t, node.DestroyShard(keyspace.ShardID(shard), span, 1))
	node.current[shard] = modelShard{span: span}
	node.write(func(batch *Batch) { node.putState(batch, shard) })
	node.flush()
}
