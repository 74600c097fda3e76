package shard

// After a rollback of all disks, a timestamp shows other data than before, so a cursor also names the history that it has seen (W3).
//
// Each floor, split and merge starts a lineage with a random ID, and ends the previous one. A lineage has one leader and one span,
// so two histories that share it differ only in where it ends. Every rollback restarts the nodes, and so ends all lineages. A cursor
// continues this history if its lineage is open, or has ended after the entries that the cursor has seen and above its timestamp.
// model/watch.pml checks that.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// endsLineage reports whether command is a floor, a split, or the last step of a merge.
func endsLineage(command *wire.Command) bool {
	return command.Sequence == 1 || command.SplitMerge.GetCreated() != nil || command.SplitMerge.GetAbsorbed() != nil
}

// makeLineageID returns the ID for the proposal with sequence, or 0 before cluster version 4. It is as random as the run's boot ID.
func (l *leadership) makeLineageID(sequence uint64) uint64 {
	d := l.stamper.shardData
	if !d.config.VersionGate.IsActive(clusterversion.Extended) {
		return 0
	}
	var data []byte
	for _, number := range []uint64{d.config.BootID, d.state.Shard.ShardId, l.Term, sequence} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return xxhash.Sum64(data) | 1
}

// applyLineage follows the rise of the applied timestamp from lastTimestamp by command, and precedes its split or merge.
func (d *shardData) applyLineage(command *wire.Command, lastTimestamp uint64) {
	absorbed := command.SplitMerge.GetAbsorbedLineages()
	if command.LineageId == 0 && (!endsLineage(command) || (d.lineages == nil && absorbed == nil)) {
		return
	}
	next := &wire.Lineages{OpenId: command.LineageId}
	inherit := func(lineages *wire.Lineages, lastTimestamp uint64) {
		next.Ended = append(next.Ended, lineages.GetEnded()...)
		if id := lineages.GetOpenId(); id != 0 {
			next.Ended = append(next.Ended, &wire.EndedLineage{Id: id, LastTimestamp: lastTimestamp, EndTimestamp: d.state.AppliedTimestamp})
		}
	}
	inherit(d.lineages, lastTimestamp)
	// safeguard: W3-merge-carries-lineages
	inherit(absorbed, command.SplitMerge.GetAbsorbed().GetAppliedTimestamp())
	// A cursor of a lineage that has ended below the watermark is refused for its timestamp.
	next.Ended = slices.DeleteFunc(next.Ended, func(ended *wire.EndedLineage) bool { return ended.EndTimestamp < d.state.Watermark })
	slices.SortFunc(next.Ended, func(a, b *wire.EndedLineage) int { return cmp.Compare(a.Id, b.Id) })
	next.Ended = slices.CompactFunc(next.Ended, func(a, b *wire.EndedLineage) bool { return a.Id == b.Id })
	d.lineages = next
	d.host.Batch().PutLineages(d.state.Shard.ID(), next)
}

// makeSplitLineages returns the lineages of the right half of the split that is being applied.
func (d *shardData) makeSplitLineages() *wire.Lineages {
	if d.lineages == nil {
		return nil
	}
	// safeguard: W3-split-carries-lineages
	return &wire.Lineages{Ended: d.lineages.Ended}
}

// admitEvidence reports whether the leader can judge call's evidence and give new one. Otherwise it blocks or refuses call.
func (r *Replica) admitEvidence(call *Call) bool {
	l, evidence := r.leader, call.Request.Evidence
	// A deposed leader does not know its successors' lineages, and cannot acquire their applied timestamps.
	// safeguard: W3-acquire-applied-timestamp
	given := hlc.Timestamp(max(evidence.AppliedTimestamp, evidence.Timestamp, call.Request.Since))
	if !l.stamper.acquire(call, given, given) {
		return false
	}
	switch versions := r.config.VersionGate(); {
	case r.lineages.GetOpenId() != 0:
		return true
	case versions.Required < clusterversion.Extended:
		call.Finish(wire.ErrorResponse(wire.ErrNoEvidence))
		return false
	// The leader was elected before the upgrade.
	case versions.Active >= clusterversion.Extended && !slices.ContainsFunc(l.proposals, func(p *proposal) bool { return p.command.LineageId != 0 }):
		l.propose(&proposal{command: wire.Command{LineageId: l.makeLineageID(l.lastSequence + 1)}})
	}
	l.stamper.blocked = append(l.stamper.blocked, blockedCall{call: call, timestamp: l.HighWater})
	return false
}

// hasHistoryOf reports whether the shard has the same versions up to evidence.Timestamp as the one that gave evidence, which may be nil.
func (d *shardData) hasHistoryOf(evidence *wire.Evidence) bool {
	id := evidence.GetLineageId()
	if id == 0 || id == d.lineages.GetOpenId() {
		return true
	}
	ended := d.lineages.GetEnded()
	index, isFound := slices.BinarySearchFunc(ended, id, func(lineage *wire.EndedLineage, id uint64) int { return cmp.Compare(lineage.Id, id) })
	// safeguard: W3-lineage
	return isFound && evidence.AppliedTimestamp <= ended[index].LastTimestamp && evidence.Timestamp <= ended[index].EndTimestamp
}

func (d *shardData) describeChangedHistory(evidence *wire.Evidence) *wire.Response {
	return wire.Refusef(wire.Code_CODE_HISTORY_CHANGED, "shard %d does not have the history that the cursor has seen up to timestamp %d, "+
		"so the cluster was rolled back or replaced; discard what you have read, and start again without cursor", d.state.Shard.ShardId, evidence.Timestamp)
}

func (d *shardData) makeEvidence(timestamp hlc.Timestamp) *wire.Evidence {
	return &wire.Evidence{LineageId: d.lineages.GetOpenId(), AppliedTimestamp: d.state.AppliedTimestamp, Timestamp: uint64(timestamp)}
}
