/*
 * The expiry of a key (E1 to E3), in internal/replica/shard/expiry.go and expiry_clock.go.
 *
 * One key has three replicas, of which any may become leader at any moment. A wrong clock is slow or fast by
 * BOUND, which its node cannot detect, or fast by more, which makes it unverified. Up to MAX_WRONG clocks are wrong.
 * A clock counts as wrong until no node uses a heartbeat that it sent with the error. Clients and failovers raise
 * the high-water mark up to BOUND above any clock. A leader judges a write against all earlier ones (T12), so a write is one step.
 */

#include "common.h"

#define LEADER_CLOCK_ALONE       1
#define HIGH_WATER_AS_CLOCK      2
#define TTL_FROM_TIMESTAMP       3
#define COUNT_SILENT_PEER        4
#define DELETE_WITHOUT_CONDITION 5
#define MAJORITY_WITHOUT_LEADER  6
#define UNVERIFIED_LEADER        7
#define ELECTION_WITHOUT_SCAN    8

#ifndef MAX_WRONG
#define MAX_WRONG 1
#endif
#define BOUND      1
#define FIRST_TIME 2
#define LAST_TIME  5
#define TTL        2
/* A majority of wrong clocks may advance an expiry by the bound, and shorten a TTL by as much again. */
#define TOLERANCE (MAX_WRONG == 1 -> 0 : BOUND)

byte realTime = FIRST_TIME;
/* clock - realTime + BOUND, so that it is not negative. */
byte error[3] = BOUND;
bool isWrong[3] = (MAX_WRONG == 3);
/* The wall clock in each node's last heartbeat, its error then, and whether the leader considers the node alive. */
byte reportedWall[3];
byte reportedError[3] = BOUND;
bool isAlive[3];

byte leader;
byte highWater;

/* The key. version is 0 while it is absent, and expiresAt is 0 without an expiry. requestedUntil is real time. */
byte version, lastVersion, expiresAt, requestedUntil;
/* The leader's schedule. */
bool needsScan;
byte scheduledVersion, scheduledAt;
bool isDue;

#define CLOCK(node)       (realTime + error[node] - BOUND)
#define IS_VERIFIED(node) (error[node] <= 2 * BOUND)
#define MAX(a, b)         ((a) > (b) -> (a) : (b))
#define MIN(a, b)         ((a) < (b) -> (a) : (b))
#define FIRST             ((leader + 1) % 3)
#define SECOND            ((leader + 2) % 3)
#define COUNTS(node)      (isAlive[node] || IS_MUTANT(COUNT_SILENT_PEER))
#define HAS_PASSED(node)  (COUNTS(node) && reportedWall[node] >= scheduledAt)
/* The estimate of a peer's present clock, and the lowest time that no majority has passed. */
#define ESTIMATE(node)    (isAlive[node] -> realTime + reportedError[node] - BOUND : 255)
#define MAJORITY_TIME     MAX(MIN(ESTIMATE(FIRST), ESTIMATE(SECOND)), MIN(CLOCK(leader), MAX(ESTIMATE(FIRST), ESTIMATE(SECOND))))
#define TIMESTAMP         MAX(CLOCK(leader), highWater)

inline putKey(expiry, until) {
	expiresAt = expiry; requestedUntil = until; lastVersion++; version = lastVersion;
	WHEN(expiresAt != 0 && !isDue) scheduledVersion = version; scheduledAt = expiresAt DONE
	WHEN(expiresAt != 0 && isDue) needsScan = true DONE
}

proctype runNode(byte self) {
end:
	do
	STEP(!isWrong[self] && isWrong[0] + isWrong[1] + isWrong[2] < MAX_WRONG) isWrong[self] = true END
	STEP(isWrong[self]) error[self] = 0 END
	STEP(isWrong[self] && MAX_WRONG < 3) error[self] = BOUND END
	STEP(isWrong[self]) error[self] = 2 * BOUND END
	STEP(isWrong[self]) error[self] = 4 * BOUND END
	STEP(MAX_WRONG < 3 && isWrong[self] && error[self] == BOUND && (reportedError[self] == BOUND || !isAlive[self])) isWrong[self] = false END
	STEP(self != leader) reportedWall[self] = CLOCK(self); reportedError[self] = error[self]; isAlive[self] = true END
	STEP(isAlive[self]) isAlive[self] = false;
		WHEN(!IS_MUTANT(COUNT_SILENT_PEER)) reportedWall[self] = 0; reportedError[self] = BOUND DONE END
	/* A client's timestamp, or the floor of a failover. It can only lengthen a TTL, so the larger search omits it. */
	STEP(MAX_WRONG == 1 && IS_VERIFIED(self)) highWater = MAX(highWater, CLOCK(self) + BOUND) END
	STEP(self != leader)
		leader = self; isAlive[self] = false; reportedWall[self] = 0; reportedError[self] = BOUND;
		scheduledVersion = 0; scheduledAt = 0; isDue = false; needsScan = !IS_MUTANT(ELECTION_WITHOUT_SCAN) END
	od
}

proctype runLeader() {
	byte start;
end:
	do
	STEP(realTime < LAST_TIME) realTime++ END
	STEP(IS_VERIFIED(leader) && lastVersion == 0)
		start = MIN(MAJORITY_TIME, CLOCK(leader) + BOUND);
		start = (IS_MUTANT(TTL_FROM_TIMESTAMP) -> TIMESTAMP : MAX(TIMESTAMP, start));
		putKey(start + TTL, realTime + TTL - TOLERANCE); start = 0 END
	STEP(IS_VERIFIED(leader) && lastVersion < 2) putKey(LAST_TIME, LAST_TIME) END
	STEP(IS_VERIFIED(leader) && lastVersion == 1) putKey(0, 255) END
	/* An addition keeps the expiry. */
	STEP(IS_VERIFIED(leader) && lastVersion == 1 && version != 0) putKey(expiresAt, requestedUntil) END
	STEP(needsScan && !isDue) needsScan = false; scheduledVersion = (expiresAt != 0 -> version : 0); scheduledAt = expiresAt END
	STEP(scheduledVersion != 0 && (IS_VERIFIED(leader) || IS_MUTANT(UNVERIFIED_LEADER)))
		if
		:: IS_MUTANT(LEADER_CLOCK_ALONE) -> isDue = CLOCK(leader) >= scheduledAt
		:: IS_MUTANT(HIGH_WATER_AS_CLOCK) -> isDue = highWater >= scheduledAt
		:: IS_MUTANT(MAJORITY_WITHOUT_LEADER) -> isDue = (CLOCK(leader) >= scheduledAt) + HAS_PASSED(FIRST) + HAS_PASSED(SECOND) >= 2
		:: else -> isDue = CLOCK(leader) >= scheduledAt && (HAS_PASSED(FIRST) || HAS_PASSED(SECOND))
		fi END
	/* The tombstone follows the decision after any delay. */
	STEP(isDue)
		WHEN(version != 0 && ((expiresAt != 0 && expiresAt <= scheduledAt) || IS_MUTANT(DELETE_WITHOUT_CONDITION)))
			assert(realTime + TOLERANCE >= requestedUntil);
			version = 0; expiresAt = 0; requestedUntil = 0
		DONE
		isDue = false; scheduledVersion = 0; scheduledAt = 0 END
	/* No expiry is forgotten. */
	STEP(expiresAt != 0) assert(needsScan || scheduledVersion == version) END
	od
}

init {
	atomic { run runNode(0); run runNode(1); run runNode(2); run runLeader() }
}
