/*
 * The ceiling and lease protocol of internal/replica/lease and internal/replica/shard.
 *
 * Node 0 is the observed leader, of term 1. Any node may lead a later term.
 * A timestamp is one bit: whether it is at or above one arbitrary timestamp T.
 * A message, once sent, can be received at any later time, repeatedly or never.
 * README.md lists the remaining abstractions.
 */

#define CEILING 0 /* If the observed leader uses T, every later leader starts above T. */
#define LEASE   1 /* While the observed leader has a lease, no later leader exists. */
#define BINDING 2 /* While it serves, and a majority is in the epoch of its binding, no later leader exists, whatever the clocks do. */

#ifndef PROPERTY
#define PROPERTY CEILING
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif

/* With -DREPLACED=n, node 3 replaces voter n through a joint configuration. */
#ifdef REPLACED
#define NODE_COUNT 4
#define NEW_VOTERS (15 - (1 << REPLACED))
#else
#define NODE_COUNT 3
#define NEW_VOTERS 7
#endif
#define OLD_VOTERS 7

/* -DMUTANT=NAME removes one safeguard. */
#define GRANT_BEFORE_SYNC          1
#define GRANT_WITHOUT_BINDING      2
#define GRANT_OF_OTHER_EPOCH       3
#define BIND_BELOW_TERM            4
#define VOTE_WHILE_BOUND           5
#define CAMPAIGN_WHILE_BOUND       6
#define UNBIND_ON_HIGHER_TERM      7
#define VOTE_WITHOUT_FLOOR         8
#define EPOCH_END_WITHOUT_FLOOR    9
#define RESTART_WITHOUT_FLOOR      10
#define RELEASE_WITHOUT_HIGH_WATER 11
#define RELEASE_OF_EARLIER_TERM    12
#define ANSWER_INQUIRY_AS_LEADER   13
#define EPOCH_SURVIVES_NEW_BOOT    14
#define SERVE_AFTER_TRANSFER       15
#define EPOCH_END_BEFORE_EXPIRY    16
#define VOTE_RIGHT_AFTER_RESTART   17
#define ENTRY_WITHOUT_HIGH_WATER   18
#define SUPPORT_OF_OLD_VOTERS      19
#define SUPPORT_OF_ONE_JOINT_HALF  20
#define FLOOR_NOT_LOGGED           21
#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

/* A set of nodes is a bit mask. */
#define HAS(set, node)    ((set >> (node)) & 1)
#define ADD(set, node)    set = set | (1 << (node))
#define REMOVE(set, node) set = set & (15 - (1 << (node)))

/* Configurations, which are also the kinds of the entries that lead to them. Other entries have kind OLD. */
#define OLD   0
#define JOINT 1
#define NEW   2
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define IS_QUORUM(set, config) \
	((config == NEW || HAS_TWO((set) & OLD_VOTERS)) && (config == OLD || HAS_TWO((set) & NEW_VOTERS)))
#define IS_VOTER(node, config) \
	((config != NEW && HAS(OLD_VOTERS, node)) || (config != OLD && HAS(NEW_VOTERS, node)))

/* Two membership entries, and an empty entry and a floor entry for each term between the first and the last. */
#define LOG_CAPACITY (2 * MAX_TERM - 2)
#define ENTRY(node, entryIndex) entries[(node) * LOG_CAPACITY + entryIndex]
#define TERM_OF(entry)  ((entry) >> 3)
#define KIND_OF(entry)  (((entry) >> 1) & 3)
#define STAMP_OF(entry) ((entry) & 1)
#define LAST_TERM(node) (length[node] == 0 -> 0 : TERM_OF(ENTRY(node, length[node] - 1)))
#define IS_UP_TO_DATE(node, other) \
	(LAST_TERM(node) > LAST_TERM(other) || (LAST_TERM(node) == LAST_TERM(other) && length[node] >= length[other]))

#define FOLLOWER   0
#define CANDIDATE  1
#define RECOVERING 2
#define FLOORING   3
#define SERVING    4

/* Raft. term, voted and the log are durable. */
byte term[NODE_COUNT] = 1;
byte voted = 15;
byte entries[NODE_COUNT * LOG_CAPACITY];
byte length[NODE_COUNT];
byte role[NODE_COUNT];
byte config[NODE_COUNT];  /* The applied configuration of a candidate or leader. */
byte answers[NODE_COUNT]; /* Votes, or acknowledgements of the one pending entry; empty if none is pending. */
byte committed[3];        /* The committed membership entry of each kind, or 0. */

/* Each node's promises to the observed leader. */
byte bound;
byte confirmed;  /* Sent MsgBound in the current epoch. */
byte granted;    /* Granted T, or an unexpired lease, in the current epoch. */
byte supporting; /* Sent both in one epoch, current or ended, so the leader may count the node. */
byte maxGranted; /* Durable. */
byte voteFloor;  /* The maximum of Promise.floor and the node's EndedFloor. */
byte waiting;    /* Restarted, and a lease of the previous run may not have expired. */

/* The observed leader. */
bool isServing = true;
bool hasUsedTimestamp;
bool hasSentRelease;

/* A later leader was elected: below T for CEILING, at all otherwise. */
bool hasConflictingLeader;
byte lastCandidate = NODE_COUNT; /* The candidate of MAX_TERM, once there is one. */

hidden byte entryIndex, stamp, logConfig, logConfigEntry;

#define IS_OBSERVED(node) (node == 0 && term[0] == 1 && role[0] == SERVING)
#define SUPPORT_CONFIG (IS_MUTANT(SUPPORT_OF_OLD_VOTERS) -> OLD : \
	(IS_MUTANT(SUPPORT_OF_ONE_JOINT_HALF) && config[0] == JOINT -> NEW : config[0]))
#define HAS_SUPPORT(ownGrant) (isServing && IS_QUORUM(supporting | ownGrant, SUPPORT_CONFIG))

/*
 * The search omits steps that can only raise floors or prevent votes: a grant that the leader
 * cannot count or no longer needs, and a second candidate in MAX_TERM. It stops once the observed
 * leader has stopped without using T, or the candidate of MAX_TERM can no longer win below T.
 */
#define NEEDS_SUPPORT(node) (node != 0 && isServing && !hasUsedTimestamp && !HAS(supporting, node))
#define HAS_LAST_TERM_BEGUN (lastCandidate < NODE_COUNT)
#define IS_UNDECIDED ((isServing || hasUsedTimestamp) && (hasConflictingLeader || !HAS_LAST_TERM_BEGUN || \
	(role[lastCandidate] == CANDIDATE && !HAS(voteFloor, lastCandidate))))

#define STEP(guard) :: d_step { IS_UNDECIDED && (guard) ->
#define END ; checkProperty() }

inline checkProperty() {
	assert(!(hasConflictingLeader && (PROPERTY == CEILING -> hasUsedTimestamp :
		(PROPERTY == LEASE -> HAS_SUPPORT(1) : isServing && IS_QUORUM(confirmed | 1, SUPPORT_CONFIG)))));
	/* Clearing variables that no longer matter merges equivalent states. */
	granted = granted & ~(voteFloor & maxGranted);
	if
	:: isServing && !hasUsedTimestamp
	:: else -> supporting = 0; confirmed = 0
	fi
}

inline raiseFloor(node, value) {
	voteFloor = voteFloor | ((value) << node)
}

inline scanLog(node) {
	stamp = 0; logConfig = OLD; logConfigEntry = 0;
	for (entryIndex : 0 .. LOG_CAPACITY - 1) {
		stamp = stamp | STAMP_OF(ENTRY(node, entryIndex));
		if
		:: KIND_OF(ENTRY(node, entryIndex)) != OLD -> logConfigEntry = ENTRY(node, entryIndex); logConfig = KIND_OF(logConfigEntry)
		:: else
		fi
	}
	skip
}

/* Replica.release */
inline sendRelease() {
	hasSentRelease = true;
	raiseFloor(0, hasUsedTimestamp && !IS_MUTANT(RELEASE_WITHOUT_HIGH_WATER))
}

inline becomeFollower(node) {
	if
	:: IS_OBSERVED(node) -> isServing = false; sendRelease()
	:: else
	fi;
	role[node] = FOLLOWER; config[node] = OLD; answers[node] = 0
}

inline enterTerm(node, newTerm) {
	becomeFollower(node);
	if
	:: newTerm > term[node] ->
		term[node] = newTerm; REMOVE(voted, node);
		bound = bound & ~(IS_MUTANT(UNBIND_ON_HIGHER_TERM) << node)
	:: else
	fi
}

inline endEpoch(node) {
	raiseFloor(node, PROPERTY == CEILING && HAS(granted, node) && !IS_MUTANT(EPOCH_END_WITHOUT_FLOOR));
	REMOVE(bound, node); REMOVE(granted, node);
	confirmed = confirmed & ~(!IS_MUTANT(GRANT_OF_OTHER_EPOCH) << node)
}

inline restartNode(node) {
	becomeFollower(node);
	endEpoch(node);
	REMOVE(voteFloor, node);
	raiseFloor(node, HAS(maxGranted, node) && !IS_MUTANT(RESTART_WITHOUT_FLOOR));
	waiting = waiting | ((PROPERTY == LEASE && HAS(supporting, node) && !IS_MUTANT(VOTE_RIGHT_AFTER_RESTART)) << node)
}

inline propose(node, kind, highWater) {
	ENTRY(node, length[node]) = (term[node] << 3) | ((kind) << 1) | (highWater);
	length[node]++;
	answers[node] = 1 << node
}

/*
 * Raft campaigns only with all known commits applied, and a membership entry arrives with the
 * commit of its predecessor. So the applied configuration is the log's last one or the one before.
 */
inline campaign(node, unappliedCount) {
	scanLog(node);
	if
	:: ((unappliedCount == 0 -> logConfigEntry == committed[logConfig] : logConfig != OLD)) && IS_VOTER(node, (logConfig - unappliedCount)) ->
		enterTerm(node, term[node] + 1);
		role[node] = CANDIDATE; config[node] = logConfig - unappliedCount; answers[node] = 1 << node;
		ADD(voted, node);
		lastCandidate = (term[node] == MAX_TERM -> node : lastCandidate)
	:: else
	fi
}

inline winElection(node) {
	scanLog(node);
	hasConflictingLeader = hasConflictingLeader || !(stamp || HAS(voteFloor, node));
	if
	:: term[node] < MAX_TERM && NODE_COUNT == 4 -> role[node] = RECOVERING; propose(node, OLD, 0)
	:: else -> becomeFollower(node) /* Its entries could only raise later floors. */
	fi
}

inline appendEntries(node, leader) {
	enterTerm(node, term[leader]);
	for (entryIndex : 0 .. LOG_CAPACITY - 1) {
		ENTRY(node, entryIndex) = ENTRY(leader, entryIndex)
	}
	length[node] = length[leader];
	ADD(answers[leader], node);
	scanLog(leader);
	if
	:: IS_QUORUM(answers[leader], config[leader]) -> committed[logConfig] = logConfigEntry
	:: else
	fi
}

inline applyEntries(node) {
	scanLog(node);
	config[node] = logConfig; answers[node] = 0;
	if
	:: !IS_VOTER(node, logConfig) -> becomeFollower(node)
	:: IS_VOTER(node, logConfig) && role[node] == RECOVERING -> role[node] = FLOORING; propose(node, OLD, stamp || (HAS(voteFloor, node) && !IS_MUTANT(FLOOR_NOT_LOGGED)))
	:: else -> role[node] = SERVING
	fi
}

/* The entry carries only the high-water mark, and the leader keeps serving while it is pending. */
inline proposeMembership(node) {
	scanLog(node);
	stamp = (IS_OBSERVED(node) -> hasUsedTimestamp && !IS_MUTANT(ENTRY_WITHOUT_HIGH_WATER) : stamp);
	propose(node, config[node] + 1, stamp)
}

#define IS_AWAKE (!HAS(waiting, self))
#define MAY_CAMPAIGN (IS_AWAKE && role[self] <= CANDIDATE && term[self] + HAS_LAST_TERM_BEGUN < MAX_TERM && \
	(!HAS(bound, self) || IS_MUTANT(CAMPAIGN_WHILE_BOUND)))

#define RECEIVE_FROM(peer) \
	STEP(IS_AWAKE && term[peer] > term[self]) enterTerm(self, term[peer]) END \
	STEP(IS_AWAKE && role[peer] == CANDIDATE && term[peer] == term[self] && !HAS(voted, self) && \
	     IS_UP_TO_DATE(peer, self) && (!HAS(bound, self) || IS_MUTANT(VOTE_WHILE_BOUND))) \
		ADD(voted, self); ADD(answers[peer], self); \
		raiseFloor(peer, HAS(voteFloor, self) && !IS_MUTANT(VOTE_WITHOUT_FLOOR)) END \
	STEP(IS_AWAKE && role[peer] > CANDIDATE && term[peer] == term[self] && answers[peer] != 0 && !HAS(answers[peer], self)) \
		appendEntries(self, peer) END

proctype runNode(byte self) {
end:
	do
	/* The observed leader. */
	STEP(self == 0 && PROPERTY == CEILING && HAS_SUPPORT(0)) hasUsedTimestamp = true END
	STEP(self == 0 && PROPERTY == CEILING && HAS_SUPPORT(1)) hasUsedTimestamp = true; ADD(maxGranted, 0) END
	STEP(self == 0 && isServing && !hasSentRelease) sendRelease(); isServing = IS_MUTANT(SERVE_AFTER_TRANSFER) END

	/* Grants, epochs and bindings. */
	STEP(PROPERTY != BINDING && NEEDS_SUPPORT(self) && (HAS(confirmed, self) || IS_MUTANT(GRANT_WITHOUT_BINDING)))
		maxGranted = maxGranted | ((PROPERTY == CEILING && !IS_MUTANT(GRANT_BEFORE_SYNC)) << self);
		ADD(granted, self); ADD(supporting, self) END
	/* A lease expires. B4's timing makes that precede the end of its epoch, and the first vote after a restart. */
	STEP(self != 0 && PROPERTY == LEASE) REMOVE(granted, self); REMOVE(supporting, self); REMOVE(waiting, self) END
	STEP(self != 0 && (PROPERTY == CEILING || !HAS(granted, self) || IS_MUTANT(EPOCH_END_BEFORE_EXPIRY))) endEpoch(self) END
	STEP(NEEDS_SUPPORT(self) && IS_AWAKE && (term[self] == 1 || IS_MUTANT(BIND_BELOW_TERM))) ADD(bound, self); ADD(confirmed, self) END

	/* Releases, unprompted or in answer to an inquiry. One that is never received models a crash before it was sent. */
	STEP(self != 0 && hasSentRelease)
		raiseFloor(self, hasUsedTimestamp && !IS_MUTANT(RELEASE_WITHOUT_HIGH_WATER)); REMOVE(bound, self) END
	STEP(IS_MUTANT(RELEASE_OF_EARLIER_TERM)) REMOVE(bound, self) END
	STEP(IS_MUTANT(ANSWER_INQUIRY_AS_LEADER)) raiseFloor(self, hasUsedTimestamp); REMOVE(bound, self) END
	/* A restarted leader answers with floor 0, in a frame whose boot ID ends the epoch first, as above. */
	STEP(IS_MUTANT(EPOCH_SURVIVES_NEW_BOOT) && !isServing) REMOVE(bound, self) END

	STEP(true) restartNode(self) END

	/* Raft. */
	STEP(MAY_CAMPAIGN) campaign(self, 0) END
	STEP(MAY_CAMPAIGN) campaign(self, 1) END
	STEP(role[self] == CANDIDATE && IS_QUORUM(answers[self], config[self])) winElection(self) END
	STEP(role[self] > CANDIDATE && IS_QUORUM(answers[self], config[self])) applyEntries(self) END
	RECEIVE_FROM(0)
	RECEIVE_FROM(1)
	RECEIVE_FROM(2)
#ifdef REPLACED
	RECEIVE_FROM(3)
	/* An outgoing leader transfers leadership instead of leaving the joint configuration. */
	STEP(role[self] == SERVING && answers[self] == 0 && (isServing || !IS_OBSERVED(self)) && \
	     (config[self] == OLD || (config[self] == JOINT && self != REPLACED))) proposeMembership(self) END
#endif
	od
}

init {
	atomic {
		role[0] = SERVING;
		run runNode(0); run runNode(1); run runNode(2);
#ifdef REPLACED
		run runNode(3)
#endif
	}
}
