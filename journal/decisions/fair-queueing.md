# Fair queueing between tenants

## Problem

The [flood throttle](../measurements/overload.md#one-tenant-floods) sampled requests to find dominant tenants, and gave them one shared window and one queue, so the flood with more calls took most of it.
It [mistook a large tenant for a flood](large-values.md#the-throttle-mistook-a-large-tenant-for-a-flood), which was fixed by thresholds of 16 and 128 MiB/s that held for one machine only.

## Options

| Option | Verdict |
| --- | --- |
| Round robin in the worker's inbox | Not built: a cycle takes the whole inbox, and the delay arises later, in followers, syncs and the scheduler |
| A fixed window for the node | Not built: it would limit a tenant that is alone, and a shard without a majority would block all tenants |
| A queue and an equal window for each tenant | Chosen |

The window needs a lower bound that tells a large tenant from a flood. Little's law gives one: a tenant whose requests take the normal time has at most
throughput × latency in progress, at any rate and on any machine. The control loop above that bound is the throttle's.

## Measurements

`flood --cores-per-node 2 --rate 10000 --duration 5s --keys 50000`, one run each.

| Build | Flood: its rate | The others' write / read p99 | Bulk load: its rate | The others' write / read p99 |
| --- | --- | --- | --- | --- |
| First version | 139,600 | 23.6 / 12.7 ms, one refused | 9,400 | 15.6 / 9.5 ms |

The first version took the normal latency from the current round trip, which the flood itself lengthens. It now uses the fastest recent write and the latest sync.
It also counted bytes by tenant ID modulo 1,024, so a light tenant that collided with the flood could be refused with it. Sampling now identifies the one that fills the counter.
