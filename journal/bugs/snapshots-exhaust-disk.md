# Raft snapshots, and the compactions after them, took the last free space

**Found by** reading, and then shown on real processes.

**Symptom.** A voter on a volume of 128 MiB needed the snapshots of 16 shards with values of 3 MB, which did not all fit, and the majority needed it.
In one run the staged files met `no space left on device` 12 times, which is fatal for any other writer. In another, after the first fix, the node exited on a blob file.

**Causes.**

1. A transfer checked the free space after each chunk, so 16 of them could pass the floor by 16 chunks.
2. The first compaction of an ingested table moves its large values to a blob file. A write to such a file could not fail, because Pebble panics on its error, and the table that could fail is written last.

**Fix.** A transfer reserves the space of its entries before it stages them. A blob file that does not fit discards its writes, and every open table of a compaction then fails, which includes its own.

| Option | Result |
| --- | --- |
| Reserve each chunk's size | `TestCatchUpFitsOnADiskThatIsTwoThirdsFull` failed, since a differential import stages little of a chunk |
| Reserve only the entry that is being staged | One of six runs still met the error, since a table keeps its last entry in memory |
| Refuse the creation of a blob file unless the largest one fits | Rejected on paper: on a small volume, no compaction of small values would fit into the space for cleanup |
| Separate no values while space is short | Rejected on paper: Pebble would copy the values of existing blob files into its tables |

**Tests.** `TestSnapshotReservesSpaceBeforeItWrites` and `TestCompactionFailsIfItsBlobFileDoesNotFit`. The second also guards the order in which Pebble finishes the two files. Six real runs with values of 1 and 3 MB then had no such error.

**Cost.** A transfer reads the free space once for each 64 KiB instead of each chunk. A blob file without space also fails the concurrent compactions. The write buffers of the transfers are still not counted.
