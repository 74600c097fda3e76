# Relieving the fleet's busy replica sets

## Problem

On [432 machines](../measurements/where-the-time-goes-fleet.md) eight nodes made all refusals for over a minute. A run on 60 machines, with `--tenant-exponent 1.5`, listed its shards every 10 s.
One replica set had 18,564 requests a second at a mean of 5,555, and still 10,918 after 100 s. Its hottest shards had 125 MiB each, and rates from 2,238 down to 1,211: those of one tenant's last shards.

1. **Requested splits left a tenant's last shards together.** Empty shards weigh the same, so they left their first nodes in key order until those had their share. The last ones stayed, and got the newest keys.
2. **A move waited for too long.** It assumed copies of 16 MiB/s, which is 23 s for such a shard, plus the unused share of a minute. That share is about a quarter at any load, because nodes batch more.
3. **The wait started again** whenever the set was not busy for one pass. A set whose nodes were all degraded was never busy.
4. **A set below 4/3 of the mean kept its load,** which leaves too little for a zone's loss.

Causes 2 to 4 are from reading and from the model. The model showed two more without a zone:

5. A leader that waited for its saturated follower got a low capacity, and so gave that follower more leaderships.
6. A learner in the lost zone kept its shard from splitting and from transferring its leadership.

## The model

`newParcelFleet` runs the production meters, reports and planner on the keys of `parcel`, from the requested splits on. A node saturates at 3,500 requests a second, or some less with noise, and copies 40 MiB/s then.
Actions take no time and do not fail, and no node is degraded. Real nodes have since served 9,000 a second, so it is harsher than they are: it refuses 5% in the first 30 s, where the fleet refused 0.65%.

These are means of four seeds on 432 nodes. The zone is lost from 90 s to 150 s. *After* also has the changes to the balancing of leaderships that were made at the same time.

| Nodes that lose 40% to their hosts | Planner | Refused in the first 30 s | From 30 s to 90 s | Without a zone | Hottest set over the mean at 30 s | Copied in 90 s |
| --- | --- | --- | --- | --- | --- | --- |
| None | Before | 4.5% | 0.043% | 0.38% | 2.97 | 46 GB |
| None | After | 0.21% | None | 0.038% | 1.17 | 33 GB |
| 17% | Before | 5.1% | 0.12% | 1.8% | 2.88 | 50 GB |
| 17% | After | 0.26% | 0.0004% | 0.98% | 1.18 | 39 GB |

In two traces without contention the refusals ended after 10 to 15 s instead of 35 to 40. The costliest node then stays at 1.3 to 1.4 times the mean, since a leadership moves only for a lasting gain.

## Each change

This is the model with 60 nodes, the exponent 1.5 and contention, as the mean of eight seeds. *All* also had the weights by steal time. A zone's loss varies twofold between such variants, and is omitted.

| Planner | Refused in the first 30 s | From 30 s to 90 s | Hottest set at 90 s | Copied |
| --- | --- | --- | --- | --- |
| Before | 6.8% | 0.052% | 1.22 | 8 GB |
| All | 0.41% | None | 1.24 | 4 GB |
| Without shuffling equal shards | 3.3% | None | 1.24 | 9 GB |
| With copies assumed at 16 MiB/s, not 64 | 0.61% | None | 1.32 | 3 GB |
| With 4/3 of the mean, not 9/8 | 0.63% | None | 1.40 | 3 GB |
| Without preferring the most load for each byte | 0.45% | None | 1.34 | 5 GB |
| Without dividing the wait for unused capacity by the squared excess | 0.41% | None | 1.27 | 4 GB |
| Without keeping the wait through a pause of 5 s | 0.38% | None | 1.29 | 4 GB |
| Before, with copies of 5 MiB/s | 13.7% | 6.6% | 2.31 | 8 GB |
| All, with copies of 5 MiB/s | 1.9% | 0.16% | 1.27 | 5 GB |

The last two changes gain nothing in the model, whose utilization is smooth. They answer causes 2 and 3, and were not measured alone on real machines.
On 432 nodes, the fix of cause 5 took the refusals without a zone from 0.93% to 0.34%. Exempting every leader whose followers all have busier machines, congested or not, gave 0.54%.

## Real processes

Twelve nodes shared four cores with the other build's twelve, on a shared machine. One tenant was split into 120 shards and loaded, and then got 3,000 requests a second, mostly for its newest keys.
A cell is the highest replicated rate of a node over the mean, in three runs. No request failed.

| Build | After 4 s | 10 s | 40 s |
| --- | --- | --- | --- |
| Before | 3.21, 2.72, 2.85 | 1.82, 1.28, 1.54 | 1.49, 1.66, 1.80 |
| After, with both removed weights | 1.25, 1.36, 1.40 | 1.12, 1.11, 1.08 | 1.05, 1.04, 1.04 |
| After, one run beside a test suite instead | 1.29 | 1.06 | 1.02 |

**The first version passed in the model and failed here,** with 2.84. Real empty shards differ by a few KiB and the newest is the smallest, so the heaviest still left first. Weights now count whole MiB.

## Designs that lost

"Give less load to nodes whose host takes their CPU time" and "Weigh a shard by its forecast rate" have them. "Remove the weights by steal time and by forecast" removes both.

**Weights by steal time.** A set's rate is divided by the mean share of CPU time that its hosts leave, over two minutes. On 432 nodes that halved the refusals without a zone, from 0.98% to 0.49%, for no more copies.
But on the saturated 30 machines of `runFleetPeak` it refused 0.96% instead of 0.69% with 86 changes of replicas instead of 60, as means of eight seeds, and exceeded that test's limit on changes.
The speed of the two slowest nodes, periods of 30 to 120 s and a bound of 3/8 did not change that. Real steal time also predicts less than the model's: on 60 machines, the node that refused without a zone had 15 to 18% in the minute before, and 50% then.

**A forecast.** A shard weighs its rate plus twice its difference from the average of 30 s. Without a zone the fleet refused 0.049% instead of 0.063%, but `TestRecentKeysAreRelievedOnUnequalNodes` refused 0.34% instead of 0.01%.

## What stands in the way

**The model misses 99.99% without a zone.** Nothing moves for `--repair-delay` then. Meanwhile the largest tenant's last shard gains 33 requests a second each second, which is a third of a set's load in a minute.
A set whose remaining node is contended has too little capacity even with perfect leaderships. Moving a shard's two live replicas at once would serve both, at the [cost](../bugs/hot-shard-waits-for-a-dead-member.md) that such a move has.

A shard still cannot split while a repair copies it. Several cuts in one action were not tried again, since the hot sets' first shards had split within 6 s on the 60 machines.
