# Chaos on real processes

## Problem

The simulator does not run gRPC, the real clock, signals or the file system. A run on real processes must overlap faults, yet leave
enough successful operations to be evidence, and its history must stay checkable for an hour.

## The schedule

Eight lanes run concurrently, each with one fault at a time and its own random stream. A single list of faults with start times
cannot wait for a repair, and a lane can. One lane has all disk losses and one all clock faults, which keeps the run inside what the
promises tolerate by construction. With every lane on, 72 to 87% of the operations succeeded within their 1 s timeout.

## One session hides timestamp bugs

`parcel` is one session, so each write names a timestamp above everything that the process has seen. The per-shard order check then
follows from the session check, whatever the leader does. So a second workload, the probe, sends no session timestamp, and reads up to
700 ms ahead of the clock. Three safeguards were removed in turn, with one 60 s run at 1,000 operations a second each:

| Removed | Violations in `parcel` | In the probe | Otherwise |
| --- | --- | --- | --- |
| A new leader's floor above old ceilings (T4) | 0 | 4 | |
| A split's right half inherits the stamp (S1) | 0 | 2 | |
| A merge takes the higher `high_water` (S2) | 0 | 0 | `TestRow10MergeAndSplitKeepReadPromises` fails |

Random faults are a weak test of a window that lasts under a second. The scripted scenarios are needed as well.

## Order on a shard that splits and merges

| Option | Result |
| --- | --- |
| Look the shard up once for each tenant (the first design) | False violations are possible: two halves of a split stamp independently |
| Look it up before each write | Doubles the calls, and is still wrong if the split falls between the two |
| Record the shard that answered | Wrong for a retry: the new shard answers with the timestamp that the old one issued |
| Record every shard that may have applied an attempt | Chosen. With one candidate it is exact. With several, only the key's order is checked |

Over 1% of writes with several candidates makes the promise `UNCHECKED`. No run has reached that.

## Porcupine after an outage

The first 30 s history with outages (167,000 operations) took 281 s to check. During an outage, every call on a hot key overlaps every
other for up to the timeout, and the search is exponential in that number. Two changes:

- An unknown write whose value no operation names is a counter in the model's state, and is applied only where an answer needs it. This was
  already in the 281 s run, so it was not the cure. It makes 60 unknown puts and one impossible read a violation instead of a timeout.
- The first search narrows each interval to one instant, in the order of the timestamps. An order that is legal for the instants is legal for the
  intervals, so the timestamps are not trusted. Only if it fails does the full search run. A rerun of the same seed took 0.26 s to check, and 3.1 million
  operations took 6.4 s, all checks included.

## Bugs found

| Bug | Symptom | Cause and fix |
| --- | --- | --- |
| The first sweep after a split stopped the node | All three replicas exited 1 s after the first split | The garbage index refused its own rescan record for retry records. The simulator found it at the same time |
| Absorbed shards counted as unavailable | `recovery` failed after any merge | The controller did not yet remove merged shards from its directory |
| A current read far in the past | `clock-bound` violations, up to 3.2 s before the invocation, after a stall of a majority | A get was served just below a pending write to its key, however old that write was. It now waits unless the write is recent |
| No call survived a round trip above 300 ms | Known from the design of the silence limit | The limit now follows the measured round trip: see [client-failover.md](client-failover.md) |

Three faults were in the tests, and two of them showed only on two cores:

- A scan of 64 MiB outlasted the retention of 2 s and was rightly refused. It now reads at a fresh snapshot.
- The balancer moved a replica away from the node that a test was about to make leader. The test now moves it back.
- `require.NotContains` on a map is linear, so a scan of 21,000 keys took 33 s to verify.

## One hour

At 433e5fe, with 4,000 operations a second: 15.1 million operations on 5 nodes and 14.9 million on 3, and every check passed. That build still
had the [data loss after a split](splits-and-merges.md#the-right-half-on-one-disk), which only the simulation found. Five minutes on 5 nodes at
2400828 passed with 1.3 million operations.

## Elections in the stall test

`TestDiskStallOnThousandsOfShardsDoesNotFloodConsensus` counted 2,667 elections once while the whole suite ran, and none in three runs alone. That was
put down to the host, and the test was loosened to need one of five stalls within its bounds (f55bae0). This was a mistake. 2,667 is two thirds of the
shards, which points to a mechanism, and two were found. Each reproduces in the simulator on 30 shards; which of them caused that run is not known.

| Scenario | Elections before | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| Three 2 s stalls that start 150 ms apart | 40 | The first disk to recover said so at once, and the other two nodes handed it all of their shards | A disk counts as slow for a second after a slow sync | 0 |
| All nodes paused for 2 s | 20 | Each node's first tick took its own pause for its peers' silence, before it had read their heartbeats | After a late tick, no epoch ends for eight ticks | 0 |

The test is back to its first form, in which every stall must be within the bounds.

## Late requests, quotas and progress

[A review](../reviews/restored-chaos-tests.md) has these checks, their mutants, and why few transfers and merges used to complete.

## Not covered

SIGKILL keeps the page cache, so these runs lose only the writes that a disk stall has held back. The blocked peers of a partition are cut
in both directions, and clients are never cut off.
