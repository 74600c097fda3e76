package main

// applySafeguards stop a node before it applies an invalid command.
var applySafeguards = []safeguard{
	{
		name: "apply-unknown-kind", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/unknown_kind"}, expected: `the node did not stop with`,
		edits: []edit{replace(" || mutation.Kind > wire.MutationKind_MUTATION_KIND_BATCH_RESULT", "")},
	},
	{
		name: "apply-unknown-field", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/unknown_command_field"}, expected: `the node did not stop with`,
		edits: []edit{replace("case hasUnknownFields(command):", "case false:")},
	},
	{
		name: "apply-timestamp-order", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/repeated_timestamp"}, expected: `the node did not stop with`,
		edits: []edit{replace("case !isOrdered ||", "case !isOrdered && false ||")},
	},
	{
		name: "apply-span", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/outside_span"}, expected: `the node did not stop with`,
		edits: []edit{replace("!d.view.Span.Contains(tenant, mutation.Key)", "false")},
	},
	{
		name: "apply-fence", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/after_fence"}, expected: `the node did not stop with`,
		edits: []edit{replace("d.fences[tenant] != nil", "false")},
	},
	{
		name: "apply-watermark", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/watermark_above_stamp"}, expected: `the node did not stop with`,
		edits: []edit{replace("command.Watermark > appliedTimestamp || ", "")},
	},
	{
		name: "apply-frozen-shard", guard: test{"internal/replica/shard", "TestInvalidCommandStopsTheNode/write_to_frozen_shard"}, expected: `the node did not stop with`,
		edits: []edit{replace("state.Merge.IsFrozen()", "false")},
	},
}
