# Reads go first in a round

## Problem

The read p99 of `parcel` reaches its limit of 10 ms while the cores are still a third idle, and the profile is flat. So the time between the steps of a read matters more than their CPU time.
A throwaway build classified each read that took a node over 6 ms, at 15,000 a second a core:

| Waited for | Share of all reads |
| --- | --- |
| The answer to its probe | 0.80% |
| Its worker | 0.03% |
| A write to its key; the engine | 0.01%; none |
| Any of those, near the end of its node's garbage collection | 0.34% |

An execution trace showed three causes. Both scheduler slots marked for the collector for 3.7 ms, and no round started. A write round sent its probes and answers only after it had proposed, appended and applied.
And the goroutine that writes a connection's responses waited for a core for 87 µs on average, twice for each write.

## Method

The machine was shared, at a load average of 30 to 50, so separate runs could not be compared. All nodes switched between four variants every 250 ms, in a shuffled order that follows the wall clock.
The load generator computed percentiles for each interval. A figure is the mean of those from the 10th to the 70th percentile of a variant's 40 intervals, which omits the stalls of the host. **It is therefore lower than a run's p99.**
Unless stated, the rig has three nodes of two cores on tmpfs, 20 shards and 330,000 keys, at 16,700 a second a core. A cell is the read p50 / p90 / p99 in ms, and a column of a table is one run.

## Changes

| Variant | First run | Second, on a busier machine |
| --- | --- | --- |
| Before | 4.11 / 5.20 / 8.53 | 5.29 / 7.97 / 12.68 |
| **The round's `timerfd` wakes its goroutine through the poller** | 4.15 / 5.26 / 7.89 | 5.23 / 7.63 / 11.47 |
| **A write round sends its probes and answers first** | 3.87 / 4.82 / 7.21 | 4.96 / 7.20 / 11.65 |
| Both | 3.82 / 4.70 / 6.83 | 4.69 / 6.86 / 11.25 |

| Added to both | First run | Second |
| --- | --- | --- |
| Nothing | 4.78 / 7.53 / 13.08 | 4.64 / 6.75 / 10.98 |
| **The worker writes the confirmed responses itself** | 4.53 / 6.95 / 12.06 | 4.32 / 5.90 / 9.04 |
| Every round sends its probes first | 4.76 / 7.42 / 13.31 | 4.53 / 6.46 / 10.46 |

The worker's writes also saved 2.5 to 3% of the CPU time in those runs. The other changes moved it by less than the method resolves, which is about 3%.

| The final code | Before | After |
| --- | --- | --- |
| That rig | 4.77 / 6.58 / 10.56 | 4.36 / 5.95 / 9.73 |
| That rig on the disk, at 15,000 a core, with 4% more CPU time | 4.70 / 6.39 / 10.00 | 4.41 / 5.87 / 8.95 |
| That rig with 6.5 KiB values, at 5,000 a core | 3.80 / 4.60 / 7.37 | 3.58 / 4.21 / 5.54 |
| Six nodes of one core, 10,000 a core | 3.73 / 4.51 / 6.87 | 3.52 / 4.18 / 5.55 |
| `kv` with 512 clients, thousands a second | 196 | 202 |
| Its read; its write p50 / p99 | 2.02 / 7.17; 3.05 / 8.62 | 1.80 / 6.70; 3.39 / 10.35 |

On the [main rig](../measurements/where-the-time-goes-one-machine.md#at-15000-a-core-with-reads-first), the median fell by about 0.2 ms. **A gain in a whole run's p99 was not shown there.**

## Design

- A write round begins as a round of reads does, and then takes the deferred writes and appends. Raft and the shards see no order that they did not see before.
- The early frames are extra packets, so they are sent only if a round has two writes or appends for each peer. A node with 40 peers and small batches sends none.
- A worker makes at most eight writes to clients in a round, and none for a scan's page alone. If it blocks, the next round makes them.

**Cost:** a write of `kv`, whose worker is 85% busy, takes 0.3 ms longer at the median. The writes of `parcel` did not change.

## What lost

- **Holding a write round's appends for the next round's frame** adds no packet. It made writes 0.4 to 0.6 ms slower, and reads were 0.1 ms slower in one run and 0.05 to 0.07 ms faster in two.
- **Sending the probes before the responses** gave 4.41 / 6.42 / 10.43 on two cores and 3.50 / 4.13 / 5.27 on one, which is no consistent gain.
- **Rounds of 360 µs,** with the same write rounds, took 0.4 to 0.7 ms off the read p99 in five of six runs, for 1 to 5% more CPU time. They send more packets, which a fleet's network cannot afford. Rounds of 275 µs gained no more, for 4 to 7%.
- **Direct writes of peers' frames up to 64 KiB** took 0.6 to 1 ms off the write p90 on two cores. But the injected delay makes such a write a mere copy, so the rig hides its cost.
- **Wrong guess:** an [earlier trial](time-slices.md#options) of the poller had found no gain. It counted late timers in single runs, where the gain is only in the p99 of reads.
