# Slow and half-connected nodes

## Problem

Only a dead node was handled. On 15 machines, one disk capped at 200 operations a second took the cluster's p99 from 13 to 50 ms, and 60 ms on one
node's packets to 130 ms, for as long as the fault lasted. A node that accepted no connection kept leading, and a restarted one was ready before it had caught up.

## Design

Each node has one measure, the delay that it adds to a request: its syncs, plus its TCP retransmissions, plus the worst of its round trips, its timer's lateness and
its peers' failed calls. Each part is the third worst 300 ms window of the last 8 s, so one stall does not count. A node with over twice the delay of its slower peers, plus 5 ms,
hands over its leaderships, which copies nothing. Leading nothing can hide the fault, so each relapse doubles the time that it stays out.

| Alternative | Why not (by reasoning; none was built) |
| --- | --- |
| An absolute threshold for each fault | Fires on all nodes at once under overload, and misses the next kind of fault |
| The controller decides | Reports take up to 2.5 s, and the catalog's leader may be the slow node |
| Move the replicas | Minutes of copying through the slow disk or link |
| Hedge reads at a timestamp | They follow the leadership, so they recover with the rest. Only `allow_follower` reads still met the node. They now avoid it by their own latency, which sends no page twice; that gain was not measured |

Beside that, a leader answers once any majority has synced, a follower relays requests to a leader that their sender cannot reach, and `/readyz` waits for the replicas.

## What real processes showed

All of it passed in the simulator. [The results](../measurements/earlier-figures.md#a-slow-or-half-connected-node) came after these changes. Each concerns another case, so each row is its own gain.

| Case | First run | Cause | Change | After |
| --- | --- | --- | --- | --- |
| Stalled proxy | 12% of the requests on 15 machines failed for the whole fault | A proxy acknowledges, so `TCP_USER_TIMEOUT` never closed the stream that two peers share. The simulator has no streams | Keepalives on peer streams, and a node whose dial hangs adopts the peer's stream | None failed; the slowest took about 2.4 s |
| 5% injected loss | p99 11.9 times the healthy one, and no degradation | The rare 200 ms timeouts set the p99, but hardly move a mean round trip | Retransmissions count as delay | 1.06 times, at the same rate |
| Restart far behind | Ready after 64 s, at both 30 and 60 Mbit/s | A snapshot replaces the member but keeps its binding, so a busy leader never told the new one what to catch up to | Appends tell it too | 16 s at 60 Mbit/s |
| Repeated pauses | Reported as `slow_disk` | A pause lengthens the sync that it hits | The process is considered first | `slow_process` |

Not waiting for the leader's disk shows alone in the second before the handoff: with 40 ms added to its syncs, that second's p99 was 5 to 16 ms, as before the fault.

## What failed, and what is left

- The first loss measure divided by all segments, pure acknowledgments included, and charged two crossings. Real 5% loss then stayed below the threshold. It also
  degraded four of five nodes after a 2 s partition, so it now ignores the time without a live peer.
- **Real loss is still marginal on the test machines.** 5% reads as about 1.2%, probably because their tunnel's own segments count too. It was detected after 2, 3 and 19 s. The constant was not
  fitted to that rig. Counting on the node's own sockets (`TCP_INFO`) would remove the dilution, and was not tried. Injected loss supplies its own count, so it tests the reaction and not the counter.
- **Repeated pauses take three pauses,** which is 3 to 4 s at one a second. Two windows cannot tell a recurring stall from a single one.
- **A starved CPU misses on one machine,** at 1.03 to 1.93 times. The cause was not found. On separate machines it was also named `slow_disk` or `slow_network` in two runs of three.
- **Random slowness on all nodes moves a few.** In 15 to 20 s on 15 machines, 5% loss everywhere degraded 5 nodes without the loss measure, 2 with its first form and 1 with the present one. Starving all CPUs degraded 2.
- `chaos` at first rebooted a node while a wiped one was unrepaired, and shards waited for an operator, as documented. Reboots and disk losses now take turns.
- A failed call first counted as a delay of 100 ms. On a machine so loaded that every node had over 50 ms, an unreachable node then kept leading. It now counts as the request timeout.

The comparison with the peers was [changed later](lasting-leaderships.md), for jitter and for a node that its own load has slowed.
