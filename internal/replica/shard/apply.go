package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
	"github.com/driftproof/driftproof/internal/wire"
)

// applyEntries adds committed entries and the resulting state to the host's batch.
func (r *Replica) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if err := r.applyEntry(entry); err != nil {
			r.host.Fail(fmt.Errorf("shard %d, entry %d: %w", r.state.Shard.ShardId, entry.GetIndex(), err))
			return
		}
		r.state.AppliedIndex, r.state.AppliedTerm = entry.GetIndex(), entry.GetTerm()
		if r.state.Shard.HasRemoved(r.Member.ID()) {
			break
		}
	}
	r.host.Batch().PutState(r.state)
}

// decodeEntry fills command, which shares memory with entry. change is nil unless the entry changes the members.
func decodeEntry(entry *raftpb.Entry, command *wire.Command) (change *raftpb.ConfChangeV2, err error) {
	data := entry.Data
	switch entry.GetType() {
	case raftpb.EntryNormal:
	case raftpb.EntryConfChangeV2:
		change = &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, err
		}
		data = change.Context
	default:
		return nil, fmt.Errorf("entry type %s is not supported", entry.GetType())
	}
	return change, command.UnmarshalVTUnsafe(data)
}

// DecodeCommand returns the command of entry, and shares memory with it. A leader's first entry has none, and gives nil.
func DecodeCommand(entry *raftpb.Entry) (*wire.Command, error) {
	if len(entry.Data) == 0 {
		return nil, nil
	}
	command := &wire.Command{}
	_, err := decodeEntry(entry, command)
	return command, err
}

func (r *Replica) applyEntry(entry *raftpb.Entry) error {
	if len(entry.Data) == 0 {
		return nil
	}
	var command wire.Command
	change, err := decodeEntry(entry, &command)
	if err != nil {
		return err
	}
	if err := checkCommand(&command, change != nil, r.state); err != nil {
		return err
	}
	if l := r.leader; l != nil && entry.GetTerm() == l.Term {
		if err := l.recordApplied(&command); err != nil {
			return err
		}
	}
	if err := r.applyRecords(&command); err != nil {
		return err
	}
	location := r.log.LocateData(entry)
	for _, mutation := range command.Mutations {
		if err := r.applyMutation(mutation, command.Ceiling, location.LocatePart(entry.Data, mutation.Value)); err != nil {
			return err
		}
	}
	lastTimestamp := r.state.AppliedTimestamp
	r.state.AppliedTimestamp = max(r.state.AppliedTimestamp, command.MinAppliedTimestamp)
	r.applyLineage(&command, lastTimestamp)
	if command.Fence != nil {
		r.applyFence(command.Fence)
	}
	if command.Fence != nil || len(command.GroupSizes) > 0 {
		r.applyGroupSizes(command.GroupSizes)
	}
	r.applyRollbackFences(command.RollbackFences)
	r.state.RepeatFences = mergeRepeatFences(r.state.Watermark, r.state.RepeatFences, command.RepeatFences)
	if command.Generation == r.state.Shard.Generation {
		r.applyWatermark(command.Watermark, command.HoldChange)
		if command.SplitMerge != nil {
			if command.SplitMerge.Created != nil {
				r.recordSplit(entry)
			}
			r.applySplitMerge(command.SplitMerge.CloneVT())
		} else if change != nil {
			r.state.Shard, r.state.SplitOffShardId = command.NewDescriptor.CloneVT(), 0
			r.state.MemberRuns = consensus.MergeMemberRuns(r.state.Shard, r.state.MemberRuns, command.MemberRuns)
			r.Member.ApplyConfChange(change)
		}
	}
	return nil
}

func (d *shardData) applyMutation(mutation *wire.Mutation, ceiling uint64, location valuefile.Location) error {
	if err := d.checkMutation(mutation, ceiling); err != nil {
		return err
	}
	d.state.AppliedTimestamp = mutation.Timestamp
	d.storeMutation(mutation, location)
	return nil
}

func (d *shardData) storeMutation(mutation *wire.Mutation, location valuefile.Location) {
	d.state.HasExpiries = d.state.HasExpiries || mutation.ExpiresAt != 0
	d.recordGarbage(mutation.Timestamp)
	batch, shard, tenant := d.host.Batch(), d.state.Shard.ID(), keyspace.TenantID(mutation.TenantId)
	var request keyspace.RequestID
	copy(request[:], mutation.RequestId)
	if mutation.RecordRetry {
		batch.PutRetryRecord(shard, tenant, mutation.Key, request, makeRetryRecord(mutation))
	}
	if mutation.StoresVersion() {
		batch.PutLoggedVersion(shard, tenant, mutation.Key, makeVersion(mutation), request, location)
	}
}

func makeVersion(mutation *wire.Mutation) mvcc.Version {
	return mvcc.Version{
		Timestamp: hlc.Timestamp(mutation.Timestamp),
		Deleted:   mutation.Kind == wire.MutationKind_MUTATION_KIND_DELETE,
		Value:     mutation.Value,
		ExpiresAt: hlc.Timestamp(mutation.ExpiresAt),
	}
}

func (d *shardData) putFence(fence *wire.Fence) {
	d.recordFence(fence)
	d.host.Batch().PutFence(d.state.Shard.ID(), fence)
}

func (d *shardData) applyFence(fence *wire.Fence) {
	d.putFence(fence)
	// The purge of an empty lifetime is repeated at the watermark, because a replica of cluster version 2 skips this one.
	// safeguard: N4-purge-below-watermark
	if isPurgeable(fence, d.state.Watermark, d.holds) || hasEmptyLifetime(fence) {
		d.host.Batch().PurgeTenant(d.view.Span, keyspace.TenantID(fence.TenantId))
	} else if isDeletedAt(fence, d.state.Watermark) {
		d.updateHeldFences()
	}
}

func (d *shardData) applyWatermark(watermark uint64, change *wire.HoldChange) {
	if previous, previousHolds := d.state.Watermark, d.holds; watermark > previous || change != nil {
		d.applyHoldChange(change)
		d.state.Watermark, d.state.IsWatermarkEarly = max(previous, watermark), d.state.IsWatermarkEarly && watermark <= previous
		d.view.watermark.Store(d.state.Watermark)
		d.purgeTenants(previous, previousHolds)
	}
}

// purgeTenants removes the tenants that have become purgeable since the shard had previousWatermark and previousHolds (N4).
func (d *shardData) purgeTenants(previousWatermark uint64, previousHolds mvcc.Holds) {
	var passed []keyspace.TenantID
	for tenant, fence := range d.fences {
		if !isPurgeable(fence, previousWatermark, previousHolds) && isPurgeable(fence, d.state.Watermark, d.holds) {
			passed = append(passed, tenant)
		}
	}
	slices.Sort(passed)
	for _, tenant := range passed {
		d.host.Batch().PurgeTenant(d.view.Span, tenant)
	}
	d.updateHeldFences()
}
