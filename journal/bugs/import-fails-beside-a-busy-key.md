# An import failed beside a busy key

Found by an independent model, as a regression from `4d6a9338`. At 400 to 700 puts a second on one of its keys, and 10 or 30 ms between the nodes, 4 of 5 imports failed with `unavailable`.

**Cause.** A [repeat of a skipped write](import-skips-a-concurrent-write.md) applied only if nobody wrote the key for a whole round trip.

**Fix.** When a repeat is skipped too, the leader holds the other writers of those keys until the next repeat, as it does for a multi-get. The comparison alone still decides each write, so a hold affects no result and needed no model.
Its length is four times the last attempt's, at most 2 s. Imports pass each other's holds, because two of them would otherwise wait for each other. In the reported case, 0 of 3 imports fail instead of 3 of 3.

The comparison now uses a timestamp of the shard itself. It had used the session's, which can come from a shard that is ahead, so a write just after the import's end could lie below it and be undone.

| Option that lost, not built | Why |
| --- | --- |
| Apply a repeat unconditionally below a deadline timestamp, which a failing import waits for | A killed import waits for nothing, and one that is cut off cannot learn that the shard has passed the deadline |
| The multi-get's own hold, requested by a read | 100 ms are too short for a distant command, and a longer hold should not be open to a read-only token |
| Count the import as earlier than an unconditional put | It does not help beside counters, and a version does not say whether its write had a condition |

**Tests.** `TestDistantImportsAndTheWritersOfTheirKeysProgress`, `TestImportCompletesBesideAKeyThatIsWrittenInEveryRoundTrip` and `TestLateImportUndoesNoWriteBelowItsSession`.

**Cost.** The writers of such a key wait for one of the import's round trips, or for the whole hold if the import dies. A write waits for at most half of its timeout, so writers whose timeout is below two of those round trips can still fail an import.
