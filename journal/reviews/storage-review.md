# Review of value files, rebuilds, exact snapshots and atomic batches

A reviewer who wrote none of the four features read them, and wrote scenarios to make them lose a write, remove readable data or answer wrongly.
Each fault below has a test that fails without its fix, and a row in the safeguard table.

## A random simulation of rebuilds

`TestRebuildSeeds` destroys two disks at a random step of a split, a merge or a replacement, under load, and may crash a survivor during the command.
The checker allows no lost write, which had kept rebuilds out of the random runs. There are now two kinds of run:

- **In turn.** Every shard commits without the first node before the second dies. A survivor has then logged each acknowledged write, and none may be lost.
- **Together.** A write between the survivor's reported stamp and the floor gets an unknown outcome, and reads in that interval are left out. The checker judges the rest.

| Code | Seeds | Failures |
| --- | --- | --- |
| As reviewed | 1,350 | 30: one lost write, and the others left a span without service |
| With the first five fixes below | 3,000, with 5,661 rebuilt shards | 1 |
| With all | 500 further ones | 0 |
| Without the log's tail, the watermark or the fences | 100 each | 17, 9 and 26 |
| With a reported stamp that is 1 s too high | 100 | 13 |

Wrong guess: that three seconds after the first loss every shard has caught up. With 10% of frames lost, one had not, so the run now probes each shard.

## Faults

| Safeguard | Fault | Fix |
| --- | --- | --- |
| `S8-tail-after-change` | **Lost write.** The survivor stopped at a logged change of members, and dropped the acknowledged writes behind it. The reported stamp was right | It stops only at its own removal. A logged end of a joint configuration can then restore the majority, with no rebuild |
| `S8-longest-log` | **Lost write.** A learner with a newer descriptor from a snapshot was preferred to a voter with a longer log. Found by reading | The longer log is applied first |
| `S8-removed-member` | The survivor missed a replacement and still listed the removed voter. The command answered "Every shard has a majority", and the span stayed unavailable for good. Most of the 30 | Nodes report their tombstones, which also apply to the directory's descriptors |
| `S8-rebooted-only-voter` | The same answer after the survivor rebooted as the new shard's only voter. A restart without `--join` was the only remedy | A repeat replaces that shard |
| `S8-declaration-first` | Deadlock: the plan waited for a survivor to catch up, whose shard waited for the declaration that follows the plan | It waits after the declaration |
| `S8-logged-promotion` | Two voters were a majority, and after the command committed the promotion of a lost learner | The command waits for that entry's outcome |
| `S2-merge-drops-no-hold` | **Readable data removed.** A merge with a rebuilt shard dropped the intact neighbour's holds, so a live exact snapshot was refused and swept | The merge aborts until the snapshot ends, as for an ordinary one |
| `G3-safe-point-not-held` | The catalog kept a version of the safe point, which lists all holds, for each hold: about 1 GB for 9,000 | Holds skip that key and the retention samples, which nothing reads in the past. Storing each hold under its own key would have changed the format |

No fault was found in value files or atomic batches. New scenarios cover held large values through the cleaner, a split, a power loss, a merge, a Raft snapshot
and a tenant's deletion, with reverse, keys-only and `since` scans, and pending batches that contend for one key during a split. 400 further seeds of `TestHoldSeeds` passed.

## Left open

- A replica that skips a split by a snapshot of the left half clears the right half's keys. If the right half's other replicas are lost, it is rebuilt empty, even if an earlier plan named that replica.
- Nothing excludes two concurrent rebuilds. Each step is conditional on the survivor's descriptor, but no test overlaps them.

## Changed fault tests

| Change | Verdict |
| --- | --- |
| 40d7582: `MeasureDirectory` leaves out the engine's files that the log still links | As strict. The test always left out the log, its bounds are unchanged, and a segment counts once the log drops it. On two shared cores it passed seven of seven runs. In the four that were timed, no step took over 11 s of its 90; a run takes 30 to 37 s, and the first of a process, which builds the binary, 52 to 62 s |
| The checker exempts the other writes of a batch from the rules for conditions and equal timestamps | Applies only to records with a batch ID. The matching of unknown deletes became stricter |
| c170d2c: the simulator does not check a response at a relay | As strict: the relay clears the field, so the leader's response is checked |
| c170d2c: a split between key groups has 30 s instead of 3,000 writes | Longer, to cover the 20 s for which placement confirms a key. The test injects no fault |
| Chaos keeps reboots apart from disk losses | Restricts only the new reboots, whose overlap with a loss is a documented wait |
| The black-box test, the engine's model and the random simulation | Add operations, faults and checks, and remove none |
| The planner's test no longer bounds the deviation of replica counts by 15% | **Weaker**, because replicas now move only where a node is at risk. A new node must still get 85% of its share. It is not a fault test |
| The tests of the throttle, bursts, the closed-loop detector and congestion | Removed with those mechanisms |
