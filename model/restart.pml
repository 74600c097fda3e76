/*
 * The restart rule of README.md: Raft on one shard, where a node may restart on an earlier state of its disk.
 *
 * Properties: a term has at most one leader; no committed entry is replaced, or missing from a later leader;
 * and in every state, some replica could be elected if all nodes were up and the faults ended.
 *
 * A request is delivered from its sender's present state, and the reply is counted at any later time or never.
 * With DELAY, one message at a time also outlives its sender's state and run, and may be delivered repeatedly.
 * No peer detects a rollback. README.md lists the remaining abstractions.
 */

#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1 /* Entries other than membership changes, over all leaders. */
#endif
#ifndef MAX_CAMPAIGNS
#define MAX_CAMPAIGNS 0 /* Over all nodes; 0 means no bound other than MAX_TERM. */
#endif
#ifndef MAX_ROLLBACKS
#define MAX_ROLLBACKS 1
#endif
#ifndef ROLLBACK_NODES
#define ROLLBACK_NODES 1 /* The set of nodes whose disks may be rolled back. */
#endif
#ifndef REBOOT_NODES
#define REBOOT_NODES 0 /* The set of nodes that may become UNCONFIRMED without a rollback, which only restricts them. */
#endif
#ifndef REQUERY
#define REQUERY 0 /* Whether a BOUNDED replica collects further sets of answers. */
#endif
#ifndef LIVENESS
#define LIVENESS 0 /* Whether to check that an election remains possible. */
#endif
/* The sets of nodes that may lead term 1, term 2 and the later terms. */
#ifndef LEADERS_1
#define LEADERS_1 ALL_NODES
#endif
#ifndef LEADERS_2
#define LEADERS_2 ALL_NODES
#endif
#ifndef LEADERS_3
#define LEADERS_3 ALL_NODES
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define NO_RECOVERY                 1
#define MAJORITY_OF_ANSWERS         2
#define NO_RUN_ORDERING             3
#define NO_RAISED_TERM              4
#define NO_VOTE_IN_RAISED_TERM      5
#define VOTE_BELOW_BOUND            6
#define CAMPAIGN_BELOW_BOUND        7
#define ANSWER_WITHOUT_UNSYNCED     8
#define CONFIRM_BY_INDEX            9
#define CONFIRM_BEFORE_SYNC         10
#define KEEP_FIRST_BOUND            11
#define COMMIT_BY_STALE_MATCH       12
#define OWN_DESCRIPTOR              13
#define NO_LEARNER                  14
#define NO_DEPARTING_MEMBER         15
#define ANSWER_BEFORE_APPLY         16
#define NON_VOTER_REPORTS_NOTHING   17
#define NON_VOTER_REPORTS_LAST      18
#define COUNT_DESTROYED_VOTER       19
#define NO_DESTRUCTION_ORDERING     20
#define CONFIRM_NEW_REPLICA         21
#define LEARNER_WITHOUT_MAJORITY    22
#define LEARNER_COUNTS_UNCONFIRMED  23
#define CHECKPOINT_WITHOUT_BLOCKING 24
#define CHECKPOINT_WITHOUT_RUNS     25
#define CHECKPOINT_WITHOUT_HISTORY  26
#define CHECKPOINT_OF_UNCONFIRMED   27
#define CHECKPOINT_EXEMPTS_MAJORITY 28
#define CHECKPOINT_WITH_DESTROYED   29

#include "common.h"

#define OLD_VOTERS (ONLY(VOTER_COUNT) - 1)
#define ALL_NODES  (OLD_VOTERS | ONLY(NODE_COUNT - 1))
/* Two of two or three voters, or three of four (mask 15) or five (mask 31). */
#define IS_MAJORITY(set, voters) ((voters < 15 -> WITHOUT_ONE((set) & voters) : WITHOUT_ONE(WITHOUT_ONE(set))) != 0)

/* The generations of the descriptor. With -DREPLACED=n, node 3 replaces voter n, or joins the voters if n is NONE. */
#define ORIGINAL  0
#define LEARNING  1 /* Node 3 is a learner. */
#define JOINT     2
#define DEPARTING 3 /* Node n is a member, but no voter. */
#define FINISHED  4
#define SHRUNK    5 /* Node 3 is removed again. This one step stands for a second replacement. */

#ifdef REPLACED
#define NODE_COUNT 4
#define NONE       NODE_COUNT
#define NEW_VOTERS (ALL_NODES & ~ONLY(REPLACED))
#ifndef FIRST_GENERATION
#define FIRST_GENERATION LEARNING
#endif
#ifndef LAST_GENERATION
#define LAST_GENERATION FINISHED
#endif
#define INCOMING_HALF(generation) (generation < JOINT -> OLD_VOTERS : (generation == SHRUNK -> NEW_VOTERS - ONLY(3) : NEW_VOTERS))
#define OUTGOING_HALF(generation) (generation == JOINT -> OLD_VOTERS : INCOMING_HALF(generation))
#define MEMBERS(generation)       (generation >= LEARNING && generation <= DEPARTING -> ALL_NODES : INCOMING_HALF(generation))
#else
#define NODE_COUNT VOTER_COUNT
#define FIRST_GENERATION ORIGINAL
#define LAST_GENERATION  ORIGINAL
#define INCOMING_HALF(generation) ALL_NODES
#define OUTGOING_HALF(generation) ALL_NODES
#define MEMBERS(generation)       ALL_NODES
#endif
#define VOTERS(generation) (INCOMING_HALF(generation) | OUTGOING_HALF(generation))
#define IS_QUORUM(set, generation) (IS_MAJORITY(set, INCOMING_HALF(generation)) && IS_MAJORITY(set, OUTGOING_HALF(generation)))

/*
 * A log has four bits for each of up to 7 entries: the term, and whether the entry changes the membership.
 * A position is term * 8 + index, so positions compare in Raft's order.
 */
#define PREFIX(log, length)   ((log) & ((1 << 4 * (length)) - 1))
#define POSITION(log, index)  ((index) == 0 -> 0 : (((log) >> (4 * (index) - 3)) & 7) * 8 + (index))
#define INDEX_OF(position)    ((position) & 7)
#define TERM_OF(position)     ((position) >> 3)
#define LAST_GENERATION_IN(log) (FIRST_GENERATION + ((log) & 17895697) % 15) /* 0x1111111; the remainder is the sum of its digits. */

typedef RaftState { int log; byte last; byte term; bit hasVoted };
#define COPY(target, source) target.log = source.log; target.last = source.last; target.term = source.term; target.hasVoted = source.hasVoted
#define IS_EQUAL(left, right) (left.log == right.log && left.term == right.term && left.hasVoted == right.hasVoted)
#define CLEAR(target)        target.log = 0; target.last = 0; target.term = 0; target.hasVoted = 0

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
#define DESTROYED 3

RaftState memory[NODE_COUNT], disk[NODE_COUNT];
RaftState image[NODE_COUNT]; /* The disk that a rollback restores; term 0 if there is none. */
byte role[NODE_COUNT];
byte applied[NODE_COUNT] = FIRST_GENERATION; /* The generation of the applied descriptor. */
byte ownCommit[NODE_COUNT]; /* What it has committed as leader in this run. Kept only for a node that will cease to vote. */
byte votes[NODE_COUNT];
byte matchIndexes[NODE_COUNT * NODE_COUNT]; /* Only entries of the leader's own term are recorded. */
#define MATCH(leader, node) matchIndexes[(leader) * NODE_COUNT + node]
#define TERM(node)   memory[node].term
#define LOG(node)    memory[node].log
#define LAST(node)   memory[node].last
#define LENGTH(node) INDEX_OF(LAST(node))

#define CONFIRMED   0
#define UNCONFIRMED 1
#define BOUNDED     2

/* The answers to the queries that were sent since the asker last admitted the runs of its peers. */
typedef Answers {
	byte awaited;  /* Has not answered, and still runs the admitted run. */
	byte received;
	byte term;
	byte generation; /* That of K, the newest descriptor. */
	bit hasPromotion;
	byte last;
	byte inTerm;          /* Only for node 3: was CONFIRMED, and answered with the highest term. */
	bit hasLearnerLeader; /* The leader of that term lists it as a learner, and has no pending promotion. */
	byte destroyed /* Has answered that its replica is destroyed. */
};
byte status[NODE_COUNT];
byte bound[NODE_COUNT]; /* L*; 0 unless BOUNDED. */
Answers answers[NODE_COUNT];

/* With -DEXCLUDED=set, OWNER may store a checkpoint whose allow-list omits that set. checkpoint.pml refines these steps. */
#ifdef EXCLUDED
#ifndef OWNER
#define OWNER 0 /* It must be the only member of ROLLBACK_NODES. */
#endif
bool isBlocking, isImageBlocking;
bool hasCheckpoint;      /* The catalog has a checkpoint that lists the replica, and the disk contains its (run, s). */
bool hasImageCheckpoint; /* The same for the image. */
byte checkpointRuns;     /* The peers that still run the run in the checkpoint. */
byte admittedRuns;       /* The value of checkpointRuns when OWNER last admitted the runs of its peers. */
#define IS_BLOCKED(node, peer) (isBlocking && ((node == OWNER && HAS(EXCLUDED, peer)) || (peer == OWNER && HAS(EXCLUDED, node))))
#else
#define IS_BLOCKED(node, peer) false
#endif

/* No set of answers is complete without these nodes, so the search drops one that can no longer include them. */
#ifdef EXCLUDED
#define ALWAYS_REQUIRED (VOTERS(FIRST_GENERATION) & VOTERS(LAST_GENERATION) & ~EXCLUDED)
#else
#define ALWAYS_REQUIRED (IS_MUTANT(MAJORITY_OF_ANSWERS) -> 0 : VOTERS(FIRST_GENERATION) & VOTERS(LAST_GENERATION))
#endif

#ifdef DELAY
#define VOTE_REQUEST    1
#define VOTE            2
#define APPEND          3
#define ACKNOWLEDGEMENT 4
typedef Message { int log; byte last; byte term; byte kind; byte sender; byte receiver };
Message delayed;
#endif

/* History, for the properties and the bounds. */
int committedLog;
byte committedLast;
byte electedTerms = 2;
byte writeCount, imageCount, campaignCount;
byte rolledBack; /* Rolled back, and not CONFIRMED since. Never a majority of all nodes. */

hidden byte member, asker, candidate, common, nodeSet, required, newest, greatest, isPossible;

#define IS_JOINING(node)   (!HAS(OLD_VOTERS, node))
#define IS_ACTIVE(node)    (status[node] != UNCONFIRMED && role[node] != DESTROYED)
#define IS_OWN_VOTER(node) (role[node] != DESTROYED && HAS(VOTERS(applied[node]), node))
#define HOLDS(log, otherLog, length) (PREFIX(log, length) == PREFIX(otherLog, length))

inline findCommonLength(ownLog, otherLog, limit) {
	common = limit;
	do
	:: !HOLDS(ownLog, otherLog, common) -> common--
	:: else -> break
	od;
	skip
}

inline syncDisk(node) {
	COPY(disk[node], memory[node])
}

inline becomeFollower(node) {
	role[node] = FOLLOWER; votes[node] = 0;
	for (member : 0 .. NODE_COUNT - 1) { MATCH(node, member) = 0 }
	skip
}

inline enterTerm(node, newTerm) {
	WHEN(newTerm > TERM(node)) TERM(node) = newTerm; memory[node].hasVoted = false; becomeFollower(node) DONE
}

inline startCampaign(node) {
	becomeFollower(node);
	TERM(node)++; memory[node].hasVoted = true; syncDisk(node);
	campaignCount = campaignCount + (MAX_CAMPAIGNS != 0);
	role[node] = CANDIDATE; votes[node] = ONLY(node)
}

#define MAY_VOTE(node, candidateTerm, candidateLast) \
	(candidateTerm >= TERM(node) + memory[node].hasVoted && candidateLast >= LAST(node) && \
	 (candidateLast >= bound[node] || IS_MUTANT(VOTE_BELOW_BOUND)))

inline grantVote(node, candidateTerm) {
	enterTerm(node, candidateTerm); memory[node].hasVoted = true; syncDisk(node)
}

inline countVote(node, voter, voteTerm) {
	WHEN(role[node] == CANDIDATE && TERM(node) == voteTerm) ADD(votes[node], voter) DONE
}

inline winElection(node) {
	assert(!HAS(electedTerms, TERM(node)));
	ADD(electedTerms, TERM(node)); role[node] = LEADER; votes[node] = 0
}

inline proposeEntry(node, isMembership) {
	LOG(node) = LOG(node) | ((TERM(node) * 2 + isMembership) << 4 * LENGTH(node));
	LAST(node) = TERM(node) * 8 + LENGTH(node) + 1
}

/* A membership entry is stored with the commit index of its predecessor. No other commit index need be durable. */
inline applyStoredCommit(node) {
	WHEN(LAST_GENERATION_IN(LOG(node)) > applied[node] + 1) applied[node] = LAST_GENERATION_IN(LOG(node)) - 1 DONE
}

/*
 * A follower applies a change only before it campaigns or while a query awaits it, because no other step
 * reads its descriptor. destroyReplica applies the replica's own removal.
 */
#define HAS_UNAPPLIED_CHANGE(node) \
	(role[node] != CANDIDATE && applied[node] < LAST_GENERATION_IN(LOG(node)) && HAS(MEMBERS(applied[node] + 1), node))
inline applyChange(node) {
	findCommonLength(LOG(node), committedLog, LENGTH(node));
	WHEN(LAST_GENERATION_IN(PREFIX(committedLog, common)) > applied[node])
		applied[node]++;
		WHEN(!IS_OWN_VOTER(node)) becomeFollower(node) DONE
	DONE
}

/* Appends the first entry of leaderLog that the node lacks. */
inline appendEntry(node, leaderTerm, leaderLog) {
	enterTerm(node, leaderTerm); becomeFollower(node);
	findCommonLength(LOG(node), leaderLog, LENGTH(node));
	common++;
	LOG(node) = PREFIX(leaderLog, common); LAST(node) = POSITION(leaderLog, common);
	applyStoredCommit(node)
}

inline countAcknowledgement(node, follower, position) {
	WHEN(role[node] == LEADER && TERM(node) == TERM_OF(position) && INDEX_OF(position) > MATCH(node, follower) &&
	     !HOLDS(LOG(node), committedLog, INDEX_OF(position)))
		MATCH(node, follower) = INDEX_OF(position)
	DONE
}

/* Commits the leader's first uncommitted entry of its own term, if a quorum has synced it. */
inline commitEntry(node) {
	findCommonLength(LOG(node), committedLog, LENGTH(node));
	do
	:: common++; if :: TERM_OF(POSITION(LOG(node), common)) == TERM(node) -> break :: else fi
	od;
	nodeSet = (INDEX_OF(disk[node].last) >= common) << node;
	for (member : 0 .. NODE_COUNT - 1) { nodeSet = nodeSet | ((MATCH(node, member) >= common) << member) }
	WHEN(IS_QUORUM(nodeSet, applied[node]))
		assert(HOLDS(LOG(node), committedLog, INDEX_OF(committedLast)));
		committedLog = PREFIX(LOG(node), common); committedLast = TERM(node) * 8 + common;
		WHEN(!HAS(VOTERS(LAST_GENERATION), node) && !IS_MUTANT(NON_VOTER_REPORTS_NOTHING)) ownCommit[node] = committedLast DONE;
		/* Clearing the match indexes that no longer matter merges equivalent states. */
		for (member : 0 .. NODE_COUNT - 1) {
			WHEN(MATCH(node, member) <= common && !IS_MUTANT(COMMIT_BY_STALE_MATCH)) MATCH(node, member) = 0 DONE
		}
		skip
	DONE
}

/* A replica that is no voter of its own descriptor cannot campaign, so its uncommitted entries must not bound the others. */
#define REPORTED_LAST(node) (!IS_OWN_VOTER(node) -> ownCommit[node] : (IS_MUTANT(ANSWER_WITHOUT_UNSYNCED) -> disk[node].last : LAST(node)))

inline clearAnswers(node) {
	answers[node].awaited = 0; answers[node].received = 0; answers[node].term = 0; answers[node].last = 0;
	answers[node].generation = 0; answers[node].hasPromotion = false; answers[node].destroyed = 0;
	answers[node].inTerm = 0; answers[node].hasLearnerLeader = false;
#ifdef EXCLUDED
	admittedRuns = (node == OWNER -> 0 : admittedRuns);
#endif
	skip
}

inline admitRuns(node) {
	clearAnswers(node);
	answers[node].awaited = ALL_NODES - ONLY(node);
	/* The asker's own state cannot change while it is UNCONFIRMED. Counting it first merges equivalent states. */
	WHEN(status[node] == UNCONFIRMED) answers[node].term = (IS_JOINING(node) -> 0 : TERM(node)); answers[node].last = REPORTED_LAST(node) DONE;
#ifdef EXCLUDED
	admittedRuns = (node == OWNER -> checkpointRuns : admittedRuns)
#endif
}

inline recordTerm(node, peer) {
	WHEN(TERM(peer) > answers[node].term) answers[node].term = TERM(peer); answers[node].inTerm = 0; answers[node].hasLearnerLeader = false DONE;
	WHEN(IS_JOINING(node) && TERM(peer) == answers[node].term && (status[peer] == CONFIRMED || IS_MUTANT(LEARNER_COUNTS_UNCONFIRMED)))
		ADD(answers[node].inTerm, peer);
		WHEN(role[peer] == LEADER && applied[peer] == LEARNING && LAST_GENERATION_IN(LOG(peer)) == LEARNING) answers[node].hasLearnerLeader = true DONE
	DONE
}

inline recordDescriptor(node, peer, peerGeneration) {
	WHEN(peerGeneration > answers[node].generation) answers[node].generation = peerGeneration; answers[node].hasPromotion = false DONE;
	WHEN(peerGeneration == LEARNING && answers[node].generation == LEARNING && LAST_GENERATION_IN(LOG(peer)) >= JOINT)
		answers[node].hasPromotion = true
	DONE
}

#ifdef DELAY
inline delayMessage(messageKind, from, to, messageTerm, messageLast, messageLog) {
	delayed.kind = messageKind; delayed.sender = from; delayed.receiver = to;
	delayed.term = messageTerm; delayed.last = messageLast; delayed.log = messageLog
}
#endif

inline receiveAnswer(node, peer) {
	REMOVE(answers[node].awaited, peer); ADD(answers[node].received, peer);
	if
	:: role[peer] == DESTROYED -> ADD(answers[node].destroyed, peer)
	:: else ->
		recordTerm(node, peer);
		greatest = REPORTED_LAST(peer);
		WHEN(greatest > answers[node].last) answers[node].last = greatest DONE;
		newest = (IS_MUTANT(ANSWER_BEFORE_APPLY) -> FIRST_GENERATION : applied[peer]);
		WHEN(!IS_MUTANT(OWN_DESCRIPTOR) || newest == applied[node]) recordDescriptor(node, peer, newest) DONE
	fi
}

#define REQUIRED_MEMBERS(generation, hasPromotion) \
	((generation == LEARNING && (!(hasPromotion) || IS_MUTANT(NO_LEARNER))) || (generation == DEPARTING && IS_MUTANT(NO_DEPARTING_MEMBER)) \
	 -> VOTERS(generation) : MEMBERS(generation))

/* A later set of answers only lowers L*. */
inline boundReplica(node, answeredTerm, answeredLast) {
	WHEN(status[node] == UNCONFIRMED || answeredLast < bound[node]) bound[node] = answeredLast DONE;
	WHEN(status[node] == UNCONFIRMED)
		status[node] = BOUNDED;
		WHEN(!IS_MUTANT(NO_RAISED_TERM)) enterTerm(node, answeredTerm) DONE;
		WHEN(!IS_MUTANT(NO_VOTE_IN_RAISED_TERM)) memory[node].hasVoted = true DONE
	DONE;
	clearAnswers(node)
}

/* Becomes BOUNDED if the set of answers is complete. */
inline evaluateAnswers(node) {
	newest = (applied[node] > answers[node].generation -> applied[node] : answers[node].generation);
	required = REQUIRED_MEMBERS(newest, answers[node].hasPromotion || LAST_GENERATION_IN(LOG(node)) == JOINT);
	nodeSet = answers[node].received | ONLY(node);
	WHEN(!IS_MUTANT(COUNT_DESTROYED_VOTER)) nodeSet = nodeSet & ~(answers[node].destroyed & VOTERS(newest)) DONE;
#ifdef EXCLUDED
	WHEN(node == OWNER && hasCheckpoint && (required & ~nodeSet) != 0 &&
	     (!IS_MAJORITY(EXCLUDED & ~nodeSet, INCOMING_HALF(newest)) || IS_MUTANT(CHECKPOINT_EXEMPTS_MAJORITY)) &&
	     ((required & ~(EXCLUDED | admittedRuns | ONLY(OWNER))) == 0 || IS_MUTANT(CHECKPOINT_WITHOUT_RUNS)))
		required = required & ~(IS_MAJORITY(EXCLUDED, INCOMING_HALF(newest)) -> EXCLUDED & ~nodeSet : EXCLUDED);
		WHEN(!IS_MUTANT(CHECKPOINT_WITH_DESTROYED)) nodeSet = nodeSet & ~answers[node].destroyed DONE
	DONE;
#endif
	greatest = (REPORTED_LAST(node) > answers[node].last -> REPORTED_LAST(node) : answers[node].last);
	/* The mutant's majority does not include the asker. */
	WHEN((required & ~nodeSet) == 0 || (IS_MUTANT(MAJORITY_OF_ANSWERS) && IS_QUORUM(answers[node].received, newest)))
		boundReplica(node, answers[node].term, greatest)
	DONE
}

inline queryPeer(node, peer) {
	receiveAnswer(node, peer);
	WHEN(status[node] == UNCONFIRMED && answers[node].awaited == 0) evaluateAnswers(node) DONE
}

#define HAS_REACHED_BOUND(node) (IS_MUTANT(CONFIRM_BY_INDEX) -> LENGTH(node) >= INDEX_OF(bound[node]) : LAST(node) >= bound[node])
inline confirmReplica(node) {
	WHEN(!IS_MUTANT(CONFIRM_BEFORE_SYNC)) syncDisk(node) DONE;
	status[node] = CONFIRMED; bound[node] = 0; REMOVE(rolledBack, node);
	clearAnswers(node)
}

/* The node has lost state, so its answer counts only together with answers to later queries. */
inline invalidateQueries(node) {
	for (asker : 0 .. NODE_COUNT - 1) {
		WHEN(HAS(answers[asker].awaited, node))
			REMOVE(answers[asker].awaited, node);
			WHEN(HAS(ALWAYS_REQUIRED, node)) admitRuns(asker) DONE
		DONE
	}
	skip
}

inline restartNode(node, staysConfirmed) {
	becomeFollower(node);
	COPY(memory[node], disk[node]);
	ownCommit[node] = 0; applied[node] = FIRST_GENERATION; applyStoredCommit(node);
#ifdef EXCLUDED
	REMOVE(checkpointRuns, node);
#endif
	WHEN(!IS_MUTANT(NO_RUN_ORDERING)) invalidateQueries(node) DONE;
	WHEN(!(staysConfirmed)) status[node] = UNCONFIRMED; bound[node] = 0; admitRuns(node) DONE
}

inline saveImage(node) {
	COPY(image[node], disk[node]); imageCount++;
#ifdef EXCLUDED
	isImageBlocking = isBlocking; hasImageCheckpoint = hasCheckpoint
#endif
}

inline restoreImage(node) {
	COPY(disk[node], image[node]); CLEAR(image[node]); ADD(rolledBack, node);
#ifdef EXCLUDED
	isBlocking = isImageBlocking; hasCheckpoint = hasCheckpoint && (hasImageCheckpoint || IS_MUTANT(CHECKPOINT_WITHOUT_HISTORY));
	checkpointRuns = (hasCheckpoint -> checkpointRuns : 0); isImageBlocking = false; hasImageCheckpoint = false;
#endif
	/* An empty log on node 3 is a disk from before the replica was created. */
	restartNode(node, IS_MUTANT(NO_RECOVERY) || (IS_MUTANT(CONFIRM_NEW_REPLICA) && IS_JOINING(node) && disk[node].log == 0))
}

inline destroyReplica(node) {
	becomeFollower(node); clearAnswers(node);
	CLEAR(memory[node]); CLEAR(disk[node]); ownCommit[node] = 0;
	role[node] = DESTROYED; status[node] = CONFIRMED; bound[node] = 0; applied[node] = FIRST_GENERATION;
	WHEN(!IS_MUTANT(NO_DESTRUCTION_ORDERING)) invalidateQueries(node) DONE
}

/* The worst case once the faults have ended: every replica is BOUNDED, by answers from the present state. */
#define FINAL_BOUND(node) (IS_MUTANT(KEEP_FIRST_BOUND) && status[node] == BOUNDED -> bound[node] : greatest)
inline checkElectionPossible() {
	newest = 0; isPossible = false; greatest = 0; common = 0;
	for (member : 0 .. NODE_COUNT - 1) {
		WHEN(role[member] != DESTROYED && applied[member] > newest) newest = applied[member] DONE;
		common = common | (LAST_GENERATION_IN(LOG(member)) == JOINT)
	}
	required = REQUIRED_MEMBERS(newest, common);
	for (member : 0 .. NODE_COUNT - 1) {
		WHEN(HAS(required, member))
			assert(role[member] != DESTROYED || !HAS(VOTERS(newest), member));
			findCommonLength(LOG(member), committedLog, LENGTH(member));
			common = (IS_OWN_VOTER(member) || IS_MUTANT(NON_VOTER_REPORTS_LAST) -> LAST(member) : POSITION(committedLog, common));
			WHEN(common > greatest) greatest = common DONE
		DONE
	}
	for (candidate : 0 .. NODE_COUNT - 1) {
		WHEN(!isPossible && HAS(required, candidate) && IS_OWN_VOTER(candidate) && LAST(candidate) >= FINAL_BOUND(candidate))
			nodeSet = 0;
			for (member : 0 .. NODE_COUNT - 1) {
				WHEN(role[member] != DESTROYED && LAST(candidate) >= LAST(member) && LAST(candidate) >= FINAL_BOUND(member)) ADD(nodeSet, member) DONE
			}
			isPossible = IS_QUORUM(nodeSet & required, applied[candidate])
		DONE
	}
	assert(isPossible)
}

inline checkLeadersComplete() {
	for (member : 0 .. NODE_COUNT - 1) {
		assert(role[member] != LEADER || TERM(member) < TERM_OF(committedLast) || HOLDS(LOG(member), committedLog, INDEX_OF(committedLast)))
	}
	skip
}

#define IS_CONNECTED(peer) (self != peer && IS_ACTIVE(self) && IS_ACTIVE(peer) && !IS_BLOCKED(self, peer))
#define RECEIVES_REQUEST(peer) (role[peer] == CANDIDATE && IS_CONNECTED(peer) && MAY_VOTE(self, TERM(peer), LAST(peer)))
#define RECEIVES_ENTRY(peer)   (role[peer] == LEADER && IS_CONNECTED(peer) && TERM(peer) >= TERM(self) && !HOLDS(LOG(self), LOG(peer), LENGTH(peer)))

#ifdef DELAY
#define DELAY_STEPS(peer) \
	STEP(RECEIVES_ENTRY(peer)) appendEntry(self, TERM(peer), LOG(peer)) END \
	STEP(delayed.kind == 0 && role[self] == CANDIDATE && self != peer) delayMessage(VOTE_REQUEST, self, peer, TERM(self), LAST(self), 0) END \
	STEP(delayed.kind == 0 && role[self] == LEADER && self != peer && LOG(self) != 0) delayMessage(APPEND, self, peer, TERM(self), LAST(self), LOG(self)) END \
	STEP(delayed.kind == 0 && RECEIVES_REQUEST(peer)) grantVote(self, TERM(peer)); delayMessage(VOTE, self, peer, TERM(self), 0, 0) END \
	STEP(delayed.kind == 0 && role[peer] == LEADER && IS_CONNECTED(peer) && TERM(peer) == TERM(self) && TERM_OF(LAST(self)) == TERM(self) && \
	     LENGTH(self) > MATCH(peer, self)) syncDisk(self); delayMessage(ACKNOWLEDGEMENT, self, peer, 0, LAST(self), 0) END
#define RECEIVES_DELAYED(messageKind) (delayed.kind == messageKind && delayed.receiver == self && IS_ACTIVE(self) && !IS_BLOCKED(self, delayed.sender))
#else
#define DELAY_STEPS(peer)
#endif

#define STEPS_WITH(peer) \
	STEP(RECEIVES_REQUEST(peer)) grantVote(self, TERM(peer)); ADD(votes[peer], self) END \
	STEP(RECEIVES_ENTRY(peer)) appendEntry(self, TERM(peer), LOG(peer)); syncDisk(self); countAcknowledgement(peer, self, LAST(self)) END \
	STEP(HAS(answers[self].awaited, peer)) queryPeer(self, peer) END \
	STEP(HAS(answers[self].awaited, peer) && HAS_UNAPPLIED_CHANGE(peer)) applyChange(peer) END \
	/* A heartbeat commits the follower's log up to its match index, without comparing entries. */ \
	STEP(IS_MUTANT(COMMIT_BY_STALE_MATCH) && IS_CONNECTED(peer) && TERM(peer) == TERM(self) && MATCH(peer, self) <= INDEX_OF(committedLast)) \
		assert(HOLDS(LOG(self), committedLog, MATCH(peer, self))) END \
	DELAY_STEPS(peer)

#define MAY_LEAD(node, term) HAS((term == 1 -> LEADERS_1 : (term == 2 -> LEADERS_2 : LEADERS_3)), node)
#define MAY_CAMPAIGN (IS_ACTIVE(self) && role[self] != LEADER && TERM(self) < MAX_TERM && MAY_LEAD(self, TERM(self) + 1) && \
	(MAX_CAMPAIGNS == 0 || campaignCount < MAX_CAMPAIGNS) && (LAST(self) >= bound[self] || IS_MUTANT(CAMPAIGN_BELOW_BOUND)))
/* The leader of MAX_TERM proposes nothing, because no later election could lose its entries. */
#define MAY_PROPOSE (role[self] == LEADER && TERM(self) < MAX_TERM)

proctype runNode(byte self) {
end:
	do
	/* Raft. */
	STEP(MAY_CAMPAIGN && IS_OWN_VOTER(self)) startCampaign(self) END
	STEP(role[self] == CANDIDATE && IS_QUORUM(votes[self], applied[self])) winElection(self); checkLeadersComplete() END
	STEP(MAY_PROPOSE && writeCount < MAX_WRITES) writeCount++; proposeEntry(self, 0) END
	STEP(role[self] == LEADER && TERM_OF(LAST(self)) == TERM(self) && !HOLDS(committedLog, LOG(self), LENGTH(self)))
		commitEntry(self); checkLeadersComplete() END
	STEP(LAST(self) != disk[self].last) syncDisk(self) END
	STEPS_WITH(0)
	STEPS_WITH(1)
	STEPS_WITH(2)
#if NODE_COUNT > 3
	STEPS_WITH(3)
#endif
#if NODE_COUNT > 4
	STEPS_WITH(4)
#endif

	/* Faults. */
	STEP(role[self] != DESTROYED && status[self] == CONFIRMED) restartNode(self, true) END
	STEP(role[self] != DESTROYED && (HAS(REBOOT_NODES, self) || (status[self] == BOUNDED && REQUERY))) restartNode(self, false) END
	STEP(role[self] != DESTROYED && HAS(ROLLBACK_NODES, self) && image[self].term == 0 && imageCount < MAX_ROLLBACKS) saveImage(self) END
	STEP(image[self].term != 0 && !IS_EQUAL(image[self], disk[self]) && !IS_MAJORITY(rolledBack | ONLY(self), ALL_NODES)) restoreImage(self) END

	/* Recovery. */
	STEP(status[self] == UNCONFIRMED || (status[self] == BOUNDED && REQUERY)) admitRuns(self) END
	STEP((status[self] == UNCONFIRMED || answers[self].received != 0) && (answers[self].awaited & ALWAYS_REQUIRED) == 0) evaluateAnswers(self) END
	STEP(status[self] == BOUNDED && HAS_REACHED_BOUND(self)) confirmReplica(self) END
#if LIVENESS
	STEP(self == 0) checkElectionPossible() END
#endif

#ifdef REPLACED
	STEP(MAY_PROPOSE && applied[self] == LAST_GENERATION_IN(LOG(self)) && applied[self] < LAST_GENERATION) proposeEntry(self, 1) END
	/* A leader without a successor shows that a learner has never been a voter. */
	STEP(answers[self].hasLearnerLeader && (IS_QUORUM(answers[self].inTerm, LEARNING) || IS_MUTANT(LEARNER_WITHOUT_MAJORITY)))
		boundReplica(self, answers[self].term, 0) END
	STEP(HAS_UNAPPLIED_CHANGE(self) && (role[self] == LEADER || status[self] != CONFIRMED || LIVENESS)) applyChange(self) END
	STEP(HAS_UNAPPLIED_CHANGE(self) && MAY_CAMPAIGN) applyChange(self); WHEN(IS_OWN_VOTER(self)) startCampaign(self) DONE END
	STEP(role[self] != DESTROYED && LAST_GENERATION_IN(committedLog) >= FINISHED && !HAS(MEMBERS(LAST_GENERATION_IN(committedLog)), self))
		destroyReplica(self) END
#endif

#ifdef EXCLUDED
	STEP(self == OWNER && role[self] != DESTROYED && (status[self] == CONFIRMED || IS_MUTANT(CHECKPOINT_OF_UNCONFIRMED)))
		isBlocking = !IS_MUTANT(CHECKPOINT_WITHOUT_BLOCKING); syncDisk(self);
		hasCheckpoint = true; hasImageCheckpoint = false; checkpointRuns = ALL_NODES - EXCLUDED - ONLY(OWNER) END
	STEP(self == OWNER) isBlocking = false; hasCheckpoint = false; hasImageCheckpoint = false; checkpointRuns = 0; admittedRuns = 0 END
#endif

#ifdef DELAY
	STEP(RECEIVES_DELAYED(VOTE_REQUEST) && MAY_VOTE(self, delayed.term, delayed.last))
		grantVote(self, delayed.term); countVote(delayed.sender, self, delayed.term) END
	STEP(RECEIVES_DELAYED(VOTE)) countVote(self, delayed.sender, delayed.term) END
	STEP(RECEIVES_DELAYED(APPEND) && delayed.term >= TERM(self) && !HOLDS(LOG(self), delayed.log, INDEX_OF(delayed.last)))
		appendEntry(self, delayed.term, delayed.log); syncDisk(self); countAcknowledgement(delayed.sender, self, LAST(self)) END
	STEP(RECEIVES_DELAYED(ACKNOWLEDGEMENT)) countAcknowledgement(self, delayed.sender, delayed.last) END
	STEP(self == 0 && delayed.kind != 0) delayMessage(0, 0, 0, 0, 0, 0) END
#endif
	od
}

#define START_WITH(leader) :: MAY_LEAD(leader, 1) && HAS(OLD_VOTERS, leader) -> role[leader] = LEADER

init {
	byte node;
	atomic {
		if START_WITH(0) START_WITH(1) START_WITH(2) fi;
		for (node : 0 .. NODE_COUNT - 1) {
			TERM(node) = 1; memory[node].hasVoted = true; syncDisk(node);
			WHEN(HAS(ALL_NODES, node)) run runNode(node) DONE
		}
	}
}
