# Loading in blocks, and reading back by scans

**Problem.** On [the fleet](../measurements/where-the-time-goes-fleet.md), a patched generator loaded for 175 s and read back for 217 s, and most histories were not verified in time.
On 60 machines the shipped one took 230 and 96 s, with 600,000 refusals in the read-back, and `verify` took 25 s.

**Loading.** A window for each tenant was too narrow for the largest tenants, and did not protect a slow node, at which a closed loop collects all its calls.
Each process now shuffles blocks of 64 consecutive keys. A block's first put names the node, and the others follow together within a window for that node. No call gives up while its phase advances.

**Reading back.** The processes' parcels are interleaved, so a standalone history needed a get for each key. Multi-gets are gets on the node too, and another layout of the keys would change the workload.
Each process now scans its part of all keys, and sends the versions and digests to their writers through a tenant for each process. That is about 35 bytes a key.
The recipient records each page as a current read, and its checker still requires a final read of each written key. As in a merged history, `--linearizability` sees no final read.

Eight processes on two cores wrote 800,000 keys of 1 KiB to 12 nodes of 256 MiB that shared three cores. The machine was shared, and each row is one run.

| Generator | Loading, s | Reading back, s | Refusals |
| --- | --- | --- | --- |
| Before, with 1,024 calls in flight | 26.2 | 11.6 | 2,199 |
| Blocks of puts and of gets | 29.4 | 16.6 | 0 |
| Blocks of puts, and scans | 25.5 | 6.6 | 0 |

The nodes' cores limit this rig, and its few connections already carry full packets, so it cannot show a gain in loading. Blocks of gets were dropped before any commit.

On 60 two-core machines with the fleet's data for each node and 18 load machines, one run each. The nodes of the second run had other changes too.

| | Loading, s | Puts a second a node; refusals | Reading back, s | `verify`, s | Operations in all histories |
| --- | --- | --- | --- | --- | --- |
| Before | 230 | 3,100; 0 | 96 | 25 | 102 million |
| After | 89 | 8,500; 611,000, which the router repeated | 24 | 13 | 61 million |

The servers were then 74% busy while loading, two thirds of it in the kernel and the tunnel. The limits of 8.5 and 2.8 s count only the disks, and remain far away.

**`verify`.** A history of 4.7 million keys and 11.2 million operations took 15.5 s on five cores, of which one core decoded for 9.3 s, half of it in a table that shared equal keys.
With blocks decoded in parallel and no table, it takes 10.7 s and 3.6 s, and 5.6 GB instead of 4.8. The scans remove another two fifths of such a history's records. `--linearizability` takes 23 s.

## The client with large values

Nine machines with 6.5 KiB values had a median of 22 ms at their one load machine, and 5 ms in the servers. Over loopback, the same rate and values gave 0.94 ms for a read at the client, and 0.33 ms in the servers.
The generator took 50 µs of CPU time for an operation, of which 30% were system calls and 15% the scheduler. So neither the client nor the generator has a limit near that load.
The gap was not reproduced. The remaining suspects are that machine's tunnel at about 85 MB/s, and the time that requests spent in the sockets of two contended servers.

## The client with 432 nodes

The router and its connections sent 12,500 gets a second to 4,000 shards on stub nodes that answered after 8 ms, while 160 leaderships moved each second. On a shared machine, a call took 41 µs of CPU time with 9 nodes, and 63 and 66 µs with 432.
The client added 0.8 ms at the median, and redirects added 1.3% to the attempts. A third of the time was system calls, one write and one read a call, a fifth the scheduler, and 6% the lookup of the route. Nothing was changed.
