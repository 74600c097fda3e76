# Large values make a shard split down to one key each

**Found** by an independent model that tested the promises on real processes. `457dfda` has it too.

**Symptom.** With `--split-size 64MiB`, 300 compressible values of 1 MiB ended in 283 shards, which did not merge.

**Cause.** `EstimateSize` counts whole blocks, and a block refers to about 100 values in blob files. Once those exceed the split size, both halves of every split do too.

**Fix.** Before it searches for a split key, the meter sums the span's entries with `MeasureSize`, for at most 4,096 steps. If the sum is complete, fits the split size and is over 256 KiB below the estimate, there is no split.
Deleted entries count as steps, so a span with many of them splits as before, and is not scanned every second.

| One run on three nodes | Shards before | Shards after |
| --- | --- | --- |
| 300 values of 1 MiB, split size 64 MiB | 225 | 8 |
| 4,800 values of 64 KiB, split size 64 MiB | 7, in the finder's run | 8 |
| 768 random values of 64 KiB, split size 4 MiB | 763 to 768, in the finder's runs | 16 |

**Cost.** Each estimate of an overestimated shard repeats those steps, at most once a second.

**Open.** The reported size is still the estimate: 921 MiB in total for the first row. Small shards beside large values therefore may not merge, including those that an earlier build has split.
Reporting the measured size was rejected on paper: a merged shard with too many entries to measure would split again, in a cycle.

**Tests.** `TestShardSplitsOnlyIfItsEntriesExceedTheSplitSize` fails without the fix. `TestSmallShardBesideLargeValuesIsSmallEnoughToMerge` is expected to fail.
