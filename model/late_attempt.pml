/*
 * One write of the Python or Node.js client (clients/python/driftproof/_first_attempt.py), and the shard's checks
 * (findEarlierOutcome in internal/replica/shard/write.go). Each sent attempt can arrive at any time, and repeatedly.
 * The shard's time and its watermark jump arbitrarily, and the watermark removes the result. The write must apply at most once.
 * Later calls may repeat it, each with a first attempt of its own. Once one has got the first result, no attempt of it or of an earlier one may apply.
 */

#define LAST_TIME 6

/* -DMUTANT=NAME removes one safeguard. */
#define RENEW_AFTER_UNKNOWN_OUTCOME 1
#define ACCEPT_ZERO                 2
#define NO_FIRST_ATTEMPT            3
#define NO_REPEAT_MARKER            4
#define NO_REPEAT_FENCE             5
#define FENCE_OF_LAST_RESULT        6
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

byte highWater, watermark, appliedAt, firstAttempt;
/* isSent is indexed by the first attempt that an attempt names. */
bool isSent[LAST_TIME + 1];
bool isStale, mayBeApplied;
/* The last call that was answered has the first attempt repeatedAt. markedAt is the timestamp of its marker. */
byte repeatedAt, markedAt;
/* A repeat without space for its marker raises the tenant's fence, which the repeats of other writes share. One that is in effect stays apart. */
byte fencedAt, fencedResult, effectiveFenceAt;

inline raiseFence(resultAt) {
	if
	:: fencedAt > 0 && fencedResult <= watermark -> effectiveFenceAt = fencedAt; fencedAt = 0
	:: else
	fi;
	if
	:: fencedAt == 0 || resultAt < fencedResult || IS_MUTANT(FENCE_OF_LAST_RESULT) -> fencedResult = resultAt
	:: else
	fi;
	fencedAt = highWater
}

inline evaluateAttempt(named) {
	isStale = false;
	if
	:: appliedAt > watermark /* The attempt gets the first result. */
	:: else ->
		if
		:: !IS_MUTANT(NO_FIRST_ATTEMPT) && (named < watermark || (named == 0 && !IS_MUTANT(ACCEPT_ZERO))) -> isStale = true
		:: else ->
			assert(appliedAt == 0);
			highWater = (named > highWater -> named : highWater) + 1;
			appliedAt = highWater
		fi
	fi
}

active proctype runShard() {
	byte named;
end:
	do
	:: d_step { highWater < LAST_TIME -> highWater++ }
	:: d_step { watermark < highWater -> watermark++ }
	:: atomic {
		select(named : 0 .. LAST_TIME);
		if
		:: isSent[named] -> evaluateAttempt(named)
		:: else
		fi;
		named = 0
	}
	od
}

active proctype runRepeat() {
	byte named;
end:
	do
	:: d_step {
		appliedAt > watermark && highWater < LAST_TIME ->
		repeatedAt = highWater;
		highWater++;
		markedAt = (IS_MUTANT(NO_REPEAT_MARKER) -> 0 : highWater)
	}
	:: d_step {
		appliedAt > watermark && highWater < LAST_TIME ->
		repeatedAt = highWater;
		highWater++;
		if
		:: !IS_MUTANT(NO_REPEAT_FENCE) -> raiseFence(appliedAt)
		:: else
		fi
	}
	:: atomic {
		watermark < highWater && highWater < LAST_TIME ->
		select(named : watermark + 1 .. highWater);
		highWater++;
		raiseFence(named);
		named = 0
	}
	:: atomic {
		repeatedAt != 0 ->
		select(named : 0 .. repeatedAt);
		assert(appliedAt > watermark || named < watermark || (markedAt > watermark && named < markedAt) ||
			(fencedAt > watermark && fencedResult <= watermark && named < fencedAt) || named < effectiveFenceAt);
		named = 0
	}
	od
}

active proctype runClient() {
	/* The session's timestamp can come from a shard that is ahead. */
	select(firstAttempt : 0 .. LAST_TIME);
	do
	:: isSent[firstAttempt] = true; mayBeApplied = firstAttempt != 0 /* The response is lost. */
	:: atomic {
		evaluateAttempt(firstAttempt);
		isSent[firstAttempt] = true;
		if
		:: isStale && highWater <= LAST_TIME && (!mayBeApplied || IS_MUTANT(RENEW_AFTER_UNKNOWN_OUTCOME)) -> firstAttempt = highWater
		:: else -> break
		fi
	}
	od
}
