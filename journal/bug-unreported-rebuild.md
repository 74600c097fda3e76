# A rebuild replaced shards, and said that every shard had a majority

Seen once by an independent model that tested rebuilds, and reproduced by another with a pause of the coordinating node.

**Symptom.** `--accept-data-loss` replaced shards, but printed "Every shard has a majority", or failed with `condition_failed`.

**Causes.**

1. The client repeats the request after a silence or a failure, and reported only the last attempt.
2. A step had no `TimeoutMs`, so the connection failed it after about 100 ms, while the node executed it. With `peer_delay_ms` at 60, not even a plan arrived within 30 s.

**Fix.** All attempts of a command share an ID. Each records its shards on up to five nodes before it creates them, and a later one reports those that exist.
A refusal after an unresolved attempt is `outcome_unknown`, also for `declare-lost`. A step has 30 s.

**Tests.** `TestRebuildReportsTheShardsOfAnAttemptWhoseResponseIsLost`, `TestRefusedRepeatOfARebuildHasAnUnknownOutcome` and `TestStepWaitsForASlowNode`. Both pauses and the delay pass on real processes.

**Cost.** One more round trip.

**Open.** The record is in memory: if all of its nodes restart between two attempts, or the client is of `457dfda`, the result still lacks the earlier shards.
Marked: `TestRebuildReportsTheShardsOfAnAttemptBeforeARestart`.
Another independent model showed the same with a first coordinator of `457dfda`, and when the operator runs the command again, which draws a new ID: `TestSecondRebuildCommandReportsTheShardsOfTheFirst`.
Matching the record by the named nodes was not tried. The result would then have to distinguish earlier replacements from its own.
