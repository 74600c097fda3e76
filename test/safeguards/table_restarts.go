package main

// These match the output of a protocol script.
const (
	lostEntry = `invariant violated: n\d lacks committed entry`
	// earlyActivation is a member that takes part although the script expects it to be silent.
	earlyActivation = `(?s)n\d: silent.*n\d: (follower|precandidate|leader)`
	// needlessWait is the reverse.
	needlessWait = `(?s)n\d: leader.*n\d: [^\n]*unconfirmed`
)

// restartSafeguards are the rules R1 to R5 of docs/protocol-rules.md.
var restartSafeguards = []safeguard{
	{
		name: "R1-unconfirmed-at-start", guard: inSimulation("TestCopiedDiskWaitsForAVoterThatJoinedAfterTheCopy"), expected: wrongRead,
		edits: []edit{skipRecovery},
	},
	{
		name: "R1-no-acknowledgement", guard: inSimulation("TestDeposedLeaderDoesNotCountACopiedDisk"), expected: `(durability|exact-reads) violated`,
		edits: []edit{replace("case !m.activate() ||", "case !m.activate() && m.host.Conditions().WaitsForLeases ||")},
	},
	{
		name: "R2-sole-voter", guard: inScript("sole_voter"), expected: lostEntry,
		edits: []edit{replace("!host.IsUnreplicated()", "false")},
	},
	{
		name: "R2-entry-bound", guard: inScript("rolled_back_voter"), expected: lostEntry,
		edits: []edit{replace("m.recovery.isCoveredBy(last)", "true")},
	},
	{
		name: "R2-term", guard: inScript("double_vote"), expected: `invariant violated: n1 and n3 both led term`,
		edits: []edit{replace("max(hardState.Term, term), uint64(m.id)", "max(hardState.Term, term), 0")},
	},
	{
		name: "R2-floor", guard: inScript("forgotten_ceiling"), expected: `invariant violated: the floor of n3 is not above`,
		edits: []edit{replace("uint64(host.Conditions().Peers.MaxGranted)", "0")},
	},
	{
		name: "R2-query-after-restart", guard: inScript("answers_straddle_restart"), expected: lostEntry,
		edits: []edit{replace("peers.GetPeer(member.Node()).AdmittedAt, ", "")},
	},
	{
		name: "R2-own-query", guard: inScript("answer_to_earlier_run"), expected: earlyActivation,
		edits: []edit{
			replace("if lease.BootID(answer.Query.GetBootId())", "if false && lease.BootID(answer.Query.GetBootId())"),
		},
	},
	{
		name: "R2-newest-descriptor", guard: inScript("forgotten_replacement"), expected: lostEntry,
		edits: []edit{replace("append(slices.Clip(s), own).listRequired", "answerSet{own}.listRequired")},
	},
	{
		name: "R2-pending-promotion", guard: inScript("pending_promotion"), expected: earlyActivation,
		edits: []edit{replace(" || hasPendingPromotion)", ")")},
	},
	{
		name: "R2-learner-reports-commit", guard: inScript("pending_promotion"), expected: needlessWait,
		edits: []edit{replace("!m.state.Shard.FindByID(m.id).IsVoter()", "false")},
	},
	{
		name: "R2-departing-member", guard: inScript("replacement"), expected: earlyActivation,
		edits: []edit{replace("member.Role != wire.Role_ROLE_LEARNER", "member.IsVoter()")},
	},
	{
		name: "R2-destroyed-voter", guard: inScript("destroyed_member"), expected: earlyActivation,
		edits: []edit{replace(" || (answer.IsDestroyed && member.IsVoter())", "")},
	},
	{
		name: "R2-falling-bound", guard: inScript("falling_bound"), expected: `entry-bound=6/13`,
		edits: []edit{replace("if !r.isCoveredBy(bound.LastEntry) {", "if !r.isBounded() {")},
	},
	{
		name: "R2-learner-majority", guard: inScript("learner"), expected: earlyActivation,
		edits: []edit{replace("answer != nil && answer.IsConfirmed && answer.Term == leader.Term", "answer == nil || true")},
	},
	{
		name: "R2-learner-promotion", guard: inScript("learner"), expected: earlyActivation,
		edits: []edit{replace(" && !leader.HasPendingPromotion", "")},
	},
	{
		name: "R2-lost-node", guard: inScript("lost_node"), expected: needlessWait,
		edits: []edit{replace("host.IsNodeLost(member.Node())", "false")},
	},
	{
		name: "R3-applied-entry", guard: inScript("rolled_back_voter"), expected: lostEntry,
		edits: []edit{replace("!r.isCoveredBy(&wire.EntryID{Index: m.state.AppliedIndex, Term: m.state.AppliedTerm})", "!r.isBounded()")},
	},
	{
		name: "R3-frozen-shard", guard: inScript("frozen_shard"), expected: `unconfirmed entry-bound`,
		edits: []edit{replace("!m.state.Merge.IsFrozen()", "true")},
	},
	{
		name: "R3-follower-read", guard: inSimulation("TestUnconfirmedCopyAnswersNoFollowerRead"), expected: `the unconfirmed copy answered`,
		edits: []edit{replace(" && r.Member.IsConfirmed()", "")},
	},
	{
		name: "R4-no-message", guard: inScript("checkpoint_excludes_messages"), expected: `n1: leader term=6 last=6/13 applied=13`,
		edits: []edit{replace("return p.host.Conditions().Peers.IsExcluded(node)", "return false")},
	},
	{
		name: "R4-same-runs", guard: inScript("checkpoint_restarted_peer"), expected: earlyActivation,
		edits: []edit{replace("case lease.BootID(", "case false && lease.BootID(")},
	},
	{
		name: "R4-one-silent-peer", guard: inScript("checkpoint_two_silent_peers"), expected: `unconfirmed awaits=n4`,
		edits: []edit{replace("if len(unlisted) > 1 {", "if len(unlisted) > 1 { return unlisted[0] }\n	if false {")},
	},
	{
		name: "R4-no-destroyed-member", guard: inScript("checkpoint_destroyed_member"), expected: earlyActivation,
		edits: []edit{replace("{ return answer.IsDestroyed }", "{ return false }")},
	},
	{
		name: "R4-confirmed-spans", guard: inScript("checkpoint_unconfirmed_span"), expected: earlyActivation,
		edits: []edit{replace(" || !c.Spans.Covers(shard.Span())", "")},
	},
	{
		name: "R4-not-for-catalog", guard: inScript("checkpoint_catalog"), expected: earlyActivation,
		edits: []edit{replace(" || shard.ID() == keyspace.CatalogShard", "")},
	},
	{
		name: "R5-durable-observed-sync", guard: inScript("observed_run"), expected: earlyActivation,
		edits: []edit{replace("!host.Conditions().Peers.GetPeer(from).IsObservedSyncDurable", "false")},
	},
	{
		name: "R5-recorded-run", guard: inScript("recorded_run"), expected: lostEntry,
		edits: []edit{replace("return !history.Includes(recorded)", "return false")},
	},
}
