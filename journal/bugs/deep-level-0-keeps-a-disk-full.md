# A deeper level 0 kept a full disk from being freed

**Found by** an independent model, which repeated `TestSweepFreesADiskThatSmallValuesHaveFilled` on a busy machine. The sweep stopped with "the disk has too little free space".

**Cause.** Two changes were made at the same time, and each was tested without the other. One [fits compactions into a full disk](../decisions/compactions-on-a-full-disk.md).
The other raised Pebble's `L0CompactionThreshold` from 4 to 8, [to write fewer bytes](../measurements/storage-structure.md#ablations).
Twice as many sublevels then wait in level 0 when the disk becomes full. The likely mechanism, which was not traced, is that a compaction takes all of those that overlap, and no longer fits.

| Threshold | Runs that passed, 10 to 20 at once |
| --- | --- |
| 8 | 7 of 20 |
| 4 | 40 of 40 |

**Fix.** The threshold is 4 again, and compactions again become urgent from 3 sublevels on. The test's workload and limits are unchanged.

**Cost.** The engine writes 2.2 bytes for each byte instead of 1.68. The difference in CPU time was within the noise. The rates of a bulk load, and of the gets after it, were not measured again.

**Not tried.** A threshold that follows the free space. Pebble reads the option only when it opens, so that needs manual compactions of level 0 before the disk is full.
