# Relieving the senders during a catch-up gained nothing measurable

**Problem.** In [`zone-failure`](../measurements/zone-failure.md) all refusals followed the zone's return. Three causes were suspected, and none had been traced.

**The goal of 99.99% is still missed. Only change 4 was kept.** With the others the returning node led after about 10 s, and all five catch-ups finished. But they refused no fewer requests, and mostly took longer.
Commit `f1f18e38` has all five, and "Remove the relief during a catch-up" removed the other four. They deserve another trial on a quiet machine.

**Method.** `bench zone-failure --nodes 3 --shards 20 --keys 240000 --tenants 80 --load-processes 2` on tmpfs, at 64,000 a second, which is 65% of one measured peak. Each node's metrics were read every second or two.
The rig had six cores of a machine whose other cores were busy. The two remaining nodes are at 95 to 100% of their cores during the outage, so any stall causes refusals, also before the return. The table therefore counts those after it apart.

| Build | Success | Refused after the return | Caught up after | Remark |
| --- | --- | --- | --- | --- |
| Before | 96.76% | 13,336 | Over 70 s | The returning node was 60% idle |
| Before | 99.31% | 47,540 | 37 s | Seconds 11 to 22, on a sender |
| Before | 98.25% | 5,512 | 38 s | Seconds 17 to 19 |
| Changes 1 to 4, without the half in 2 | 97.47% | 1,464 | 59 s | Read amplification up to 19 |
| With change 5 | 99.65% | 19,594 | 56 s | From second 53, on the returning node |
| With the half in 2 | 97.52% | 140,919 | 32 s | A stall began 3 s before the return, with the nodes' cores half idle. 8,561 were refused after it had passed |
| The same | 99.04% | 26,904 | 49 s | Seconds 18 to 31, on a sender |
| The same, with 3 and 5 from 6 sublevels instead of 10 | 98.04% | 23,922 | 60 s | Mostly seconds 35 to 43 |

No change was measured by itself, the kept one included.

## Causes

- **Confirmed: the returning node leads nothing, while each shard that catches up costs its leader a second follower.** The senders refused requests beside a node that was 30 to 60% idle.
- **Partly wrong: senders copy at full speed.** They sent up to 25 MB a second, and refused requests meanwhile. But an export already yields its CPU time, and a saturated sender fell to 1 MB a second. That is why one catch-up did not finish.
- **Confirmed only with change 2: a deep level 0.** Before, the returning node stayed at a read amplification of about 7 or less. A node that led during its copies reached 19, with a p99 of about 1 s.
- **New: two overloaded nodes could not even out.** The elections gave one node 15 shards and the other 6, and that lasted 45 s. The second was overloaded at 60% of its core, probably because its only follower was slow, and a leader refused any overloaded successor.

## Changes

1. The sender spaces its chunks by the receiver's rule, and both share one schedule. A shard's last chunk is not paced, or a busy node would send only 25 small shards a second.
2. A node that is catching up reports the shards that have caught up. It takes those from busy nodes, up to half of their load. With a full share it could not pay for its compactions and sweeps, and refused requests at the end.
   Offering every shard and letting the leader refuse was rejected on paper: the planner counts a transfer as done for 5 s, and does not repeat it for 10 s.
3. A node reports that its compactions are behind, and then gets leaderships only from another such node. Holding back its readiness instead would never end under a bulk load.
4. An overloaded leader may hand over to an overloaded node. In the next run, 13 and 8 shards became 10 and 11 within 8 s.
5. A receiver with requests starts a snapshot only once its compactions have caught up, or after 5 s.

## Open

- A fixed rate of chunks is not the capacity that requests leave. A sender without any still refuses requests, and fetches from the log are not paced at all.
- At the end of its catch-up a node gets the rest of its share in one pass.
- The p99 of 1 to 2 s that lasts for several seconds often coincided with a falling `gc_backlog_writes`. A saturated node raises the urgency of its sweeps fourfold, which may keep it saturated. This was not tested.
