/*
 * One node's disk, which may be replaced by any saved image while the node is down, also by one of an abandoned history.
 * Each sync has an ID of its own, which stands for the pair (run, sequence number).
 */

typedef Disk {
	short history; /* The set of syncs that led to this state. */
	byte lastSync;
	bit flag       /* The durable state that the including model studies. */
};
#define COPY(target, source) target.history = source.history; target.lastSync = source.lastSync; target.flag = source.flag

Disk disk, image;
byte syncCount;
#define MAY_SYNC (syncCount < MAX_SYNCS)
#define CONTAINS(history, syncId) (syncId == 0 || HAS(history, syncId))

inline syncDisk(newFlag) {
	syncCount++; ADD(disk.history, syncCount); disk.lastSync = syncCount; disk.flag = newFlag
}

/* The replaced disk becomes the image, so a later rollback can return to it. */
hidden Disk replacedDisk;
inline swapImage() {
	COPY(replacedDisk, disk); COPY(disk, image); COPY(image, replacedDisk)
}
