# A catch-up on a disk with little headroom entered the reserve

**Found by** an independent model that tested storage. This part remained after [the budget for snapshots](snapshot-consumes-reserve.md).

**Symptom.** A node with seven shards of 317 MiB returned to a volume of 4 GiB with about 200 MiB above its reserve. It caught up, but 5 to 23% of another tenant's puts got `disk_full` meanwhile.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A version's key says whether its value is in a value file, which each replica decides. A differential import compared keys, and copied 4 to 27% of the data again | It keeps the stored form. The received garbage index names predecessors in the sender's form, so the import removes those, and the sweep seeks instead |
| One round of the cleaner copied as much as the whole headroom before it freed a file, so any other write filled the disk | A round takes a quarter of it |

The first was believed to be the only cause. With it fixed, two runs still refused 12 and 21% of the puts, and a listing of the directory showed a round of 253 MiB.
With both fixed, three runs refused none, and kept at least 1,062 MiB free. The second fix was not measured alone.

**A related lead** was that `FitsInReserve` compares an uncompressed size with a compressed one. Both are uncompressed, but the estimate of the stored size divided a span's data blocks by the size of the whole table.
For values of zeros it was 25% too low, so a snapshot that freed a fifth of its shard counted as growing. It now divides by the table's data blocks.

**Tests.** `TestDifferentialImportOmitsAValueStoredInAnotherForm`, `TestCleanerLeavesMostOfTheHeadroomToOtherWriters`, `TestImportOfFewerCompressibleValuesCountsAsShrinking`.
`TestPermittedReadsAgreeWithModel` now has differential imports over either form. It and the first test fail if the predecessors stay.

**Without the fix,** each of the first three tests fails. Each fix was removed alone.

**Cost.** One seek for each overwritten key that was unswept at a differential import. Below 1 GiB of headroom the cleaner flushes up to four times as often. Neither was measured.
