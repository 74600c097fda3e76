/*
 * The resolved timestamp and the cursor of a watch (W1 to W3), in internal/replica/shard/poll.go and lineage.go.
 *
 * One consumer follows one key. Every reading of a clock is arbitrary, which covers wrong, stepped and frozen clocks.
 * After a failover the deposed leader answers polls for ever, as one whose frozen clock keeps its lease would.
 * lease.pml shows what is assumed here: a successor starts above the ceiling, or after a transfer above the high-water mark.
 * A split moves the key to the right half. A rollback returns all disks to a copy. A set of timestamps is a bit mask.
 */

#include "common.h"

#define NO_RAISED_HIGH_WATER 1
#define ABOVE_CEILING        2
#define IGNORE_PENDING_WRITE 3
#define POLL_AFTER_TRANSFER  4
#define POLL_DURING_SPLIT    5
#define STAMP_NOT_ACQUIRED   6
#define IGNORE_LAST_STAMP    7
#define IGNORE_END_STAMP     8
#define ID_FROM_TERM         9
#define SPLIT_DROPS_LINEAGES 10

#ifndef MAX_TIMESTAMP
#define MAX_TIMESTAMP 5
#endif
#define MAX_LINEAGE 3
#define MAX(a, b)          ((a) > (b) -> (a) : (b))
#define THROUGH(timestamp) (ONLY((timestamp) + 1) - 1)

/* The shard as one leader has it. endStamp is 0 unless that lineage has ended. */
typedef Shard {
	byte versions, applied, highWater, ceiling;
	byte lineage, lastStamp[MAX_LINEAGE + 1], endStamp[MAX_LINEAGE + 1]
}
#define CURRENT 0
#define DEPOSED 1
#define COPY    2
/* One with lineage 0 does not exist. */
Shard shards[3];
#define current shards[CURRENT]

/* The timestamps of the proposed write and of the proposed split, or 0. */
byte pendingWrite, pendingSplit;
byte lastLineage;
bool hasRolledBack;

/* The consumer. */
byte resolved, cursorLineage, cursorStamp, delivered;

hidden byte lineageID, given, timestamp;

inline copyShard(to, from) {
	shards[to].versions = shards[from].versions; shards[to].applied = shards[from].applied;
	shards[to].highWater = shards[from].highWater; shards[to].ceiling = shards[from].ceiling; shards[to].lineage = shards[from].lineage;
	for (lineageID : 1 .. MAX_LINEAGE) {
		shards[to].lastStamp[lineageID] = shards[from].lastStamp[lineageID]; shards[to].endStamp[lineageID] = shards[from].endStamp[lineageID]
	}
	skip
}

/* The first entry of a new leader. An ID is random, so it differs from those of an undone history. */
inline applyFloor(floor) {
	current.lastStamp[current.lineage] = current.applied; current.endStamp[current.lineage] = floor;
	current.applied = floor; current.highWater = current.applied; current.ceiling = MAX(current.ceiling, current.applied);
	lastLineage++; current.lineage = (IS_MUTANT(ID_FROM_TERM) -> current.lineage + 1 : lastLineage);
	pendingWrite = 0; pendingSplit = 0
}

#define LIMIT(leader) MAX(shards[leader].ceiling, shards[leader].applied)
#define CONTINUES(leader) (cursorLineage == 0 || cursorLineage == shards[leader].lineage || (shards[leader].endStamp[cursorLineage] != 0 && \
	(cursorStamp <= shards[leader].lastStamp[cursorLineage] || IS_MUTANT(IGNORE_LAST_STAMP)) && \
	(resolved <= shards[leader].endStamp[cursorLineage] || IS_MUTANT(IGNORE_END_STAMP))))

/* A poll up to the clock, which is as well a page of a catch-up or a scan at that timestamp. */
inline poll(leader, clock) {
	given = (IS_MUTANT(STAMP_NOT_ACQUIRED) -> resolved : MAX(resolved, cursorStamp));
	timestamp = MAX(clock, resolved);
	WHEN(leader == CURRENT && pendingWrite != 0 && pendingWrite <= timestamp && !IS_MUTANT(IGNORE_PENDING_WRITE)) timestamp = pendingWrite - 1 DONE;
	WHEN(timestamp >= resolved && (MAX(given, timestamp) <= LIMIT(leader) || IS_MUTANT(ABOVE_CEILING)))
		WHEN(!IS_MUTANT(NO_RAISED_HIGH_WATER)) shards[leader].highWater = MAX(shards[leader].highWater, MAX(given, timestamp)) DONE;
		if
		:: CONTINUES(leader) ->
			/* The consumer has exactly the versions of this history. */
			assert(delivered == (shards[leader].versions & THROUGH(resolved)));
			delivered = shards[leader].versions & THROUGH(timestamp);
			resolved = timestamp; cursorLineage = shards[leader].lineage; cursorStamp = shards[leader].applied
		:: else -> assert(hasRolledBack)
		fi
	DONE
}

#define CAN_ELECT(floor) (lastLineage < MAX_LINEAGE && (floor) <= MAX_TIMESTAMP)
#define IS_SERVING       (pendingSplit == 0)

proctype runWithClock(byte clock) {
end:
	do
	STEP(IS_SERVING && pendingWrite == 0 && MAX(clock, current.highWater + 1) <= current.ceiling)
		current.highWater = MAX(clock, current.highWater + 1); pendingWrite = current.highWater END
	STEP(IS_SERVING || IS_MUTANT(POLL_DURING_SPLIT)) poll(CURRENT, clock) END
	STEP(shards[DEPOSED].lineage != 0) poll(DEPOSED, clock) END
	od
}

proctype runCluster() {
end:
	do
	STEP(current.ceiling < MAX_TIMESTAMP) current.ceiling++ END
	STEP(pendingWrite != 0)
		/* No version follows a resolved timestamp at or above it. */
		assert(hasRolledBack || pendingWrite > resolved);
		ADD(current.versions, pendingWrite); current.applied = pendingWrite; pendingWrite = 0 END
	/* A failover. It loses the pending entries. */
	STEP(CAN_ELECT(LIMIT(CURRENT) + 1)) copyShard(DEPOSED, CURRENT); timestamp = LIMIT(CURRENT) + 1; applyFloor(timestamp) END
	/* A transfer. */
	STEP(CAN_ELECT(current.highWater + 1))
		WHEN(IS_MUTANT(POLL_AFTER_TRANSFER)) copyShard(DEPOSED, CURRENT) DONE;
		timestamp = current.highWater + 1; applyFloor(timestamp) END
	/* A split's entry carries the high-water mark, and the right half's first leader starts above that. */
	STEP(IS_SERVING && CAN_ELECT(current.highWater + 1)) pendingSplit = current.highWater + 1 END
	STEP(pendingSplit != 0 && pendingWrite == 0)
		timestamp = pendingSplit; applyFloor(timestamp);
		WHEN(IS_MUTANT(SPLIT_DROPS_LINEAGES)) current.endStamp[1] = 0 DONE END
	STEP(shards[COPY].lineage == 0) copyShard(COPY, CURRENT) END
	STEP(shards[COPY].lineage != 0 && !hasRolledBack && CAN_ELECT(LIMIT(COPY) + 1))
		hasRolledBack = true; shards[DEPOSED].lineage = 0; copyShard(CURRENT, COPY); timestamp = LIMIT(CURRENT) + 1; applyFloor(timestamp) END
	od
}

init {
	byte clock;
	atomic {
		current.lineage = 1; lastLineage = 1;
		run runCluster();
		for (clock : 0 .. MAX_TIMESTAMP) { run runWithClock(clock) }
	}
}
