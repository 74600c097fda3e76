# A delayed attempt of an answered repeat applied again

Found by an independent model, as the only violation in a recorded history, and then in 3 of 3 runs of a script. A node of `4d6a9338` has it too.

**Symptom.** With a retention of 5 s, a Go caller deleted a key with an idempotency key, and repeated that call 3 s later. A proxy held the repeat's first attempt, and its retry returned the first result. A put was confirmed. Once the first result had left the retention, the held attempt arrived and deleted the put.
The delay must exceed what remains of the retention at the repeat. At the default of 15 minutes, that takes a very late repeat or a very long delay.

**Cause.** The second call has its own first attempt, which is above the first result. The shard accepts its attempts until the watermark passes that, but forgets the result earlier. An answered repeat records nothing.

**Fix.** The first of these options. The others were not built.

| Option | Assessment |
| --- | --- |
| An answered repeat stores a marker under the hash of its ID, at a new timestamp. A keyed write without a live result is refused if its first attempt is below that marker | The marker outlasts the first attempt, which `model/late_attempt.pml` checks with the mutant `NO_REPEAT_MARKER`. It has the form of a failed attempt's record, so the previous release stores it too |
| Keep retry records for twice the retention | It doubles their space, and a tenant's retention can change |
| Refuse every first attempt up to the repeat's once the result is gone | It refuses unrelated writes in progress |
| Report `outcome_unknown` for a repeat with an unresolved attempt | The answer would be true, but the write would still apply |

At first the hash covered the first attempt too. A second independent model showed that a repeat with an unknown outcome then still applied after a later one had been answered. 
A third found that only a repeat whose own first attempt was above the result left a marker. One from an idle client left none, so another client's delayed repeat deleted a confirmed put, in 3 of 3 runs. The model had never had that condition. Every answered repeat now leaves one.
Its lead was real too: a marker's ID was the SHA-256 of the request's ID, so an idempotency key made by hashing another got `condition_failed`. Markers now use another hash function.

**Not a bug.** A repeat that is still running when its result leaves the retention is a new write, with or without a marker: its client renews the first attempt, and reports the new timestamp. It cannot tell that from a permitted reuse of the key, and it is concurrent with any write that it replaces.
**Untried.** A first attempt from a shard that is ahead can exceed the marker of a repeat that another client sends within the clocks' skew.

## Without space for a marker

A repeat must get its result without space for deletes, and at twice the quota of stored bytes. Markers would grow without a bound there, so at first it left none, and the loss remained.

| Option | Assessment |
| --- | --- |
| One fence for each tenant in the shard's state, with the last such repeat and the oldest of their results. It refuses the tenant's retries from before that repeat, once that result is gone | Chosen. Its size does not depend on the number of repeats. The model has it, with the mutants `NO_REPEAT_FENCE` and `FENCE_OF_LAST_RESULT` |
| The fence alone, without markers | One late repeat would refuse a healthy tenant's unrelated retries |
| Answer `outcome_unknown` without a marker | A caller could not learn its result until it was gone |
| Let each marker replace the previous one | That bounds them by the number of results, which is still far more than a full disk has room for |

**The first fence starved deletes,** as an independent model found. Once it was in effect, each further repeat raised it to the present, so beside 420 repeats a second 16 of 16 Python and Node.js deletes failed with `stale_attempt`. Later repeats now go to a second fence, which takes effect at a later watermark.

**Tests.** `TestRepeatsDoNotRaiseAFenceThatIsInEffect`, `TestLateAttemptOfAnUnansweredRepeatIsRefused`, `TestDelayedAttemptOfAnAnsweredRepeatIsNotApplied`, `TestLateAttemptOfAnAnsweredTransactionIsRefused`, `TestRepeatWithAnOldFirstAttemptRefusesEarlierRepeats`, `TestMarkerIsNoResultOfAKeyDerivedByHashing`, `TestLateAttemptOfARepeatOnAFullDiskIsRefused` and `TestRepeatFenceOutlastsSplitsMergesAndRestarts`.

**Cost.** One more seek for each keyed write or retry, and a retry record for each answered repeat, which counts toward the quota: 4,000 repeats with a key of 4 KB filled one of 8 MiB until cleanup. Behind a fence, an unrelated write of that tenant and shard gets `stale_attempt`, or `outcome_unknown` after an unresolved attempt, if it began before the last repeat.
A leader of the previous release neither writes nor reads markers, and the fence needs cluster version 5.
