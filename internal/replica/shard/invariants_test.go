package shard

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// applyHost implements the part of Host that a follower uses to apply writes.
type applyHost struct {
	Host
	batch   *mvcc.Batch
	failure error
}

func (h *applyHost) Batch() *mvcc.Batch { return h.batch }

func (h *applyHost) Fail(err error) { h.failure = err }

func addUnknownField(message proto.Message) {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
}

func openTestEngine(t *testing.T) *mvcc.Engine {
	engine, err := mvcc.Open("engine", mvcc.Options{FS: vfs.NewMem(), MemoryBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

func TestInvalidCommandStopsTheNode(t *testing.T) {
	const tenant, generation, appliedTimestamp, ceiling = 5, 3, 100, 200
	// input is a valid put until a test case modifies it.
	type input struct {
		replica  *Replica
		command  *wire.Command
		mutation *wire.Mutation
	}
	setSplitMerge := func(in input, shardID, generation uint64) {
		in.command.Mutations, in.command.SplitMerge = nil, &wire.SplitMerge{Shard: &wire.Descriptor{ShardId: shardID, Generation: generation}}
	}
	engine := openTestEngine(t)
	for name, test := range map[string]struct {
		modify        func(input)
		expectedError string
	}{
		"valid":                      {func(input) {}, ""},
		"at_ceiling":                 {func(in input) { in.mutation.Timestamp = ceiling }, ""},
		"continued_transaction":      {func(in input) { in.mutation.Timestamp, in.mutation.ContinuesTransaction = appliedTimestamp, true }, ""},
		"unknown_kind":               {func(in input) { in.mutation.Kind = wire.MutationKind(len(wire.MutationKind_name)) }, "this build does not know"},
		"negative_kind":              {func(in input) { in.mutation.Kind = -1 }, "this build does not know"},
		"unknown_mutation_field":     {func(in input) { addUnknownField(in.mutation) }, "this build does not know"},
		"unknown_command_field":      {func(in input) { addUnknownField(in.command) }, "this build does not know"},
		"unknown_fence_field":        {func(in input) { in.command.Fence = &wire.Fence{}; addUnknownField(in.command.Fence) }, "this build does not know"},
		"unknown_split_merge_field":  {func(in input) { setSplitMerge(in, 2, generation+1); addUnknownField(in.command.SplitMerge) }, "this build does not know"},
		"repeated_timestamp":         {func(in input) { in.mutation.Timestamp = appliedTimestamp }, "timestamp 100 is not above"},
		"unordered_mutations":        {func(in input) { in.command.Mutations = append(in.command.Mutations, in.mutation) }, "applied stamp 101"},
		"above_ceiling":              {func(in input) { in.mutation.Timestamp = ceiling + 1 }, "at most the ceiling 200"},
		"outside_span":               {func(in input) { in.mutation.TenantId++ }, "outside the shard's span"},
		"after_fence":                {func(in input) { in.replica.fences[tenant] = &wire.Fence{} }, "follows the fence of tenant 5"},
		"watermark_above_stamp":      {func(in input) { in.command.Watermark = ceiling }, "is above the stamp"},
		"fence_above_stamp":          {func(in input) { in.command.Fence = &wire.Fence{Timestamp: ceiling} }, "is above the stamp"},
		"descriptor_in_normal_entry": {func(in input) { in.command.NewDescriptor = in.replica.state.Shard }, "whether the members change"},
		"write_to_frozen_shard":      {func(in input) { in.replica.state.Merge = &wire.Merge{Phase: wire.MergePhase_MERGE_PHASE_FROZEN} }, "frozen shard"},
		"falling_generation":         {func(in input) { setSplitMerge(in, 2, generation-1) }, "by generation 2"},
		"other_shard":                {func(in input) { setSplitMerge(in, 9, generation+1) }, "of shard 9"},
		"split_inside_key_group": {func(in input) {
			setSplitMerge(in, 2, generation+1)
			grouped := keyspace.MakeTenantID(tenant, keyspace.GroupRule{Delimiter: '/', Depth: 1})
			in.command.SplitMerge.Created = &wire.Descriptor{StartKey: keyspace.MakeKey(grouped, []byte("g/b"))}
		}, `would divide key group "g/"`},
		"change_of_sealed_shard": {func(in input) {
			setSplitMerge(in, 2, generation+1)
			in.replica.state.Merge = &wire.Merge{Phase: wire.MergePhase_MERGE_PHASE_SEALED}
		}, "sealed shard"},
	} {
		t.Run(name, func(t *testing.T) {
			span, host := keyspace.TenantSpan(tenant), &applyHost{batch: engine.NewBatch()}
			state := &wire.ShardState{
				Shard: &wire.Descriptor{ShardId: 2, Generation: generation, StartKey: span.Start, EndKey: span.End}, AppliedTimestamp: appliedTimestamp,
			}
			replica := &Replica{Member: &consensus.Member{}, log: &raftlog.Group{}, shardData: newShardData(nil, host, mvcc.StoredShard{State: state})}
			mutation := &wire.Mutation{Kind: wire.MutationKind_MUTATION_KIND_PUT, TenantId: tenant, Key: []byte("key"), Timestamp: appliedTimestamp + 1}
			command := &wire.Command{Generation: generation, Ceiling: ceiling, Mutations: []*wire.Mutation{mutation}}
			test.modify(input{replica, command, mutation})
			data, err := command.MarshalVT()
			require.NoError(t, err)

			replica.applyEntries([]*raftpb.Entry{{Index: new(uint64(1)), Data: data}, {Index: new(uint64(2))}})
			if test.expectedError == "" {
				require.NoError(t, host.failure)
				require.EqualValues(t, 2, state.AppliedIndex)
			} else {
				require.ErrorContains(t, host.failure, test.expectedError, "the node did not stop with %q", test.expectedError)
				require.Zero(t, state.AppliedIndex)
			}
		})
	}
}
