# Deletes exhausted full disks

**Problem.** Found by an independent model. Three nodes filled their ext4 volumes of 256 MiB with keys of 416 bytes and values of 12. `delete-range` then made the nodes exit with
`no space left on device` within 10 s, in three runs of three, and some exited again after a restart. A single small follower exited too. Deleting the tenant instead was harmless.
With keys of 16 bytes and values of 100, the free space fell to 6 MiB.

**Cause.** A tombstone takes about as much space as its key, in the log and in the engine, and frees nothing for the retention period. A leader checked its space only for puts.
A follower that kept pace took every append without puts, because the leader bounds the uncommitted entries. That bounds no sum.

**Fix.** Deletes have a class of their own, which stops at a quarter of the reserve. Heartbeats say whether a node is below it. A leader that needs a full voter then refuses deletes, and any other follower drops them and is paused.

| Option | Result |
| --- | --- |
| Only followers drop deletes | Rejected on paper. The entries that raise the watermark would wait behind the dropped ones, so the space would never return |
| A follower that is not needed takes deletes down to an eighth of the reserve | It survived, but with 3 MiB left, since flushes and log segments come in steps |

**Result.** The same deletion stops with `disk_full` after about 55,000 keys, and a repetition continues once cleanup has passed them. No node exits.
The refusal counts memtables and recent entries as written, so a fast deletion is refused early: that of the short keys now stops after half of them. `TestDeletesDoNotExhaustFullDisks` covers it.
