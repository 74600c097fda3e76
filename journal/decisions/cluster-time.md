# Whose clock counts, and what happens after an error

## Problem

At 11d02b0 a clock was healthy unless most *measured peers* disagreed. A node has two to seven peers, and estimates expired after 5 s.
The scenarios in `internal/sim/clock_rules_test.go`, run on that code:

| Fault | Result |
| --- | --- |
| A cut-off zone 1 h ahead for 3 s, corrected, then one restart | Writes at +59m49s with every clock right. The two nodes had granted each other ceilings |
| All clocks 1 h ahead for 3 s | Writes at +1 h, then `future_timestamp` on every other shard |
| All clocks 1 h behind for 3 s | Timestamps stood still, up to 3 s behind |

Two wrong clocks in one shard of a nine-node cluster stamped writes at +3,599 s on real processes. The random seeds had missed all
this, because they stepped one clock or all of them, and widened the checker's bound when they stepped all.

## Verifying a clock

| Option | Verdict |
| --- | --- |
| Ask the catalog's leader | Ceilings must renew without the catalog, and it is one machine |
| A majority of a random sample | With zones of 5, 1 and 1 nodes, the shards survive the large zone's loss but no clock could be verified |
| A majority of zones, each by its answering nodes | Two isolated machines in two zones pass |
| Half of the weight, with equal weight for each zone, and more agreeing than refuting nodes | Built first. The review moved the time by an hour with the smaller of two zones |
| **That, and most of the nodes; or, after a second, most of the zones and three nodes** | Chosen. Of two equal zones, neither verifies a clock alone |

It replaces the peer majority, the cached verdict and the special case for a step to an outdated estimate. The pairwise check for
grants stays, because it reacts to a drift within 100 ms, and the sample only within 5 s. A healthy node sends 11 queries in 5 s.

The verdict travels in the `hlc.Reading`. With a separate call, a reading taken at +1 h could be judged healthy by a holdover that began in between.

## A step of most clocks

Following it at once turns a 3 s error into hours of wrong timestamps. Refusing writes meanwhile makes a true correction an outage.
Continuing from the monotonic clock (holdover) does neither. Two wrong first ideas:

- Holdover whenever the node's own offset changes. A frozen virtual machine's monotonic clock stops, so it would stamp in the past. The old time must itself agree with the sample's old times.
- Holdover only for forward steps. The correction of a backward error is a forward step, and would be held for a minute.

## Timestamps that are ahead

| Option | Verdict |
| --- | --- |
| Classic HLC: the physical part stands still, and nodes share the highest issued timestamp | Catches up soonest. But retention and expiry stand still, and every carry or restart makes sessions wait for the news |
| A decaying lead on top of the wall clock | All clocks 1 h back and then corrected would end 1 h ahead |
| **A minimum on the monotonic clock, at 90% of its rate, merged by maximum** | Chosen. Nothing else in the store knows about it |

At 99%, the rate that the Go client assumes, an hour's lead would last four days. At 90% an idle client's estimate overtakes the
cluster, so a leader now refuses such an estimate at once and the client repeats without it, instead of waiting for it.

The evidence is a node's `max_granted`, which no client can raise beyond the bound, and only when it is further ahead than any ceiling can be.

## The lead of 5.7 s

A requested ceiling was `max(window, demand + 1 ms) + round trip`. A new leader demands its floor, which already held one round trip of up to 3 s,
so each failover over a stalled link added another. The round trip is now added before the maximum. I could not reproduce it with a
scripted cluster, because links that slow end the epochs. `TestSuccessiveFloorsDoNotAddUpRoundTrips` shows the arithmetic.

## The independent review

- The minimum was passed on for ever, and adopted from anyone. One node whose two clocks jumped together moved the cluster by 54 minutes.
  It is now dropped once the clocks catch up, sent only by a verified node, and refused from a node whose wall clock is ahead.
- A node that started during a holdover followed its wall clock, and sessions waited 2.3 s. It now joins the holdover.

## One node of two

One of 1,500 long random runs had a timestamp an hour ahead. Its seed did not survive the next edit, and 4,500 more runs showed nothing. Reading gave a
candidate, which a script confirmed at +59m59s. It is not known to be the same fault.

With one of three nodes declared lost, a node that is cut off verifies its clock alone, as one node of a two-node cluster must. It started an hour
ahead, took the correction for a step that all clocks share, and held the wrong time. Its wall clock was right by then, so its peer granted the ceiling.
The first fix held only a time at which the node had granted ceilings. One of 600 seeds then still stamped 2.6 s in the past, under an earlier ceiling.
One node of two now decides alone only if it is a shard's only voter. `TestLostNodeSeeds` generates this kind; 6 of its first 100 seeds failed before the fix.

## A link that is slow in one direction

The black-box test saw writes 2.2 s ahead after a send delay of 2.5 s, and a script 2.6 s. A request allows for the whole round trip, and over the fast direction it was granted at once.
The documented bound included that round trip, but `verify`'s did not.

The first attempt limited each grant to 1.5 s beyond the grantor's clock. A grant that travels for 2 s was then useless, which an existing test rejects.
A new leader now waits until its floor is within 1.5 s. Sessions that carried such a timestamp would have waited on every other shard anyway.
