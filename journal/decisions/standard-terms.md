# Standard terms in the code, and one backoff type

## Problem

A review by an independent model found private names for standard things, and words with several meanings. `backlog` had five.
In Raft a witness is a voter without data, but here it was a sequence number.

## Renamed

Older journal entries use the left column.

| Before | Now |
| --- | --- |
| witness | observed sync; the node that has one is an observer |
| remainder | orphaned span |
| reshape, `shard.reshaper` | split or merge (`wire.SplitMerge`), `descriptorChanger` |
| handoff, hand over | leadership transfer |
| survey, evidence | `StatusPoll`, `replicationPoll`, `nodePoll`, `inventoryPoll` |
| contest, dissent, dispute; refute | mismatch; outvote |
| `Clock.Cover` | `Clock.Forward` |
| a shard's stamp | applied timestamp |
| `lease.Snapshot` | `lease.View` |
| `membership.Member`, the controller's `session` | `membership.Manager`, `termState` |
| backlog of a socket, a listener, a tenant, the engine | unsent bytes, accept queue, queue, pending work |

`Member` is now a Raft member, and `backlog` the entries that a follower lacks. `Snapshot` is Raft's in `replica` and `storage`, and the user's above them.

## Kept

- **Watermark, snapshot, rebuild, cleanup, sweep, cleaner and boot memory** are in commands, error codes, metrics or log messages.
  With "GC threshold" in the code and `below_watermark` in the API, a search for an operator's word would miss the code behind it.
- **Hold** would become "protected timestamp". The word occurs over a thousand times, as a noun and as a verb, so no substitution can tell them apart.
  Renaming only the types would leave two names for one thing.
- Messages, metrics, JSON fields, the fault names of `chaos` and `OPERATION_SURVEY_STATUS` are unchanged, so a few still have the old words.
  Renamed protobuf fields keep their numbers, and none is in the status, which is the only message that is served as JSON.

## Backoff

`task.Backoff` replaces thirteen inline doublings. It has no clock and draws no random number. The callers differ in their jitter,
and one kind for all would have changed the run of every seed.

Seven doublings remain. Elections, recovery queries and moves compute theirs from a count of attempts. The timeouts of the catalog and the router are
atomic values that tasks share. A Raft snapshot's timeout doubles a measured duration, and the heap gate's delay adds an interval at each step.

## Checks

The compiler misses a new name that shadows another variable, so a script compared the identifiers of each function before and after.
Fifteen traced simulator runs, three seeds of five kinds, gave the same 19,800 lines before and after all changes, apart from the labels that named a witness.
