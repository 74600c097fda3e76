/*
 * How a node stores, removes and uses its checkpoint in the catalog. Its shard has one allowed peer and one excluded peer.
 *
 * Property: when the node recovers without the excluded peer's answer, its disk contains every sync that it has acknowledged
 * to that peer or to an ended run of the allowed one. restart.pml shows that the allowed peer's answer covers the rest.
 * And no peer accepts an acknowledgement from a CONFIRMED replica that has forgotten an earlier one.
 *
 * disk.flag is whether the node blocks the excluded peer. An update may commit at any time, repeatedly or never.
 */

#ifndef MAX_SYNCS
#define MAX_SYNCS 6
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define NO_BLOCKING              1
#define ALLOW_LIST_NOT_DURABLE   2
#define NO_PEER_RUN              3
#define PEER_RUN_AFTER_SYNC      4
#define NO_REWRITE               5
#define REWRITE_WITH_PRESENT_RUN 6
#define NO_HISTORY_CHECK         7
#define UPDATE_OF_ANY_HISTORY    8
#define UNBLOCK_BEFORE_COMMIT    9
#define REMOVAL_WITHOUT_SYNC_ID  10
#define STALE_READ               11
#define NO_OBSERVED_SYNC         12
#define OBSERVED_SYNC_NOT_DURABLE 13

#include "common.h"
#include "disk_history.h"

typedef Checkpoint {
	short history; /* Of the disk that sent the update. */
	byte syncId;
	bit listsReplica; /* False in a removal. */
	bit hasPresentRun /* It names the allowed peer's present run. */
};
#define SET(target, newHistory, newSyncId, newListsReplica, newHasPresentRun) \
	target.history = newHistory; target.syncId = newSyncId; target.listsReplica = newListsReplica; target.hasPresentRun = newHasPresentRun
#define CLEAR(target) SET(target, 0, 0, 0, 0)

Checkpoint catalog;
Checkpoint update;  /* The node's present request. */
Checkpoint delayed; /* An earlier request, or with STALE_READ an earlier value of catalog. */

#define DOWN      0
#define IDLE      1
#define SYNCED    2 /* The sync of a new checkpoint has ended. */
#define STORING   3
#define REMOVING  4
#define REWRITING 5
#define EXEMPT    6
byte phase = IDLE;
bool isConfirmed = true;
bool isBlocking;

short coveredSyncs; /* Acknowledged to the allowed peer's present run. */
short exposedSyncs; /* Acknowledged to the excluded peer, or to an ended run of the allowed one. */

#define ALLOWED  0
#define EXCLUDED 1
byte observedSync[2]; /* What each peer saw when it last answered. Durable. */

/* With TWO_MACHINES, one machine's boot record may keep this state CONFIRMED although the disk has since run on another. */
#ifndef TWO_MACHINES
#define TWO_MACHINES 0
#endif
byte recordedSync;

#define IS_ACCEPTED(request) (request.syncId != 0 && \
	(CONTAINS(request.history, catalog.syncId) || IS_MUTANT(UPDATE_OF_ANY_HISTORY) || IS_MUTANT(NO_HISTORY_CHECK)))
#define IS_ADMITTED_BY(peer) (CONTAINS(disk.history, observedSync[peer]) || IS_MUTANT(NO_OBSERVED_SYNC))

inline commitUpdate(request) {
	SET(catalog, 0, (IS_MUTANT(REMOVAL_WITHOUT_SYNC_ID) && !request.listsReplica -> 0 : request.syncId), request.listsReplica, request.hasPresentRun)
}

inline syncAllowList() {
	syncDisk(isBlocking && !IS_MUTANT(ALLOW_LIST_NOT_DURABLE))
}

inline endRequest(nextPhase) {
	CLEAR(update); phase = nextPhase
}

inline rewriteCheckpoint(stored) {
	WHEN(stored.listsReplica && (CONTAINS(disk.history, stored.syncId) || IS_MUTANT(NO_HISTORY_CHECK)))
		SET(update, disk.history, (IS_MUTANT(NO_REWRITE) -> 0 : disk.lastSync), true, stored.hasPresentRun || IS_MUTANT(REWRITE_WITH_PRESENT_RUN));
		phase = (IS_MUTANT(NO_REWRITE) -> EXEMPT : REWRITING)
	DONE
}

/* A sync's ancestors leave the set, because a disk that contains it contains them. */
inline sendAcknowledgement(syncSet) {
	assert(((coveredSyncs | exposedSyncs) & ~disk.history) == 0);
	WHEN(MAY_SYNC) syncAllowList(); syncSet = (syncSet & ~disk.history) | ONLY(disk.lastSync) DONE
}

/* The peers now rely on a new sync for whatever the disk had forgotten. */
inline confirmReplica() {
	observedSync[ALLOWED] = disk.lastSync; isConfirmed = true; syncAllowList();
	WHEN((coveredSyncs & ~disk.history) != 0) coveredSyncs = ONLY(disk.lastSync) DONE;
	WHEN((exposedSyncs & ~disk.history) != 0) exposedSyncs = ONLY(disk.lastSync) DONE
}

inline startRun() {
	isBlocking = disk.flag; syncAllowList(); phase = IDLE
}

inline stopRun() {
	isConfirmed = false; isBlocking = false; endRequest(DOWN)
}

active proctype runNode() {
end:
	do
	/* Acknowledgements, votes and grants. */
	STEP(isConfirmed && IS_ADMITTED_BY(ALLOWED)) sendAcknowledgement(coveredSyncs) END
	STEP(isConfirmed && IS_ADMITTED_BY(EXCLUDED) && (!isBlocking || IS_MUTANT(NO_BLOCKING))) sendAcknowledgement(exposedSyncs) END

	/* Storing a checkpoint: the peer's run and the replica's status are read before the sync. */
	STEP(phase == IDLE && MAY_SYNC)
		isBlocking = true; syncAllowList(); SET(update, disk.history, disk.lastSync, isConfirmed, isConfirmed); phase = SYNCED END
	STEP(phase == SYNCED) update.hasPresentRun = update.hasPresentRun || IS_MUTANT(PEER_RUN_AFTER_SYNC); phase = STORING END

	/* Removing it. */
	STEP(phase == IDLE && isBlocking && MAY_SYNC)
		syncAllowList(); SET(update, disk.history, disk.lastSync, false, false); phase = REMOVING;
		isBlocking = !IS_MUTANT(UNBLOCK_BEFORE_COMMIT) END

	/* The catalog commits the present request and answers, or the request times out. */
	STEP(phase == STORING && IS_ACCEPTED(update)) commitUpdate(update); endRequest(IDLE) END
	STEP(phase == REMOVING && IS_ACCEPTED(update)) commitUpdate(update); isBlocking = false; endRequest(IDLE) END
	STEP(phase == REWRITING && IS_ACCEPTED(update)) commitUpdate(update); phase = EXEMPT END
	STEP(phase >= STORING) endRequest(IDLE) END
	STEP(phase >= STORING && !IS_MUTANT(STALE_READ)) SET(delayed, update.history, update.syncId, update.listsReplica, update.hasPresentRun) END
	STEP(!IS_MUTANT(STALE_READ) && IS_ACCEPTED(delayed)) commitUpdate(delayed) END

	/* Recovery, with both answers or with the checkpoint. */
	STEP(phase == IDLE && !isConfirmed && IS_ADMITTED_BY(ALLOWED) && IS_ADMITTED_BY(EXCLUDED) && MAY_SYNC)
		observedSync[EXCLUDED] = disk.lastSync; confirmReplica() END
	STEP(phase == IDLE && !isConfirmed) rewriteCheckpoint(catalog) END
	STEP(IS_MUTANT(STALE_READ)) SET(delayed, 0, catalog.syncId, catalog.listsReplica, catalog.hasPresentRun) END
	STEP(IS_MUTANT(STALE_READ) && phase == IDLE && !isConfirmed) rewriteCheckpoint(delayed) END
	STEP(phase == EXEMPT && IS_ADMITTED_BY(ALLOWED) && (update.hasPresentRun || IS_MUTANT(NO_PEER_RUN)))
		assert((exposedSyncs & ~disk.history) == 0);
		WHEN(MAY_SYNC) confirmReplica() DONE;
		endRequest(IDLE) END

	/* Faults: the allowed peer restarts, the node crashes, and its disk is rolled back. */
	STEP(true)
		exposedSyncs = exposedSyncs | coveredSyncs; coveredSyncs = 0;
		catalog.hasPresentRun = false; update.hasPresentRun = false; delayed.hasPresentRun = false END
	STEP(IS_MUTANT(OBSERVED_SYNC_NOT_DURABLE)) observedSync[EXCLUDED] = 0 END
	STEP(true) COPY(image, disk) END
	STEP(phase != DOWN) stopRun() END
	STEP(TWO_MACHINES && isConfirmed) recordedSync = disk.lastSync; stopRun() END
	STEP(phase == DOWN) swapImage() END
	STEP(phase == DOWN && MAY_SYNC) startRun() END
	STEP(phase == DOWN && MAY_SYNC && recordedSync != 0 && disk.lastSync == recordedSync) recordedSync = 0; isConfirmed = true; startRun() END
	od
}
