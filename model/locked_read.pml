/*
 * A current read of several keys in one shard (rule T14), in internal/replica/shard/read.go and internal/kvclient/multi_get.go.
 *
 * Key 0 is written by transactions across shards, and key 1 by plain puts. A transaction can depend on any put that precedes
 * its last prepare, so it takes effect no earlier than its admission. The read's result must have been the state at one moment of the call.
 */

#include "common.h"

#define COMMIT_BELOW_SCAN   1
#define UNCHECKED_MULTI_GET 2

#define LAST_TIME 7

byte highWater, lockTimestamp, commitTimestamp, scannedUntil;
/* Bit t is set if the key has a version at timestamp t. effective is its newest one, including a commit that the shard has not learned. */
byte versions[2], effective[2];
/* Bit v of states[u] is set if the keys have had the versions u and v together during the call. */
byte states[LAST_TIME + 1];
bool isReading;

#define RECORD_STATE WHEN(isReading) ADD(states[effective[0]], effective[1]) DONE
#define IS_RESOLVED(at) (lockTimestamp == 0 || lockTimestamp > at)

active proctype runShard() {
end:
	do
	STEP(highWater < LAST_TIME) highWater++; ADD(versions[1], highWater); effective[1] = highWater; RECORD_STATE END
	STEP(highWater < LAST_TIME && lockTimestamp == 0) highWater++; lockTimestamp = highWater END
	/* The other shards' clocks are behind. Otherwise they are ahead, or the admission has reported a scan. */
	STEP(lockTimestamp != 0 && commitTimestamp == 0 && (lockTimestamp > scannedUntil || IS_MUTANT(COMMIT_BELOW_SCAN)))
		commitTimestamp = lockTimestamp; effective[0] = commitTimestamp; RECORD_STATE END
	STEP(lockTimestamp != 0 && commitTimestamp == 0 && highWater < LAST_TIME) highWater++; commitTimestamp = highWater; effective[0] = highWater; RECORD_STATE END
	STEP(commitTimestamp != 0) ADD(versions[0], commitTimestamp); lockTimestamp = 0; commitTimestamp = 0 END
	/* An abort. */
	STEP(lockTimestamp != 0 && commitTimestamp == 0) lockTimestamp = 0 END
	od
}

byte readAt, result[2];

inline readKey(key) {
	result[key] = readAt;
	do
	:: result[key] > 0 && !HAS(versions[key], result[key]) -> result[key]--
	:: else -> break
	od;
	skip
}

active proctype runReader() {
	bool needsCheck;
	d_step { isReading = true; RECORD_STATE; skip }
	if
	/* The leader remembers the timestamp of a scan. */
	STEP(true) readAt = highWater; scannedUntil = readAt END
	/* A multi-get learns whether there is a lock. */
	STEP(true) readAt = highWater; needsCheck = lockTimestamp != 0 && !IS_MUTANT(UNCHECKED_MULTI_GET) END
	fi;
	d_step { IS_RESOLVED(readAt) -> readKey(0); readKey(1) }
	/* After a failed check, the multi-get starts again. */
	d_step { !needsCheck || lockTimestamp == 0 -> needsCheck = needsCheck && (versions[0] | versions[1]) >> (readAt + 1) != 0 }
	assert(needsCheck || HAS(states[result[0]], result[1]))
}
