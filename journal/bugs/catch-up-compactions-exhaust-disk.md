# A nearly full follower exits while it catches up on small values

**Found by** an independent model that tested disk space.

**Symptom.** A follower had a volume of 1 GiB, with 260 to 310 MiB free and 240 MiB of data in values below 256 bytes. During a stall of its disk, 50 or 70% of the keys were overwritten and 15% deleted.
Within about 5 s of the stall's end it exited with `no space left on device`, in 5 of 5 runs, and in 3 of 4 on `1173dc8`. It ran again after one or two starts. One run without the stall kept 103 MiB free.

**Cause.** The backlog added 50 to 57 MiB of log, but tables and blob files then grew by 180 to 250 MiB. Flushes add the backlog's keys and garbage index, and Pebble's own compactions start without a check of the free space.
Their tables were split for the earlier free space, since only `Open` and `ReclaimSpace` call `updateCompactionLimits`. The failing compaction of the real runs was not identified.

**Fix.** None was tried. The bug is open.

**Test.** Marked: `TestCompactionsOfPendingSmallValuesStayWithinTheFreeSpace`. It applies such a backlog to one engine with 9 MB of tables, on a volume of 165% of that.
The files peaked at 188% or more in 30 runs, and the tables ended at about 150%. Without Pebble's own compactions the peak was 156%.
