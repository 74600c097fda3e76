/*
 * The merge protocol of internal/replica/shard/merge.go, for a row of three shards on two nodes.
 *
 * A leader's step is a committed entry that is conditional on its own shard's state. It learns
 * the other shard's state from one node's replica, which may lag, and falls back in a crash.
 * When no step is left, no shard may be locked, frozen or sealed.
 */

#define SHARD_COUNT 3
#define NODE_COUNT  2
#ifndef MAX_REQUESTS
#define MAX_REQUESTS 2
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define ABORT_WHILE_LOCKED      1
#define SEAL_WITHOUT_FLUSH      2
#define FLUSH_WITHOUT_LOCK      3
#define ABSORB_FROZEN_SHARD     4
#define UNLOCK_ON_TIMEOUT       5
#define FREEZE_WITHOUT_TIMEOUT  6
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

#define IDLE     0
#define LOCKED   1
#define FROZEN   2
#define SEALED   3
#define ABSORBED 4

/* A shard's state is one number. A locked shard records its partner, and the partner's generation. */
#define MAKE_STATE(phase, generation) ((phase) | ((generation) << 3))
#define MAKE_LOCK(generation, partner, partnerGeneration) (MAKE_STATE(LOCKED, generation) | ((partner) << 7) | ((partnerGeneration) << 9))
#define PHASE_OF(state)              ((state) & 7)
#define GENERATION_OF(state)         (((state) >> 3) & 15)
#define PARTNER_OF(state)            (((state) >> 7) & 3)
#define PARTNER_GENERATION_OF(state) ((state) >> 9)
#define IS_FROZEN(state) (PHASE_OF(state) == FROZEN || PHASE_OF(state) == SEALED)
#define IS_LOCKED_FOR(left, right, state) \
	(PHASE_OF(left) == LOCKED && PARTNER_OF(left) == right && PARTNER_GENERATION_OF(left) == GENERATION_OF(state))

short committed[SHARD_COUNT];
short applied[NODE_COUNT * SHARD_COUNT];
short flushed[NODE_COUNT * SHARD_COUNT];
byte reported[SHARD_COUNT]; /* The nodes that have reported a flush of the current freeze, as a bit mask. */
byte requestCount;
bool isLastNodeDown;

#define APPLIED(node, shard) applied[(node) * SHARD_COUNT + shard]
#define FLUSHED(node, shard) flushed[(node) * SHARD_COUNT + shard]
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define IS_UP(node) (node < NODE_COUNT - 1 || !isLastNodeDown)

hidden byte nodeIndex, shardIndex;

/* Replica.proposeMergeEnd */
inline endMerge(shard) {
	committed[shard] = MAKE_STATE(IDLE, GENERATION_OF(committed[shard]) + 1);
	reported[shard] = 0
}

#define COPY_STATES(TO, FROM) for (shardIndex : 0 .. SHARD_COUNT - 1) { TO(node, shardIndex) = FROM(node, shardIndex) }; skip
#define IS_LEADER(shard) (IS_UP(node) && APPLIED(node, shard) == committed[shard])
#define IS_NEIGHBOR (PHASE_OF(committed[right]) != ABSORBED && (right == left + 1 || PHASE_OF(committed[left + 1]) == ABSORBED))
#define SEES_LOCK IS_LOCKED_FOR(APPLIED(node, left), right, APPLIED(node, right))
#define HOLDS_LOCK (IS_LEADER(left) && PHASE_OF(committed[left]) == LOCKED && PARTNER_OF(committed[left]) == right)

proctype runPair(byte node; byte left; byte right) {
end:
	do
	/* evaluateChange sees only the right shard's descriptor, not its phase. */
	:: d_step { IS_LEADER(left) && PHASE_OF(committed[left]) == IDLE && IS_NEIGHBOR && requestCount < MAX_REQUESTS ->
		requestCount++;
		committed[left] = MAKE_LOCK(GENERATION_OF(committed[left]) + 1, right, GENERATION_OF(APPLIED(node, right))) }

	/* ObserveLock */
	:: d_step { IS_LEADER(right) && SEES_LOCK && PHASE_OF(committed[right]) == IDLE ->
		committed[right] = MAKE_STATE(FROZEN, GENERATION_OF(committed[right])) }
	:: d_step { IS_LEADER(right) && SEES_LOCK && (PHASE_OF(committed[right]) == IDLE || (PHASE_OF(committed[right]) == LOCKED && IS_MUTANT(ABORT_WHILE_LOCKED))) ->
		endMerge(right) }
	:: d_step { IS_LEADER(right) && PHASE_OF(committed[right]) == FROZEN && !((reported[right] >> node) & 1) && (SEES_LOCK || IS_MUTANT(FLUSH_WITHOUT_LOCK)) ->
		COPY_STATES(FLUSHED, APPLIED);
		reported[right] = reported[right] | (1 << node) }

	/* decideMerge */
	:: d_step { IS_LEADER(right) && PHASE_OF(committed[right]) == FROZEN && (reported[right] == ALL_NODES || IS_MUTANT(SEAL_WITHOUT_FLUSH)) ->
		committed[right] = MAKE_STATE(SEALED, GENERATION_OF(committed[right]));
		reported[right] = 0 }
	:: d_step { IS_LEADER(right) && PHASE_OF(committed[right]) == FROZEN && !IS_MUTANT(FREEZE_WITHOUT_TIMEOUT) ->
		endMerge(right) }

	/* ObserveMergeOutcome */
	:: d_step { HOLDS_LOCK && (GENERATION_OF(APPLIED(node, right)) > PARTNER_GENERATION_OF(committed[left]) || IS_MUTANT(UNLOCK_ON_TIMEOUT)) ->
		endMerge(left) }
	:: d_step { HOLDS_LOCK && SEES_LOCK && (PHASE_OF(APPLIED(node, right)) == SEALED || (IS_FROZEN(APPLIED(node, right)) && IS_MUTANT(ABSORB_FROZEN_SHARD))) ->
		/* The right shard never serves again, and even after a crash every node holds its final data for the left one. */
		assert(PHASE_OF(committed[right]) == SEALED);
		for (nodeIndex : 0 .. NODE_COUNT - 1) {
			assert(IS_FROZEN(FLUSHED(nodeIndex, right)) && FLUSHED(nodeIndex, left) == committed[left])
		}
		committed[right] = MAKE_STATE(ABSORBED, GENERATION_OF(committed[right]) + 1);
		endMerge(left) }
	od
}

#define APPLY(shard) \
	:: d_step { IS_UP(node) && APPLIED(node, shard) != committed[shard] -> APPLIED(node, shard) = committed[shard] }

proctype runNode(byte node) {
	bool hasCrashed;
end:
	do
	APPLY(0)
	APPLY(1)
	APPLY(2)
	:: d_step { !hasCrashed -> hasCrashed = true; COPY_STATES(APPLIED, FLUSHED) }
	:: d_step { node == NODE_COUNT - 1 && !isLastNodeDown -> isLastNodeDown = true }
	od
}

init {
	byte node, shard;
	atomic {
		for (node : 0 .. NODE_COUNT - 1) {
			run runNode(node); run runPair(node, 0, 1); run runPair(node, 1, 2); run runPair(node, 0, 2)
		}
	}
	timeout;
	for (shard : 0 .. SHARD_COUNT - 1) {
		assert(PHASE_OF(committed[shard]) == IDLE || PHASE_OF(committed[shard]) == ABSORBED)
	}
}
