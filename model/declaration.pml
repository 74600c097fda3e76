/*
 * Declarations of lost nodes (S3, internal/node/core). Nodes 0 to 2 are the voters of a shard. Any node may be silent in any
 * round, and a coordinator or a takeover may stop at any step. All other state is durable, so that covers crashes and lost disks.
 *
 * Safety:   at most one voter is retired, and none that has acknowledged a write since the last declaration that named it.
 * Progress: if all other active nodes answer, no pending declaration keeps a node from being declared lost, and one that names
 *           no node cancels them all. The model gives that one its coordinator as the subject.
 *
 * A rank is twice the number of a node's reinstatements, plus 1 if it is lost.
 */

#include "common.h"

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef DECLARATION_COUNT
#define DECLARATION_COUNT 2
#endif
/* The sets of the nodes that coordinate, and of those that take over. */
#ifndef COORDINATORS
#define COORDINATORS 15
#endif
#ifndef TAKEOVER_NODES
#define TAKEOVER_NODES 15
#endif
/* The nodes without a replica whose answers a reinstatement does not need. They still take every step. */
#ifndef INACTIVE_NODES
#define INACTIVE_NODES 0
#endif
/* The nodes without a replica that can return with a disk from before their reservation. S4 keeps such a voter from serving. */
#ifndef ROLLED_BACK_NODES
#define ROLLED_BACK_NODES 0
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define NO_APPROVAL             1
#define NO_COORDINATOR_APPROVAL 2
#define NO_REFUSAL              3
#define NO_REFUSAL_IF_RESERVED  4
#define NO_REINSTATEMENT        5
#define NO_PROTECTION           6
#define MERGE_BY_UNION          7
#define STORE_WITHOUT_MAJORITY  8
#define RELEASE_ON_TIMEOUT      9
#define REINSTATE_BY_MAJORITY   10
#define ABORT_WITHOUT_RELEASE   11

#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define VOTERS    7
#define HAS_MAJORITY(set) (WITHOUT_ONE((set) & VOTERS) != 0)
#define IS_LOST(rank) ((rank) & 1)
#define FOR_NODES(n) for (n : 0 .. NODE_COUNT - 1)
#define FOR_DECLARATIONS(d) for (d : 0 .. DECLARATION_COUNT - 1)

#define UNUSED    0
#define RESERVING 1
#define APPROVING 2
#define ENDED     3

typedef Ranks { byte ranks[NODE_COUNT] }
Ranks recorded[NODE_COUNT];
Ranks declared[DECLARATION_COUNT];

/* Of each declaration. All but the first three are sets of nodes. */
byte phase[DECLARATION_COUNT], coordinator[DECLARATION_COUNT], named[DECLARATION_COUNT];
byte reserved[DECLARATION_COUNT], approved[DECLARATION_COUNT], approvers[DECLARATION_COUNT];
byte reinstated[DECLARATION_COUNT], uncounted[DECLARATION_COUNT], coordinatorAnswers[DECLARATION_COUNT];
/* These approvers have no record of the declaration. Each other one holds it, or has recorded its release. */
byte forgotten[DECLARATION_COUNT];
/* One takeover runs at a time. takeoverNode is the set of its node, or empty. */
byte takeoverNode[DECLARATION_COUNT], takeoverAnswers[DECLARATION_COUNT];
byte retired, hasServed, lostInCatalog;

hidden byte i, j, e, rank, nodeSet, pendingSet;
hidden byte isTrue;

#define NAMES_NODE(d) (named[d] != coordinator[d])
#define HOLDS(n, d) HAS(reserved[d] | approved[d], n)
/* Declaration e, which node n holds, keeps declaration d from counting the node that e names. */
#define EXCLUDES(e, n, d) (NAMES_NODE(e) && declared[e].ranks[named[e]] > declared[d].ranks[named[e]] && declared[e].ranks[named[e]] > recorded[n].ranks[named[e]])
#define IS_UP(n) (!HAS(retired, n))

inline checkSuperseded(n, d) {
	isTrue = true;
	FOR_NODES(i) { isTrue = isTrue && recorded[n].ranks[i] >= declared[d].ranks[i] }
}

inline mergeRank(n, subject, received) {
	rank = received;
	FOR_DECLARATIONS(e) {
		WHEN(IS_LOST(rank) && HOLDS(n, e) && declared[e].ranks[subject] > rank && !IS_MUTANT(NO_PROTECTION)) rank-- DONE
	}
	WHEN(IS_MUTANT(MERGE_BY_UNION) && IS_LOST(rank)) rank = rank | recorded[n].ranks[subject] DONE;
	WHEN(rank > recorded[n].ranks[subject]) recorded[n].ranks[subject] = rank DONE
}

inline recordDeclaration(n, d) { FOR_NODES(j) { mergeRank(n, j, declared[d].ranks[j]) } }
inline mergeRecord(n, sender) { FOR_NODES(j) { mergeRank(n, j, recorded[sender].ranks[j]) } }

/* Sets nodeSet to the nodes that take the frames of sender. */
inline listAdmitting(sender) {
	nodeSet = ALL_NODES & ~retired;
	FOR_NODES(i) { WHEN(IS_LOST(recorded[i].ranks[sender])) REMOVE(nodeSet, i) DONE }
	FOR_DECLARATIONS(e) {
		WHEN(phase[e] != UNUSED && NAMES_NODE(e) && named[e] == sender && !IS_MUTANT(NO_REFUSAL))
			nodeSet = nodeSet & ~approved[e] & ~(IS_MUTANT(NO_REFUSAL_IF_RESERVED) -> 0 : reserved[e])
		DONE
	}
}

inline retire(n) {
	ADD(retired, n);
	assert(!HAS(hasServed, n));
	assert(!HAS_MAJORITY(retired))
}

/* The first round, in which the nodes of answering answer. */
inline beginDeclaration(d, self, subject, answering) {
	phase[d] = RESERVING; coordinator[d] = self; named[d] = subject;
	pendingSet = 0; nodeSet = 0;
	FOR_NODES(i) {
		WHEN(HAS(answering, i))
			FOR_NODES(j) {
				WHEN(IS_LOST(recorded[i].ranks[j])) ADD(nodeSet, j) DONE;
				WHEN(recorded[i].ranks[j] > declared[d].ranks[j]) declared[d].ranks[j] = recorded[i].ranks[j] DONE;
				FOR_DECLARATIONS(e) {
					WHEN(HAS(approved[e], i) && declared[e].ranks[j] > recorded[i].ranks[j])
						ADD(pendingSet, j);
						WHEN(declared[e].ranks[j] > declared[d].ranks[j]) declared[d].ranks[j] = declared[e].ranks[j] DONE
					DONE
				}
			}
		DONE
	}
	pendingSet = pendingSet & ~nodeSet & ~ONLY(subject);
	WHEN(((answering | ONLY(subject) | nodeSet | INACTIVE_NODES) == ALL_NODES || IS_MUTANT(REINSTATE_BY_MAJORITY)) && !IS_MUTANT(NO_REINSTATEMENT))
		reinstated[d] = pendingSet
	DONE;
	FOR_NODES(j) {
		if
		:: j == subject && NAMES_NODE(d) -> declared[d].ranks[j] = declared[d].ranks[j] | 1
		:: HAS(reinstated[d], j) -> declared[d].ranks[j] = declared[d].ranks[j] + IS_LOST(declared[d].ranks[j])
		:: else -> declared[d].ranks[j] = 0
		fi
	}
	FOR_NODES(i) {
		FOR_DECLARATIONS(e) {
			WHEN((answering | ONLY(subject) | nodeSet | INACTIVE_NODES) == ALL_NODES && HAS(answering & approved[e], i) &&
				!HAS(nodeSet | ONLY(self), named[e]))
				assert(!EXCLUDES(e, i, d))
			DONE
		}
	}
}

inline reserve(n, d) {
	ADD(reserved[d], n); ADD(approvers[d], n);
	FOR_NODES(j) { WHEN(IS_LOST(recorded[n].ranks[j])) ADD(uncounted[d], j) DONE }
	FOR_DECLARATIONS(e) { WHEN(HOLDS(n, e) && EXCLUDES(e, n, d)) ADD(uncounted[d], named[e]) DONE }
}

inline endTakeover(d) { takeoverNode[d] = 0; takeoverAnswers[d] = 0 }
inline release(n, d) { REMOVE(reserved[d], n); REMOVE(approved[d], n) }

/* Node self has the answer of node n. If n has released the declaration, so does self. */
inline collectAnswer(self, n, d, answers) {
	checkSuperseded(n, d);
	if
	:: isTrue -> mergeRecord(self, n)
	:: !isTrue && HAS(approved[d], n) -> ADD(answers, n)
	:: !isTrue && HAS(forgotten[d], n) && !IS_MUTANT(ABORT_WITHOUT_RELEASE) -> skip
	:: else -> release(self, d)
	fi
}

#define IS_CHECK_PASSED(d) (HAS(approvers[d], coordinator[d]) && HAS_MAJORITY(approvers[d] & ~uncounted[d]) && (reinstated[d] == 0 || \
	((reinstated[d] & uncounted[d]) == 0 && \
	((approvers[d] | ONLY(named[d]) | (retired & uncounted[d]) | INACTIVE_NODES) == ALL_NODES || IS_MUTANT(REINSTATE_BY_MAJORITY)))))
#define CAN_BEGIN(d) (phase[d] == UNUSED && (d == 0 -> true : phase[d - 1] != UNUSED) && HAS(COORDINATORS, self) && IS_UP(self))
#define IS_COORDINATING(d, expected) (phase[d] == expected && coordinator[d] == self && IS_UP(self))
#define IS_TAKING_OVER(d) (HAS(takeoverNode[d], self) && IS_UP(self))

/* The steps of node self that concern declaration d and node other, which may be self. */
proctype runSteps(byte self; byte other; byte d) {
end:
	do
	/* By symmetry, the first declaration names node 0. In the first round no further node is silent, or the last one is. */
	STEP(CAN_BEGIN(d) && (d > 0 || (other == 0 && self != 0 && self != 2)))
		beginDeclaration(d, self, other, (ALL_NODES & ~retired & ~ONLY(other) | ONLY(self))); skip
	END
	STEP(CAN_BEGIN(d) && d > 0 && NODE_COUNT > 3 && self != NODE_COUNT - 1)
		beginDeclaration(d, self, other, (ALL_NODES & ~retired & ~ONLY(other) & ~ONLY(NODE_COUNT - 1) | ONLY(self))); skip
	END
	STEP(IS_COORDINATING(d, RESERVING) && (other != named[d] || other == self) && IS_UP(other) && !HAS(approvers[d], other))
		reserve(other, d); skip
	END
	STEP(IS_COORDINATING(d, RESERVING) && self == other && HAS(reserved[d], self) && IS_CHECK_PASSED(d))
		WHEN(NAMES_NODE(d)) REMOVE(hasServed, named[d]) DONE;
		REMOVE(reserved[d], self);
		phase[d] = APPROVING; uncounted[d] = 0; coordinatorAnswers[d] = ONLY(self);
		if
		:: IS_MUTANT(NO_APPROVAL) -> recordDeclaration(self, d); phase[d] = ENDED
		:: IS_MUTANT(NO_COORDINATOR_APPROVAL) -> skip
		:: else -> ADD(approved[d], self)
		fi
	END
	/* A request for an approval may arrive after its coordinator has given up. */
	STEP(self == other && coordinatorAnswers[d] != 0 && HAS(reserved[d], self) && IS_UP(self))
		REMOVE(reserved[d], self); ADD(approved[d], self)
	END
	STEP(IS_COORDINATING(d, APPROVING) && HAS(approvers[d] & ~coordinatorAnswers[d] & ~reserved[d], other) && IS_UP(other))
		collectAnswer(self, other, d, coordinatorAnswers[d])
	END
	STEP(IS_COORDINATING(d, APPROVING) && self == other && coordinatorAnswers[d] == approvers[d])
		recordDeclaration(self, d); phase[d] = ENDED
	END

	STEP(self == other && takeoverNode[d] == 0 && HAS(approved[d] & TAKEOVER_NODES, self) && IS_UP(self))
		takeoverNode[d] = ONLY(self); takeoverAnswers[d] = ONLY(self)
	END
	STEP(IS_TAKING_OVER(d) && HAS(approvers[d] & ~takeoverAnswers[d], other) && IS_UP(other))
		REMOVE(reserved[d], other);
		collectAnswer(self, other, d, takeoverAnswers[d])
	END
	STEP(IS_TAKING_OVER(d) && self == other && (takeoverAnswers[d] | ONLY(coordinator[d])) == approvers[d])
		recordDeclaration(self, d); endTakeover(d)
	END
	STEP(self == other && HAS(takeoverNode[d], self)) endTakeover(d) END

	/* A reservation may expire at any moment. An approval ends once the node's record includes or supersedes it. */
	STEP(self == other && HAS(reserved[d], self)) release(self, d) END
	STEP(self == other && HAS(approved[d], self))
		checkSuperseded(self, d);
		WHEN(isTrue || IS_MUTANT(RELEASE_ON_TIMEOUT)) release(self, d) DONE
	END

	STEP(self == other && HAS(ROLLED_BACK_NODES & approvers[d] & ~forgotten[d], self) && coordinator[d] != self)
		release(self, d); ADD(forgotten[d], self);
		WHEN(HAS(takeoverNode[d], self)) endTakeover(d) DONE;
		FOR_NODES(j) { recorded[self].ranks[j] = 0 }
		skip
	END

	/* A retired node keeps its record, and passes it on under its next ID. */
	STEP(d == 0 && self != other) mergeRecord(self, other); skip END
	STEP(d == 0 && self == other && IS_LOST(recorded[self].ranks[self]) && IS_UP(self)) retire(self) END
	/* A controller stores a loss in the catalog once most of its voters, which are those of the shard, have recorded it. That has no rank. */
	STEP(d == 0 && self != other && IS_LOST(recorded[self].ranks[other]) && IS_UP(self) && IS_UP(other))
		listAdmitting(self);
		FOR_NODES(i) { WHEN(recorded[i].ranks[other] != recorded[self].ranks[other] && !IS_MUTANT(STORE_WITHOUT_MAJORITY)) REMOVE(nodeSet, i) DONE }
		WHEN(HAS_MAJORITY(nodeSet)) ADD(lostInCatalog, other) DONE
	END
	STEP(d == 0 && self == other && HAS(lostInCatalog, self) && IS_UP(self)) retire(self) END
	/* Only the writes of node 0 are observed. */
	STEP(d == 0 && self == other && self == 0 && IS_UP(self) && !HAS(hasServed, self))
		listAdmitting(self);
		WHEN(HAS_MAJORITY(nodeSet) && HAS(nodeSet, self)) ADD(hasServed, self) DONE
	END
	od
}

init {
	byte self, other, d;
	atomic {
		FOR_NODES(self) { FOR_NODES(other) { FOR_DECLARATIONS(d) { run runSteps(self, other, d) } } }
	}
}
