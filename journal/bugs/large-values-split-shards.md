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

**Tests.** `TestShardSplitsOnlyIfItsEntriesExceedTheSplitSize` fails without the fix.

## Small shards did not merge

The reported size was still the estimate: 921 MiB in total for the first row. Small shards beside large values therefore did not merge.

| Option | Result |
| --- | --- |
| Sample all values' lengths in the table property, as for value files | Pebble gives a property collector no value of a `SET`, so each key would need the length. Rejected without a build |
| Report the measured size if it is complete | A merged shard with too many entries to measure would split again, in a cycle. Rejected on paper |
| Store the estimate's excess, and measure completely before a split | Chosen |

**Fix.** The meter reports the estimate less its excess over the last complete measurement. It measures for at most 4,096 steps when the estimate has changed by an eighth of the size
and by 256 KiB, and at most one shard a second. Before a split it measures all entries, and a shard within half of the split size stays whole, which ends the cycle.
A decrease of the estimate is subtracted from the excess first, so an outdated excess hides no growth.

**Cost.** A split by size reads the keys three times instead of twice. Real processes were not measured again.

**Left.** Only too high a size is corrected. Tenants' sizes are still the plain estimate. A shard with over 4,096 entries keeps an error that is below the split size.

**Tests.** `TestSmallShardBesideLargeValuesIsSmallEnoughToMerge` and `TestOverestimatedShardWithManyEntriesSplitsOnlyAfterItHasGrown` fail without the fix.
