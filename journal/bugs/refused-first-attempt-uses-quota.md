# An idle client's transaction across shards used its tenant's limit twice

**Found by** an independent model, on real processes. It was a regression of [the fix for a jump of the time](client-repeat-after-a-time-jump.md).

**Symptom.** An idle Python client's large transaction failed with `overloaded` after 15 s, although its tenant had no other traffic.

**Cause.** Such a client first sends the first attempt 0, which is always refused. A refusal of the charged request is refunded, but across shards only the later decision was refused. The real attempt then met the deficit.

**Fix.** The shard refuses that attempt when it begins, which also saves its prepares and their locks.

**Cost.** Across shards, a repeat with the first attempt 0 gets `stale_attempt` where it got the earlier result. The next attempt gets that result.

**Test.** `TestRefusedFirstAttemptAcrossShardsUsesNoQuota`.
