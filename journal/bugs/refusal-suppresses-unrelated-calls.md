# A refusal made the client delay or refuse unrelated calls

Found by an independent model, in two forms.

| Trigger, in one shared Go client | Effect on small puts | With a client of their own |
| --- | --- | --- |
| 300 puts of 4 MiB that find no memory | 110 of 2,577 failed unsent, with the large put's message. `4d6a9338` has this too | None failed |
| Transactions across two shards, of which the other is overloaded | A median of 174 to 439 ms, and up to 1,033 of 5,301 failed. A regression, since prepares can now be shed | 18 to 40 ms, and none failed |

**Cause.** Every `overloaded` suppressed the tenant's requests to the addressed shard, unless it was listed as an exception. Any refusal that was not marked as shed counted as a rate limit.

**Fix.** The default is reversed: only a refusal that is marked as shed, or as above a tenant's limit, suppresses anything. Transactions have suppressions of their own.

**Regression.** A node reads a value before it learns that the response has no memory. Without a suppression, 2,400 of 30,000 gets of 100 KB a second succeeded instead of 6,400, as an independent model showed.
A read that cannot even wait for memory is now marked as shed, which gave 6,700: `TestLargeReadThatCannotWaitForMemoryIsShed`. Scans of 1,000 keys at 10,000 a second still lost 12 to 16% in two pairs of runs, and 43% in a noisy third.

**Second regression.** That mark brought the first bug back for gets: beside 3,000 gets of 1 MB a second, 141 and 189 of 300 small ones were refused.
The refusal now also says that the read was large. The client remembers up to 1,024 such keys, or limits of scans, for each tenant and shard, and only those reads wait, in a queue of their own. None of 300 small gets was refused: `TestShedLargeGetSuppressesNoGetOfAnotherKey`.
A suppression for each key was not built, since a key that is read once earns no turns. With more large keys than that, the node refuses the first attempts itself, [without copying their values](large-gets-collapse.md).
Gets of 100 KB at 30,000 a second gave 7,400 twice, against 6,600 and 7,600 before, and 9,900 and 8,900 with `4d6a9338`. That remaining loss was not traced.

**Rejected.** Queueing a transaction at the shard that has refused its prepare: the turns of that shard are earned by its answers, which the client does not see. Not waiting after a shed prepare: a short stall would fail transactions again.

**Tests.** `TestShortageOfMemorySuppressesNoOtherRequest` and `TestShedTransactionSuppressesNoPutOfItsPrimaryShard`.

**Cost.** A node of `4d6a9338` marks no refusal, so during an upgrade it must refuse each excess request itself. A tenant's other transactions with the same primary shard still share the queue.
