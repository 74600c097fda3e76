/*
 * The record in boot memory, which lets a restarted process keep its replicas CONFIRMED without a query.
 *
 * Property: a CONFIRMED replica's disk contains every sync that the node has acknowledged, or has recovered its content.
 * disk.flag is whether the replica is CONFIRMED. restart.pml covers the recovery, which is one step here.
 */

#ifndef MAX_SYNCS
#define MAX_SYNCS 7
#endif

/* -DMUTANT=NAME removes one safeguard. */
#define ACKNOWLEDGE_BEFORE_RECORD 1
#define RECORD_WITHOUT_RUN        2
#define RECORD_BEFORE_CLEARING    3
#define QUERY_BEFORE_RECORD       4
#define RUN_WITHOUT_RECORD        5

#include "common.h"
#include "disk_history.h"

bool isRunning = true;
bool isConfirmed = true;
bool writesRecord = true;
byte recordedSync; /* 0 if this boot has no record. */
byte requiredSync; /* The newest sync that a peer relies on. */
bool hasForgotten; /* The node has acknowledged from a disk that lacks an earlier requiredSync. */

byte recordedSequence; /* Only for RECORD_WITHOUT_RUN. */
hidden byte sequence, syncId, storedFlag;

inline computeSequence() {
	sequence = 0;
	for (syncId : 1 .. MAX_SYNCS) { sequence = sequence + (IS_MUTANT(RECORD_WITHOUT_RUN) && HAS(disk.history, syncId)) }
	skip
}

/* The disk may be ahead of the record, after a crash between a sync and the update. */
inline startRun(canWriteRecord) {
	computeSequence();
	isRunning = true; writesRecord = canWriteRecord;
	isConfirmed = disk.flag && recordedSync != 0 &&
		(IS_MUTANT(RECORD_WITHOUT_RUN) -> sequence == recordedSequence : HAS(disk.history, recordedSync));
	storedFlag = (IS_MUTANT(RECORD_BEFORE_CLEARING) -> disk.flag : isConfirmed);
	syncDisk(storedFlag)
}

#define MAY_SEND (recordedSync == disk.lastSync || !writesRecord)

active proctype runNode() {
end:
	do
	STEP(isRunning && MAY_SYNC) syncDisk(isConfirmed) END
	STEP(isRunning && writesRecord) computeSequence(); recordedSync = disk.lastSync; recordedSequence = sequence END
	/* An acknowledgement, vote or grant. */
	STEP(isRunning && (MAY_SEND || IS_MUTANT(ACKNOWLEDGE_BEFORE_RECORD)))
		hasForgotten = hasForgotten || !CONTAINS(disk.history, requiredSync); requiredSync = disk.lastSync END
	/* The recovery. If the disk had forgotten anything, the peers now rely on this sync for it. */
	STEP(isRunning && !isConfirmed && MAY_SYNC && (MAY_SEND || IS_MUTANT(QUERY_BEFORE_RECORD)))
		isConfirmed = true; syncDisk(true);
		WHEN(hasForgotten || !CONTAINS(disk.history, requiredSync)) hasForgotten = false; requiredSync = disk.lastSync DONE END
	STEP(isRunning && isConfirmed) assert(!hasForgotten && CONTAINS(disk.history, requiredSync)) END

	/* Faults. */
	STEP(true) COPY(image, disk) END
	STEP(isRunning) isRunning = false; isConfirmed = false END
	STEP(!isRunning) recordedSync = 0; recordedSequence = 0 END
	STEP(!isRunning) swapImage() END
	STEP(!isRunning && MAY_SYNC) startRun(true) END
	STEP(!isRunning && MAY_SYNC && IS_MUTANT(RUN_WITHOUT_RECORD)) startRun(false) END
	od
}
