package shard

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Every replica checks a command again before it applies it, and stops the node rather than store a wrong result.

func hasUnknownFields(message proto.Message) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}

// checkCommand checks all of command but its mutations against state, which precedes it.
func checkCommand(command *wire.Command, isConfChange bool, state *wire.ShardState) error {
	next, generation := command.NewDescriptor, state.Shard.Generation
	if command.SplitMerge != nil {
		next = command.SplitMerge.Shard
	}
	switch appliedTimestamp := max(state.AppliedTimestamp, command.MinAppliedTimestamp); {
	case (command.Fence != nil && hasUnknownFields(command.Fence)) || (next != nil && (hasUnknownFields(command.SplitMerge) || hasUnknownFields(next))):
		return errors.New("the command's fence, reshape or descriptor has a field that this build does not know")
		// safeguard: apply-unknown-field
	case hasUnknownFields(command):
		return errors.New("the command has a field that this build does not know")
	case isConfChange != (command.NewDescriptor != nil):
		return errors.New("the entry's type and its command disagree on whether the members change")
		// safeguard: apply-watermark
	case command.Watermark > appliedTimestamp || command.Fence.GetTimestamp() > appliedTimestamp:
		return fmt.Errorf("watermark %d or fence timestamp %d is above the stamp %d (G2, N2)", command.Watermark, command.Fence.GetTimestamp(), appliedTimestamp)
		// safeguard: apply-frozen-shard
	case state.Merge.IsFrozen() && (len(command.Mutations) > 0 || command.Fence != nil):
		return errors.New("the command writes to a frozen shard (S2)")
	case next == nil || command.Generation != generation:
	case next.ShardId != state.Shard.ShardId || next.Generation < generation:
		return fmt.Errorf("the command replaces generation %d by generation %d of shard %d", generation, next.Generation, next.ShardId)
	case state.Merge.GetPhase() == wire.MergePhase_MERGE_PHASE_SEALED:
		return errors.New("the command changes a sealed shard (S2)")
	case command.SplitMerge.GetCreated() != nil:
		return command.SplitMerge.Created.Span().Start.CheckBoundary()
	}
	return nil
}

// checkMutation requires that the state includes the earlier mutations of the command.
func (d *shardData) checkMutation(mutation *wire.Mutation, ceiling uint64) error {
	tenant, appliedTimestamp := keyspace.TenantID(mutation.TenantId), d.state.AppliedTimestamp
	switch isOrdered := mutation.Timestamp > appliedTimestamp || (mutation.ContinuesTransaction && mutation.Timestamp == appliedTimestamp); {
	// safeguard: apply-unknown-kind
	case mutation.Kind < wire.MutationKind_MUTATION_KIND_PUT || mutation.Kind > wire.MutationKind_MUTATION_KIND_BATCH_RESULT || hasUnknownFields(mutation):
		return fmt.Errorf("a mutation of kind %d has a kind or a field that this build does not know", mutation.Kind)
		// safeguard: apply-timestamp-order, ceiling-check
	case !isOrdered || mutation.Timestamp > ceiling:
		return fmt.Errorf("timestamp %d is not above the applied stamp %d and at most the ceiling %d", mutation.Timestamp, appliedTimestamp, ceiling)
	case mutation.Kind == wire.MutationKind_MUTATION_KIND_DELETE && mutation.Timestamp < mutation.ExpiresAt:
		return fmt.Errorf("the tombstone at timestamp %d precedes its expiry %d (E1)", mutation.Timestamp, mutation.ExpiresAt)
		// safeguard: apply-span
	case !d.view.Span.Contains(tenant, mutation.Key):
		return fmt.Errorf("the write at timestamp %d is outside the shard's span (S1)", mutation.Timestamp)
		// safeguard: apply-fence, tenant-fence
	case d.fences[tenant] != nil:
		return fmt.Errorf("the write at timestamp %d follows the fence of tenant %d (N2)", mutation.Timestamp, tenant)
	}
	return nil
}
