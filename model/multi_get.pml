/*
 * A current multi-get of two keys on two shards (internal/kvclient/multi_get.go, rule T13). Writers without a session put
 * and delete the keys, the clocks are unrelated, and cleanup may pass the reader. A write hold may end at any time, so it is left out.
 */

#define SHARD_COUNT 2
#ifndef MAX_WRITES
#define MAX_WRITES 4
#endif
#define MAX_ATTEMPTS 2

/* -DMUTANT=NAME removes one safeguard. */
#define NO_CHECK             1
#define IGNORE_TOMBSTONES    2
#define IGNORE_WATERMARK     3
#define IGNORE_PENDING_WRITE 4
#define CHECK_WITHOUT_AFTER  5
#define ONE_SINCE_FOR_ALL    6
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)
#define MAXIMUM(a, b) ((a) > (b) -> (a) : (b))

/* A version is its timestamp, and 0 is none. Puts and deletes alternate, so the newest is a tombstone unless isPresent. */
byte highWater[SHARD_COUNT], newest[SHARD_COUNT], pending[SHARD_COUNT], watermark[SHARD_COUNT];
bool isPresent[SHARD_COUNT];
/* Bit t of versions is set if a write with timestamp t was applied. */
int versions[SHARD_COUNT];
byte writeCount;

/* The reader's state. */
byte readAt, fresh, result[SHARD_COUNT], since[SHARD_COUNT];
bool isStale[SHARD_COUNT] = true;
/* wasCurrent is set if the result was the applied state at one moment of the call. */
bool wasCurrent;

#define IS_CURRENT (newest[0] == result[0] && newest[1] == result[1])
#define VERSIONS_BETWEEN(shard, low, high) (versions[shard] >> ((low) + 1) & ((1 << ((high) - (low))) - 1))
#define IS_SWEPT(shard) (!isPresent[shard] && newest[shard] <= watermark[shard])
#define HAS_CHANGED(shard) \
	((newest[shard] > since[shard] && !IS_SWEPT(shard) && (isPresent[shard] || !IS_MUTANT(IGNORE_TOMBSTONES))) || \
	(watermark[shard] > since[shard] && !IS_MUTANT(IGNORE_WATERMARK)))

active [SHARD_COUNT] proctype runShard() {
end:
	do
	:: d_step { !pending[_pid] && writeCount < MAX_WRITES -> writeCount++; highWater[_pid]++; pending[_pid] = highWater[_pid] }
	:: d_step {
		pending[_pid] ->
		newest[_pid] = pending[_pid]; pending[_pid] = 0;
		versions[_pid] = versions[_pid] | 1 << newest[_pid]; isPresent[_pid] = !isPresent[_pid]
	}
	/* One clock is ahead of the other. */
	:: d_step { highWater[_pid] == 0 && _pid == 0 -> highWater[_pid] = 3 }
	:: d_step { watermark[_pid] < newest[_pid] -> watermark[_pid] = newest[_pid] }
	od
}

/* checkShard is one current read of the key's newest timestamp. */
inline checkShard(shard) {
	d_step {
		!pending[shard] || IS_MUTANT(IGNORE_PENDING_WRITE) ->
		highWater[shard] = MAXIMUM(highWater[shard], (IS_MUTANT(CHECK_WITHOUT_AFTER) -> 0 : readAt + 1));
		fresh = MAXIMUM(fresh, highWater[shard]);
		isStale[shard] = isStale[shard] || (HAS_CHANGED(shard) && !IS_MUTANT(NO_CHECK));
		since[shard] = highWater[shard]
	}
}

/* readShard reads a stale key at readAt. Below the watermark the call fails. */
inline readShard(shard) {
	if
	:: !isStale[shard] -> since[shard] = (IS_MUTANT(ONE_SINCE_FOR_ALL) -> readAt : since[shard])
	:: d_step {
		isStale[shard] && (!pending[shard] || pending[shard] > readAt) && readAt >= watermark[shard] ->
		highWater[shard] = MAXIMUM(highWater[shard], readAt);
		result[shard] = readAt;
		do
		:: result[shard] > 0 && !(versions[shard] >> result[shard] & 1) -> result[shard]--
		:: else -> break
		od;
		since[shard] = readAt; isStale[shard] = false
	}
	:: isStale[shard] && readAt < watermark[shard] -> goto finished
	fi
}

#define IN_ANY_ORDER(step) if :: step(0); step(1) :: step(1); step(0) fi

active proctype runReader() {
	byte attemptCount;
	do
	:: attemptCount == MAX_ATTEMPTS -> goto finished
	:: attemptCount < MAX_ATTEMPTS ->
		attemptCount++;
		IN_ANY_ORDER(checkShard);
		readAt = fresh;
		IN_ANY_ORDER(readShard);
		wasCurrent = IS_CURRENT;
		IN_ANY_ORDER(checkShard);
		if
		:: !isStale[0] && !isStale[1] -> break
		:: else
		fi
	od;
	assert(wasCurrent);
	/* The result is exact at readAt, also after all later writes. */
	timeout;
	assert(!VERSIONS_BETWEEN(0, result[0], readAt) && !VERSIONS_BETWEEN(1, result[1], readAt));
finished:
}
