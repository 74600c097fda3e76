/*
 * A transaction across shards (X1 to X6), in internal/replica/transaction and internal/replica/shard/two_phase.go.
 *
 * Three keys are in three shards. The attempts of one request write keys 0 and 1, and have read key 2 at timestamp 0. Key 0 is primary.
 * Clocks are arbitrary, so a timestamp is any value above the high-water mark. lease.pml shows that a successor starts above that mark.
 * A change of leader, a split and a crash all lose the running attempts, and may lose a proposed decision and the primary key's lock. Any other entry
 * is one step, because its result is released only once it is committed. Prepares are delayed and duplicated without bound.
 */

#include "common.h"

#define NO_ADMISSION           1
#define READ_PASSES_LOCK       2
#define WRITE_PASSES_READ_LOCK 3
#define COMMIT_WITHOUT_RUNNING 4
#define INQUIRY_WITHOUT_ENTRY  5
#define ABORT_UNKNOWN_OUTCOME  6
#define EARLY_REMOVAL          7
#define RESOLVE_LATE_LOCK      8
#define NO_DUPLICATE_CHECK     9
#define LOWEST_PREPARE         10
#define RECOVER_PROPOSAL       11
#define ADMIT_USED_TIMESTAMP   12

#ifndef LAST_TIME
#define LAST_TIME 3
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 1
#endif
/* Two attempts leave out the read key and the other clients. */
#if ATTEMPTS == 1
#define LAST_KEY 2
#else
#define LAST_KEY 1
#endif
#define ALL_KEYS (ONLY(LAST_KEY + 1) - 1)
#define READ_KEY 2
#define NONE     255

mtype = { UNSTARTED, PREPARING, DECIDING, COMMITTED, ABORTED, UNKNOWN };

/* The shards. */
byte highWater[3];
byte lockOwner[3] = NONE;
byte lockTimestamp[3];
bool isRunning[ATTEMPTS];
byte proposedAttempt = NONE;
byte decision[ATTEMPTS];
byte retryRecord;

/* The coordinators. The sets hold keys. */
mtype phase[ATTEMPTS] = UNSTARTED;
byte prepared[ATTEMPTS];
byte admitted[ATTEMPTS];
byte resolved[ATTEMPTS];
byte commitTimestamp[ATTEMPTS];

/* What clients have seen. closedUntil is the highest read, watermark or version of a key. */
byte version[2];
byte closedUntil[2];
/* The timestamps of the other writes in the shard of key 1, which stands for any shard. A leader that has lost them refuses, which is an abort. */
byte usedTimestamps;
byte readKeyChangedAt;
byte acknowledgedAt;

byte key, attempt, timestamp;

#define IS_COMMIT_PROPOSED(a) (proposedAttempt == a)

inline applyVersion(k, at) {
	assert(version[k] == 0);
	assert(at > closedUntil[k]);
	assert(k != 1 || !HAS(usedTimestamps, at));
	version[k] = at;
	closedUntil[k] = at
}

inline resolve(k, a, at) {
	WHEN(lockOwner[k] == a)
		WHEN(at != 0 && k != READ_KEY && (lockTimestamp[k] <= at || IS_MUTANT(RESOLVE_LATE_LOCK))) applyVersion(k, at) DONE;
		WHEN(at > highWater[k]) highWater[k] = at DONE;
		lockOwner[k] = NONE;
		lockTimestamp[k] = 0
	DONE
}

inline applyDecision() {
	timestamp = commitTimestamp[proposedAttempt];
	assert(readKeyChangedAt == 0 || readKeyChangedAt > timestamp);
	assert(lockOwner[0] == proposedAttempt);
	resolve(0, proposedAttempt, timestamp);
	decision[proposedAttempt] = timestamp;
	retryRecord = timestamp
}

inline recordPrepare() {
	WHEN(phase[attempt] == PREPARING && !HAS(prepared[attempt], key))
		ADD(prepared[attempt], key);
		if
		:: commitTimestamp[attempt] == 0 || (IS_MUTANT(LOWEST_PREPARE) -> timestamp < commitTimestamp[attempt] : timestamp > commitTimestamp[attempt]) ->
			commitTimestamp[attempt] = timestamp;
			admitted[attempt] = ONLY(key)
		:: else
		fi
	DONE
}

#define IS_FREE (lockOwner[key] == NONE)
#define IS_NEW  (timestamp > highWater[key])
#define MAY_READ (IS_FREE || lockTimestamp[key] > timestamp || IS_MUTANT(READ_PASSES_LOCK))

active proctype cluster() {
end:	do
	:: atomic {
		select(key : 0 .. LAST_KEY);
		select(attempt : 0 .. ATTEMPTS - 1);
		select(timestamp : 1 .. LAST_TIME);
		if
#if ATTEMPTS == 1
		/* A plain write, and a read or a watermark at any timestamp. */
		STEP(IS_NEW && (IS_FREE || (key == READ_KEY && IS_MUTANT(WRITE_PASSES_READ_LOCK))))
			assert(timestamp > acknowledgedAt);
			highWater[key] = timestamp;
			if
			:: key != READ_KEY -> closedUntil[key] = timestamp
			:: key == READ_KEY && readKeyChangedAt == 0 -> readKeyChangedAt = timestamp
			:: else
			fi
		END
		STEP(key != READ_KEY && timestamp > closedUntil[key] && MAY_READ)
			closedUntil[key] = timestamp;
			WHEN(IS_NEW) highWater[key] = timestamp DONE
		END
		/* A write of another key, or a floor. */
		STEP(IS_NEW)
			assert(timestamp > acknowledgedAt);
			highWater[key] = timestamp;
			WHEN(key == 1) ADD(usedTimestamps, timestamp) DONE
		END
		STEP(retryRecord != 0) acknowledgedAt = retryRecord END
#endif

		STEP(phase[attempt] == UNSTARTED)
			phase[attempt] = PREPARING;
			isRunning[attempt] = true
		END
		/* A prepare, whose response may be lost. */
		:: phase[attempt] != UNSTARTED && IS_NEW && IS_FREE && (key != READ_KEY || readKeyChangedAt == 0) ->
			highWater[key] = timestamp;
			lockOwner[key] = attempt;
			lockTimestamp[key] = timestamp;
			if
			:: recordPrepare()
			:: true
			fi
		STEP(phase[attempt] == PREPARING && prepared[attempt] == ALL_KEYS && !HAS(admitted[attempt], key) &&
			(key != 1 || !HAS(usedTimestamps, commitTimestamp[attempt]) || IS_MUTANT(ADMIT_USED_TIMESTAMP)))
			ADD(admitted[attempt], key);
			WHEN(commitTimestamp[attempt] > highWater[key] && !IS_MUTANT(NO_ADMISSION)) highWater[key] = commitTimestamp[attempt] DONE
		END
		/* An admission reports a scan (T14), and all shards must admit a timestamp above that. */
		STEP(phase[attempt] == PREPARING && prepared[attempt] == ALL_KEYS && timestamp > commitTimestamp[attempt])
			commitTimestamp[attempt] = timestamp;
			admitted[attempt] = 0
		END
		STEP(phase[attempt] == PREPARING && prepared[attempt] == ALL_KEYS && admitted[attempt] == ALL_KEYS && proposedAttempt == NONE)
			if
			:: (isRunning[attempt] || IS_MUTANT(COMMIT_WITHOUT_RUNNING)) && (retryRecord == 0 || IS_MUTANT(NO_DUPLICATE_CHECK)) ->
				proposedAttempt = attempt;
				phase[attempt] = DECIDING
			:: else -> phase[attempt] = ABORTED
			fi;
			isRunning[attempt] = false
		END
		STEP(IS_COMMIT_PROPOSED(attempt))
			applyDecision();
			proposedAttempt = NONE;
			WHEN(phase[attempt] == DECIDING) phase[attempt] = COMMITTED DONE
		END

		/* Faults. */
		STEP(phase[attempt] == PREPARING) phase[attempt] = ABORTED END
		STEP(phase[attempt] == DECIDING) phase[attempt] = (IS_MUTANT(ABORT_UNKNOWN_OUTCOME) -> ABORTED : UNKNOWN) END
		STEP(isRunning[attempt]) isRunning[attempt] = false END
		/* The primary key's shard answers a prepare before it is committed, so a new leader may lack the lock. */
		STEP(lockOwner[0] == attempt && proposedAttempt == NONE)
			resolve(0, attempt, 0);
			isRunning[attempt] = false
		END
		STEP(IS_COMMIT_PROPOSED(attempt))
			proposedAttempt = NONE;
			WHEN(phase[attempt] == DECIDING) phase[attempt] = UNKNOWN DONE
		END

		/* The coordinator, or the leader that has the decision, resolves the locks and then removes the decision. */
		STEP(phase[attempt] == ABORTED) resolve(key, attempt, 0) END
		STEP(phase[attempt] == COMMITTED || decision[attempt] != 0 || (IS_MUTANT(RECOVER_PROPOSAL) && IS_COMMIT_PROPOSED(attempt) && key != 0))
			resolve(key, attempt, commitTimestamp[attempt]);
			ADD(resolved[attempt], key)
		END
		STEP(decision[attempt] != 0 && (HAS(resolved[attempt], 1) || IS_MUTANT(EARLY_REMOVAL))) decision[attempt] = 0 END
		/* A lock's leader inquires. The answer follows a proposed decision in the log. */
		STEP(lockOwner[key] == attempt && !isRunning[attempt] && (!IS_COMMIT_PROPOSED(attempt) || IS_MUTANT(INQUIRY_WITHOUT_ENTRY)))
			resolve(key, attempt, decision[attempt])
		END
		:: true
		fi;
		key = 0; attempt = 0; timestamp = 0;
		/* Without a lock, both keys show the transaction at one timestamp, or neither does. */
		assert(lockOwner[0] != NONE || lockOwner[1] != NONE || version[0] == version[1])
	}
	od
}
