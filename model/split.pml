/*
 * The rules of internal/replica/shard/skipped_split.go, for a chain of splits on three nodes: shard 0 splits off
 * shard 1, which splits off shard 2. Shard 0 may replace one replica, each node may crash, and one disk may be lost.
 *
 * An unsplit replica spans the keys of all later shards. The Raft log is durable, and the engine falls back to
 * its last flush in a crash. When no step is left, every remaining node must have each shard that a split created.
 */

#define SHARD_COUNT 3
#define NODE_COUNT  3
#define NO_NODE     NODE_COUNT

/* -DMUTANT=NAME removes one safeguard. */
#define SNAPSHOT_OVER_LOGGED_SPLIT   1
#define REMOVE_BEFORE_ESTABLISHMENT  2
#define DESTROY_BEFORE_REPLAY        3
#define RIGHT_HALF_BEFORE_LEFT       4
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

/* A replica's state in the engine. */
#define STATELESS 0
#define UNSPLIT   1
#define SPLIT     2

byte applied[NODE_COUNT * SHARD_COUNT];
byte flushed[NODE_COUNT * SHARD_COUNT];
/* Bit masks of the nodes whose log holds the shard's first entry, its split entry, and a commit index at or above that. */
byte acknowledged[SHARD_COUNT], logged[SHARD_COUNT], learned[SHARD_COUNT];
byte crashed;
/* A sender may have applied an entry that a majority has acknowledged. Progress must not depend on that. */
bool isCommitKnown = true;
byte lostNode = NO_NODE, removedNode = NO_NODE;

#define APPLIED(node, shard) applied[(node) * SHARD_COUNT + shard]
#define FLUSHED(node, shard) flushed[(node) * SHARD_COUNT + shard]
#define CONTAINS(mask, node) (((mask) >> (node)) & 1)
#define IS_MAJORITY(mask) (((mask) & ((mask) - 1)) != 0)

#define IS_MEMBER(node, shard) (node != lostNode && (shard != 0 || node != removedNode))
#define HAS_STATE(node, shard) (IS_MEMBER(node, shard) && APPLIED(node, shard) != STATELESS)
/* The replacement in shard 0 is a fourth node, which starts from a snapshot after the split. */
#define HAS_REPLACEMENT(shard) (shard == 0 && removedNode != NO_NODE)
#define HAS_LEADER(shard) (HAS_STATE(0, shard) + HAS_STATE(1, shard) + HAS_STATE(2, shard) + HAS_REPLACEMENT(shard) >= 2)
/* findRequiredNeighbour and checkRequiredNeighbour */
#define LACKS_NEIGHBOUR(source, shard) (shard > 0 && !(isCommitKnown && IS_MAJORITY(acknowledged[shard])) && \
	APPLIED(source, shard - 1) != STATELESS && IS_MEMBER(node, shard - 1) && APPLIED(node, shard - 1) == STATELESS)
#define IS_SOURCE(source, shard, state) (lostNode != source && APPLIED(source, shard) == state && \
	(state == SPLIT || !LACKS_NEIGHBOUR(source, shard) || IS_MUTANT(RIGHT_HALF_BEFORE_LEFT)))
#define HAS_SOURCE(shard, state) ((HAS_REPLACEMENT(shard) && state == SPLIT) || \
	IS_SOURCE(0, shard, state) || IS_SOURCE(1, shard, state) || IS_SOURCE(2, shard, state))

/* claims.reserve */
#define OVERLAPS_EARLIER ((shard > 0 && APPLIED(node, 0) == UNSPLIT) || (shard > 1 && APPLIED(node, 1) == UNSPLIT))
#define OVERLAPS_LATER   ((shard < 1 && APPLIED(node, 1) != STATELESS) || (shard < 2 && APPLIED(node, 2) != STATELESS))
#define ACCEPTS(state) (IS_MEMBER(node, shard) && APPLIED(node, shard) < state && HAS_SOURCE(shard, state) && \
	!OVERLAPS_EARLIER && (state == SPLIT || !OVERLAPS_LATER))
#define MUST_APPLY_SPLIT (APPLIED(node, shard) == UNSPLIT && CONTAINS(logged[shard], node) && !IS_MUTANT(SNAPSHOT_OVER_LOGGED_SPLIT))
#define HAS_UNAPPLIED_SPLIT (APPLIED(node, shard) == UNSPLIT && CONTAINS(learned[shard], node))
#define MAY_SPLIT (shard < SHARD_COUNT - 1 && IS_MAJORITY(acknowledged[shard]))

hidden byte nodeIndex, shardIndex;

#define COPY_STATES(TO, FROM) for (shardIndex : 0 .. SHARD_COUNT - 1) { TO(node, shardIndex) = FROM(node, shardIndex) }; skip

/* A snapshot and a destruction both flush the engine. */
inline storeDurably(state) {
	APPLIED(node, shard) = state;
	COPY_STATES(FLUSHED, APPLIED)
}

proctype runReplica(byte node; byte shard) {
end:
	do
	:: d_step { HAS_STATE(node, shard) && HAS_LEADER(shard) && !CONTAINS(acknowledged[shard], node) ->
		acknowledged[shard] = acknowledged[shard] | (1 << node) }

	/* planSplitMerge, and the replication of its entry */
	:: d_step { HAS_STATE(node, shard) && HAS_LEADER(shard) && MAY_SPLIT && APPLIED(node, shard) == UNSPLIT && !CONTAINS(logged[shard], node) ->
		logged[shard] = logged[shard] | (1 << node) }
	:: d_step { HAS_STATE(node, shard) && HAS_LEADER(shard) && IS_MAJORITY(logged[shard]) && CONTAINS(logged[shard] & ~learned[shard], node) ->
		learned[shard] = learned[shard] | (1 << node) }

	/* applySplitMerge */
	:: d_step { node != lostNode && HAS_UNAPPLIED_SPLIT -> APPLIED(node, shard) = SPLIT; APPLIED(node, shard + 1) = UNSPLIT }

	/* beginInstallation and commitSkippedSplit */
	:: d_step { ACCEPTS(UNSPLIT) -> storeDurably(UNSPLIT) }
	:: d_step { ACCEPTS(SPLIT) && !MUST_APPLY_SPLIT -> storeDurably(SPLIT) }
	:: d_step { ACCEPTS(SPLIT) && MUST_APPLY_SPLIT && !CONTAINS(learned[shard], node) -> learned[shard] = learned[shard] | (1 << node) }

	/* awaitsSplitOffShard */
	:: d_step { shard == 0 && removedNode == NO_NODE && HAS_LEADER(0) && HAS_SOURCE(0, SPLIT) &&
			(IS_MAJORITY(acknowledged[1]) || IS_MUTANT(REMOVE_BEFORE_ESTABLISHMENT)) ->
		removedNode = node }

	/* Replica.IsRemoved and destroyReplica */
	:: d_step { shard == 0 && node == removedNode && node != lostNode && APPLIED(node, shard) != STATELESS &&
			(!HAS_UNAPPLIED_SPLIT || IS_MUTANT(DESTROY_BEFORE_REPLAY)) ->
		storeDurably(STATELESS) }
	od
}

proctype runNode(byte node) {
end:
	do
	:: d_step { !CONTAINS(crashed, node) -> crashed = crashed | (1 << node); COPY_STATES(APPLIED, FLUSHED) }
	:: d_step { lostNode == NO_NODE -> lostNode = node }
	:: d_step { isCommitKnown -> isCommitKnown = false }
	od
}

init {
	byte node;
	atomic {
		for (node : 0 .. NODE_COUNT - 1) {
			APPLIED(node, 0) = UNSPLIT; FLUSHED(node, 0) = UNSPLIT;
			run runNode(node); run runReplica(node, 0); run runReplica(node, 1); run runReplica(node, 2)
		}
	}
	timeout;
	d_step {
		for (nodeIndex : 0 .. NODE_COUNT - 1) {
			for (shardIndex : 1 .. SHARD_COUNT - 1) {
				assert(nodeIndex == lostNode || learned[shardIndex - 1] == 0 || APPLIED(nodeIndex, shardIndex) != STATELESS)
			}
		}
		skip
	}
}
