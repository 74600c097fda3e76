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

## A second command, and restarts

**Symptom.** The result still lacked the earlier shards if all nodes with the record had restarted.
Another independent model showed the same with a first coordinator of `457dfda`, and when the operator runs the command again.

**Cause.** The record is in memory, and was matched by the command's ID, which each run draws anew.

**Fix.** The record is matched by the named nodes, so a repeated command prints the same result. That alone does not survive a restart.
But a rebuilt shard's generation starts at the Unix time in milliseconds, also in `457dfda`, and no split or merge lowers it.
So the survey shows every span that was ever rebuilt. The result has those that the record does not describe in `earlier_shard_ids`, and the command says that they may have lost writes.
The command's ID now decides only whether an attempt waits for a member's snapshot.

| Rejected, on paper | Reason |
| --- | --- |
| A client that marks the result as incomplete after an unresolved attempt | A second command does not know of the first |
| A record on disk or in the catalog | A new stored format, which a coordinator of `457dfda` would not write either |
| Unrecorded spans as rows of `shards` | A row without a survivor means that all keys are lost |

**Tests.** `TestSecondRebuildCommandReportsTheShardsOfTheFirst`, `TestRebuildReportsTheShardsOfAnAttemptBeforeARestart`, `TestRebuildReportsBothHalvesOfAnEarlierShardThatHasSplit` and `TestResultNamesEachRebuiltShardThatTheRecordDoesNotDescribe`.
The test of the restart now compares the IDs of both lists, where it counted `shards`. `TestRebuildReportsTheShardsOfAnAttemptWhoseResponseIsLost` required an empty result of a second command, and now requires the same one.
On real processes a second run listed 3 of 3 shards after the long pause, and 450 of 450 on the slow link. After a restart of all nodes, and after a first coordinator of `457dfda`, it named 3 of 3 by ID.

**Cost.** No further request. Without the record, the tenants and times are only in the plan and the coordinator's log.
Every later accepted rebuild names those shards too, and any that have merged with them.
If `457dfda` coordinates the last attempt, it reports only its own shards, and its client does not print `earlier_shard_ids`.
