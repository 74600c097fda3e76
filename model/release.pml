/*
 * Liveness of releases (internal/replica/shard/promise.go). A leader has stepped down, and its node keeps
 * sending heartbeats, so no epoch ends. Up to MAX_LOSSES messages are lost, and the former leader
 * may be unable to campaign, or destroyed. When no step is left, the shard must have a leader.
 */

#define FOLLOWER_COUNT 2
#ifndef MAX_LOSSES
#define MAX_LOSSES 4
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define NO_INQUIRY_ON_VOTE    1
#define NO_INQUIRY_ON_REQUEST 2
#define NO_REPEATED_RELEASE   3
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

bool isBound[FOLLOWER_COUNT] = true;
bool isReleaseInFlight[FOLLOWER_COUNT] = true;
bool isInquiryInFlight[FOLLOWER_COUNT];
bool isFormerLeaderFit, isFormerLeaderDestroyed, hasLeader;
byte lossCount;

#define OTHER (1 - self)
#define NEEDS_RELEASE (!hasLeader && isBound[self] && !isInquiryInFlight[self] && !isReleaseInFlight[self])

proctype runFollower(byte self) {
end:
	do
	:: d_step { isReleaseInFlight[self] -> isReleaseInFlight[self] = false; isBound[self] = false }
	:: d_step { isInquiryInFlight[self] -> isInquiryInFlight[self] = false; isReleaseInFlight[self] = true }
	:: d_step { isReleaseInFlight[self] && lossCount < MAX_LOSSES -> isReleaseInFlight[self] = false; lossCount++ }
	:: d_step { isInquiryInFlight[self] && lossCount < MAX_LOSSES -> isInquiryInFlight[self] = false; lossCount++ }
	/* A fit former leader and an unbound follower repeat their pre-votes. */
	:: d_step { NEEDS_RELEASE && (isFormerLeaderFit || !isBound[OTHER]) && !IS_MUTANT(NO_INQUIRY_ON_VOTE) -> isInquiryInFlight[self] = true }
	/* An unfit one repeats its release. */
	:: d_step { NEEDS_RELEASE && !isFormerLeaderFit && !isFormerLeaderDestroyed && !IS_MUTANT(NO_REPEATED_RELEASE) -> isReleaseInFlight[self] = true }
	/* After a destroyed one, a follower asks when a request reaches it, or after idleInquiryInterval. No other case relies on that. */
	:: d_step { NEEDS_RELEASE && isFormerLeaderDestroyed && self == 0 && !IS_MUTANT(NO_INQUIRY_ON_REQUEST) -> isInquiryInFlight[self] = true }
	/* In the worst case the former leader's disk is stalled, so it cannot vote either. */
	:: d_step { !hasLeader && !isBound[self] && (isFormerLeaderFit || !isBound[OTHER]) -> hasLeader = true }
	od
}

init {
	atomic {
		if
		:: isFormerLeaderFit = true
		:: isFormerLeaderDestroyed = true
		:: skip
		fi;
		run runFollower(0); run runFollower(1)
	}
	timeout;
	assert(hasLeader)
}
