# After a rebuild, a repeat applied a surviving write again

Found by an independent model: a debit of 100 was applied twice, seconds after its first call, and a repeated put replaced a later one.

**Cause.** A rebuilt shard's watermark is above all earlier timestamps, and retry records at or below the watermark do not count.

**Fix.** The shard's state marks that watermark as early. Until it rises, the shard sweeps nothing and every retry record counts. Splits inherit the mark.
Keeping the survivor's own watermark was the alternative, but an orphaned span has none, and a merge would need to combine two. Without sweeps all replicas keep the same records, so no result depends on a replica's progress.

An independent model then found that the repeat of an `add` got `outcome_unknown` every time, because it reads its sums at the commit timestamp, below that watermark. That read now asks for the version at exactly that timestamp, which is right whenever it exists.

**Test.** `TestIdempotencyKeyOutlastsARebuildForTheRetention`.

**Cost.** A rebuilt shard frees no garbage for one retention period. It needs cluster version 5.
