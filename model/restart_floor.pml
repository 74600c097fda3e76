/*
 * The timestamp floor of the restart rule, on three voters of which one may restart on an earlier state of its disk.
 *
 * Property: if the observed leader, node 0, uses a timestamp T, then every later leader starts above T.
 * As in lease.pml, a timestamp is one bit: whether it is at or above T. restart.pml covers terms and logs,
 * so here any two unbound replicas elect a later leader, and a replica that has voted for one never binds again.
 */

#ifndef ASKER
#define ASKER 1 /* The node whose disk may be rolled back. */
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define NO_FLOOR                   1
#define ANSWER_WITHOUT_MAX_GRANTED 2
#define ANSWER_WITHOUT_HIGH_WATER  3
#define NO_RUN_ORDERING            4
#define COUNT_GRANT_OF_OLDER_RUN   5
#define FLOOR_NOT_DURABLE          6
#define CHECKPOINT_KEEPS_EPOCH     7
#define CHECKPOINT_KEEPS_GRANTS    8
#define CHECKPOINT_WITHOUT_RUNS    9

#include "common.h"

#define IS_MAJORITY(set)  (WITHOUT_ONE(set) != 0)
#define PEERS (7 - ONLY(ASKER))

#ifndef EXCLUDED
#define EXCLUDED 0 /* The set of nodes that the asker's checkpoint omits from its allow-list. */
#endif

#define CONFIRMED   0
#define UNCONFIRMED 1

byte bound;      /* Bound to the observed leader. */
byte granted;    /* Granted T in the present epoch. */
byte inFlight;   /* Its grant of T may still reach the observed leader. */
byte supporting; /* The observed leader counts its grant of T. */
byte maxGranted; /* Durable. */
byte voteFloor;
byte hasVoted;   /* In a later term. */
byte votesBelow; /* Cast a vote whose floor is below T. */

bool isServing = true;
bool hasUsedTimestamp;
bool hasHighWater; /* The observed leader's present run has used T. */
bool hasSentRelease;

bit status;
byte awaited, received;
bool answeredFloor;

bool hasCheckpoint;
bool checkpointMaxGranted; /* No rollback that keeps the checkpoint valid goes below it. */
byte checkpointRuns, admittedRuns;
#define IS_BLOCKED(node) (hasCheckpoint && ((ASKER == 0 && HAS(EXCLUDED, node)) || (node == ASKER && HAS(EXCLUDED, 0))))
#define REQUIRED (hasCheckpoint && (admittedRuns == PEERS - EXCLUDED || IS_MUTANT(CHECKPOINT_WITHOUT_RUNS)) -> PEERS - EXCLUDED : PEERS)

inline endEpoch(node) {
	voteFloor = voteFloor | (granted & ONLY(node));
	REMOVE(bound, node); REMOVE(granted, node)
}

inline restartNode(node) {
	endEpoch(node);
	voteFloor = (voteFloor & ~ONLY(node)) | (maxGranted & ONLY(node));
	WHEN(node == 0) isServing = false; hasHighWater = false DONE;
	WHEN(!IS_MUTANT(NO_RUN_ORDERING)) REMOVE(awaited, node) DONE;
	REMOVE(checkpointRuns, node)
}

inline admitRuns() {
	awaited = PEERS; received = 0; answeredFloor = false; admittedRuns = checkpointRuns
}

inline rollBack(imageMaxGranted) {
	WHEN(!(imageMaxGranted)) REMOVE(maxGranted, ASKER) DONE;
	restartNode(ASKER);
	status = UNCONFIRMED; admitRuns()
}

inline receiveAnswer(peer) {
	REMOVE(awaited, peer); ADD(received, peer);
	answeredFloor = answeredFloor || (HAS(maxGranted, peer) && !IS_MUTANT(ANSWER_WITHOUT_MAX_GRANTED)) ||
		(peer == 0 && hasHighWater && !IS_MUTANT(ANSWER_WITHOUT_HIGH_WATER));
	WHEN(peer == 0 && !IS_MUTANT(COUNT_GRANT_OF_OLDER_RUN)) REMOVE(supporting, ASKER); REMOVE(inFlight, ASKER) DONE
}

inline confirmReplica() {
	WHEN(answeredFloor && !IS_MUTANT(NO_FLOOR))
		ADD(voteFloor, ASKER);
		WHEN(!IS_MUTANT(FLOOR_NOT_DURABLE)) ADD(maxGranted, ASKER) DONE
	DONE;
	status = CONFIRMED; awaited = 0; received = 0; answeredFloor = false; admittedRuns = 0
}

inline storeCheckpoint() {
	WHEN(HAS(EXCLUDED, 0) && !IS_MUTANT(CHECKPOINT_KEEPS_EPOCH)) endEpoch(ASKER) DONE;
	WHEN(ASKER == 0 && !IS_MUTANT(CHECKPOINT_KEEPS_GRANTS)) supporting = supporting & ~EXCLUDED DONE;
	hasCheckpoint = true; checkpointMaxGranted = HAS(maxGranted, ASKER); checkpointRuns = PEERS - EXCLUDED
}

inline removeCheckpoint() {
	hasCheckpoint = false; checkpointMaxGranted = false; checkpointRuns = 0
}

#define IS_ACTIVE (self != ASKER || status == CONFIRMED)

proctype runNode(byte self) {
end:
	do
	/* The observed leader. Its own grant is its durable max_granted. */
	STEP(self == 0 && isServing) ADD(maxGranted, 0); ADD(supporting, 0) END
	STEP(self == 0 && isServing && IS_MAJORITY(supporting)) hasUsedTimestamp = true; hasHighWater = true END
	STEP(self == 0 && isServing) isServing = false; hasSentRelease = true; voteFloor = voteFloor | hasHighWater END

	/* Bindings, grants and releases. */
	STEP(self != 0 && IS_ACTIVE && !HAS(hasVoted, self) && !IS_BLOCKED(self)) ADD(bound, self) END
	STEP(HAS(bound, self)) ADD(maxGranted, self); ADD(granted, self); ADD(inFlight, self) END
	STEP(HAS(inFlight, self) && isServing && !(ASKER == 0 && IS_BLOCKED(self))) ADD(supporting, self) END
	STEP(self != 0) endEpoch(self) END
	STEP(self != 0 && hasSentRelease) voteFloor = voteFloor | (hasUsedTimestamp << self); REMOVE(bound, self) END

	STEP(IS_ACTIVE && !HAS(bound, self) && !(self == 0 && isServing))
		ADD(hasVoted, self); votesBelow = votesBelow | (~voteFloor & ONLY(self)) END
	STEP(self == 0 && hasUsedTimestamp) assert(!IS_MAJORITY(votesBelow)) END

	/* Faults and recovery. */
	STEP(IS_ACTIVE) restartNode(self) END
	STEP(self == ASKER) rollBack(checkpointMaxGranted) END
	STEP(self == ASKER && status == UNCONFIRMED) admitRuns() END
	STEP(HAS(awaited, self)) receiveAnswer(self) END
	STEP(self == ASKER && status == UNCONFIRMED && (REQUIRED & ~received) == 0) confirmReplica() END
	STEP(self == ASKER && status == CONFIRMED && EXCLUDED != 0) storeCheckpoint() END
	STEP(self == ASKER) removeCheckpoint() END
	od
}

init {
	atomic { run runNode(0); run runNode(1); run runNode(2) }
}
