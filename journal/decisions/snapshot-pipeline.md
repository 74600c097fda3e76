# A Raft snapshot has a window of chunks in flight, and a follower may send it

**Problem.** A copy had one chunk of 1 MiB in flight. Its call takes two round trips, because the server's stream window is 64 KiB until the handler reads.
The sender also waited for its worker before each chunk, and exported, sent and staged in turn. Through a proxy with a round trip of 24 ms, an idle node sent 17 MiB/s and a saturated one 9.

## Design

1. **A window.** The sender exports the next chunk while earlier calls are in flight, and the receiver stages them in order. Each answer grants a window, so with a node of the previous release one part is in flight.
   A node's transfers in each direction share a 64th of `--memory`, and at least 4 MiB, with at most 16 MiB for one. The window starts at one chunk, grows by each part that is answered within a second, and shrinks by each other one. Only the oldest part can time out, and [its timeout covers the window](../bugs/slow-link-discards-a-raft-snapshot.md).
2. **A larger share.** On a saturated node the oldest export gets quanta that are four times as long. [That gained nothing](../measurements/where-the-time-goes-fleet.md#relieving-a-saturated-replica-set) while the round trips set the rate.
   That export now nearly always reads, so a later one is deferred for at most a second for each chunk.
3. **Delegation.** A saturated leader asks a voter that is not saturated to send a shard of 4 MiB or more. It polls that voter, so it still keeps its log and reports a stalled learner, and sends the shard itself after any failure.
   A receiver that is short of space, or that the majority needs, always gets the leader's snapshot.

## Measurement

One shard with values of 1 KiB was repaired onto a new node behind the proxy, on five cores of a shared machine. The idle leader had two cores and 300 MiB. The saturated one had one core, 650 to 970 MiB, and 1,024 callers with a quarter of writes.
Old and new builds alternated. A separate caller measured puts on the leader.

| Leader | Build | MiB/s in each run | Put p99 in ms, before and during the copy | Requests a second during it, over before |
| --- | --- | --- | --- | --- |
| Idle | Before | 17, 18, 18 | 3.6 to 4.0; 3.9 to 4.2; 3.3 to 6.5 | |
| Idle | Window | 214, 210, 204, 207 | 3.8 to 5.6; 3.1 to 4.4; 3.1 to 5.8; 6.3 to 7.5 | |
| Saturated | Before | 9, 9 | 23 to 21; 22 to 23 | 1.00, 0.92 |
| Saturated | Window | 21, 24, 22 | 25 to 24; 23 to 25; 28 to 24 | 0.90, 0.95, 1.07 |
| Saturated | And quanta of 3.4 times | 39, 65 | 21 to 26; 24 to 27 | 0.76, 0.78 |
| Saturated | And quanta of 4 times, without a follower's help | 32, 55 | 25 to 33; 22 to 26 | 0.85, 0.76 |
| Saturated | Delegation | 140, 166, 122 | 23 to 22; 22 to 23; 29 to 30 | 0.69, 0.99, 0.94 |

**The limit** for the idle node is the window over two round trips, or 330 MiB/s. The disk wrote 1,500 MiB/s, and the export and the staging each take a core at about 550.
The proxy does not model TCP's send buffer, whose default of 4 MiB would permit about 170 MiB/s. A saturated sender is limited by its share of the core, at about 5 ms for each MiB.

**Costs.**

- A saturated leader that sends a shard itself serves 15 to 24% fewer requests meanwhile, for a quarter of the time.
- With `--memory 256MiB` the window is 4 MiB, and a copy ran at 57 MiB/s against 15. The sender peaked at 275 MiB against 262, so both builds exceeded that budget.

**On 60 two-core machines** under `parcel`, a copy averaged about 60 MB and 7.5 s, with several at a time on a node. Followers declined 246 delegations because they were saturated too. What limits a copy there was not traced.
Three transfers timed out at a receiver that had become slow with a full window, which is why only the oldest part is timed.

## Options that were not built

| Option | Why not |
| --- | --- |
| A larger stream window | It is the whole server's, and bounds what any client may send before admission |
| A stream of package `framing` | It would save one round trip, and so half of the window. It needs a second path in the simulator and for the previous release |
| One long call to the follower | The leader could not tell a lost answer or a stalled export from a long transfer |
