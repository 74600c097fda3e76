# A current multi-get checks its keys after it has read them

**Problem.** With one clock 300 ms ahead, one current multi-get in six showed a write and omitted one that had been acknowledged before it began
([the report](../bugs/multi-key-linearizability.md)). That report found no fix: reading again never ends on hot keys, and blocking writes lets one reader stop them.
Each objection is right about its option alone. Together the two work, because the block then decides only progress, and can be short and lossy.

## Design

Rule T13. The first two rounds are unchanged: each shard gives a timestamp, and each key is read at the highest, T. A third round asks each shard, by a current read above T,
which of its keys have no newer version. If all are unchanged, the values were current between the last two rounds. Otherwise another such round starts a hold and gives a new T,
the changed keys are read there, and the next check ends the hold.

| Case | Treatment |
| --- | --- |
| One shard answered the first round | No check. Its timestamp order is the real order, and a later split or merge inherits the timestamp. Most multi-gets therefore cost what they did |
| A key is absent, put and deleted again | The check sees tombstones. A get does not, which ruled out a check by gets |
| Cleanup removes that tombstone | A key counts as changed if the watermark is above its last read or check. An exact snapshot is no exemption, although it is for reads |
| A write is pending at the check | The check waits for it. Otherwise it would vouch for a timestamp at which the key later changes |
| A key is not read again | It has its own `since`, the timestamp of its shard's last check. A slow shard can still stamp a write between that and the new T |
| A split between rounds | Each half answers for the keys in its span. A key for which no shard answers counts as changed |
| The tenant is deleted | The check ignores fences. A repeat reads at least one key at the new T, which either meets a fence or shows that the deletion is above T |
| A leader of cluster version 3 | It ignores the new fields, and its response shows that. All keys are then read again, without a hold, and the result is exact as before. The field `steps` could not carry the keys, because such a node refuses it from tokens |

`model/multi_get.pml` was written first. It passes, and each of its six mutants fails; four of them are the rows on tombstones, cleanup, pending writes and `since`.

## Options that were reasoned about and not built

| Option | Why not |
| --- | --- |
| Two rounds of current gets, as first planned | Twice the requests and twice the rate limit's count, and gets show no tombstone |
| Check in the second round that nothing is above T | Wrong. The shards are raised to T one after another, so the two writes fit between their reads |
| Check in the second round that nothing is above the shard's own first timestamp | Wrong. A write that was pending then can commit after a get has moved below it. The shard's applied stamp in place of its timestamp would be right, and would save a round. But it needs a quorum round for the gets, and its repeats read every key |
| Read all keys again in a repeat | A multi-get that takes longer than a hold would never complete beside one hot key |
| A new hold waits for the writes that wait | Two readers on two shards deadlock until a hold expires |
| A write waits only for the holds that it met first | With overlapping readers, each release breaks the next reader's hold |

A write waits while any hold covers its key, up to a time that its first wait fixes. All waiting writes share that time, so overlapping readers are interrupted once in a period and not by each write.
The reader asks for four times its last attempt's duration, at least 10 ms and doubling, and the leader grants at most 100 ms. With the tick, no write waits over 120 ms, or over half of its timeout.

## Cost

`go test ./client -run '^$' -bench MultiGet -benchtime 3s`: three nodes and the caller on 3 cores, 100 keys of 1 KiB, one reader without a pause. The writers put one key of each shard without a pause.
Other work kept the machine's load average at 70 to 100 on 32 cores, so compare only within a row. The variants ran alternately, and each cell has the range of three runs.

| Shards, writers | Median without the check, ms | Median with it, ms | p99 without, ms | p99 with it, ms | Attempts |
| --- | --- | --- | --- | --- | --- |
| 1, 0 | 1.5 to 1.8 | 1.4 to 1.7 | 6.7 to 6.8 | 6.0 to 6.9 | 1 |
| 2, 0 | 1.7 to 2.0 | 2.1 to 3.1 | 6.5 to 8.7 | 8.7 to 11.9 | 1 |
| 2, 2 | 3.3 to 3.9 | 9.3 to 11.5 | 11 to 15 | 18 to 41 | 2.0 to 3.3 |
| 2, 32 | 4.2 to 6.5 | 19.1 to 19.7 | 17 to 26 | 39 to 46 | 2.0 to 2.3 |

| Writers | Writes a second without the check | With it | Their p99 without, ms | With it, ms |
| --- | --- | --- | --- | --- |
| 2 | 671 to 854 | 592 to 816 | 7.0 to 9.7 | 6.5 to 12.4 |
| 32 | 7,975 to 10,246 | 7,300 to 7,595 | 11.4 to 16.1 | 13.2 to 14.5 |

**The hold's own gain.** With the check and without the hold, a multi-get beside writers ran into its timeout of 5 s in each run, after 429 to 975 attempts.

**Before the upgrade.** Against nodes of `b6f5f55`, one short run had medians of 4.3, 7.9 and 13.2 ms for the three rows with two shards, since each key is read twice.

**Limit.** If a repeat takes over 100 ms, as from a distant Go client, keys that are written continuously make the call fail with `unavailable`, and the message suggests `at`.

## Tests

The checker's rule is that no omitted write may have completed before a shown one began. The simulator's random workload and the probe of `chaos` send such multi-gets.
The first scenario passed without the fix: its second write began in the simulated instant at which the first returned, and the checker orders no such calls. The safeguard `T13-check` showed that.
