package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// classifyEntries returns the class with the highest floor among those of entries. Their application reports a malformed command.
func classifyEntries(entries []*raftpb.Entry) diskspace.Class {
	class := diskspace.Quorum
	for _, entry := range entries {
		if command, err := shard.DecodeCommand(entry); err != nil {
			return diskspace.Replication
		} else if command != nil {
			class = min(class, classifyCommand(command))
		}
	}
	return class
}

// classifyCommand counts as a put whatever it does not know to store less, so a new field or kind gets the highest floor.
func classifyCommand(command *wire.Command) diskspace.Class {
	// The space of a resolution has been reserved since its lock.
	known := wire.Command{
		Sequence: command.Sequence, MinAppliedTimestamp: command.MinAppliedTimestamp, Ceiling: command.Ceiling, Fence: command.Fence,
		Watermark: command.Watermark, HoldChange: command.HoldChange, Generation: command.Generation, NewDescriptor: command.NewDescriptor,
		SplitMerge: command.SplitMerge, MemberRuns: command.MemberRuns, LineageId: command.LineageId, GroupSizes: command.GroupSizes,
		Resolutions: command.Resolutions, Mutations: command.Mutations, Records: command.Records, RollbackFences: command.RollbackFences, RepeatFences: command.RepeatFences,
	}
	if known.SizeVT() != command.SizeVT() {
		return diskspace.Replication
	}
	for _, mutation := range command.Mutations {
		switch mutation.Kind {
		case wire.MutationKind_MUTATION_KIND_DELETE, wire.MutationKind_MUTATION_KIND_REJECTED, wire.MutationKind_MUTATION_KIND_BATCH_RESULT:
		default:
			return diskspace.Replication
		}
	}
	for _, record := range command.Records {
		for _, write := range record.Writes {
			if !write.IsDelete {
				return diskspace.Replication
			}
		}
	}
	if len(command.Mutations)+len(command.Records) > 0 {
		return diskspace.Deletion
	}
	return diskspace.Quorum
}

// reserveLockedBytes sets the reservation of slot to byteCount.
func (w *worker) reserveLockedBytes(slot *slot, byteCount int64) {
	if byteCount != slot.lockedBytes {
		w.store.config.Space.AdjustReservation(byteCount - slot.lockedBytes)
		slot.lockedBytes = byteCount
	}
}
