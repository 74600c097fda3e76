# The load generator's cost and isolation

## Problem

The generator must offer several hundred thousand operations a second beside the servers, check every answer, and run again on a cluster that it has used.
All figures are from a shared 32-core AMD EPYC virtual machine with a load average of 25 to 35, so throughput varied twofold and only CPU time is compared.

## Cost

| Part | CPU for each operation |
| --- | --- |
| `kv` generator and checks, against an in-memory map | 2.1 µs |
| Encoding one history record (67 bytes), with 1 or 4 cores on the mutex | 0.20 or 0.25 µs |

We expected the history's single mutex to need sharding, and hashing to dominate. Neither did. A profile of closed-loop `parcel` with a history
charged 3.3 µs to formatting a 14-byte key: the allocation was paying for garbage collection, because the live heap is small and every value is garbage.

| `GOGC`, three alternating runs | Whole process, client and gRPC included | Outside the client |
| --- | --- | --- |
| 100 | 51, 58, 51 µs | 11.0, 12.4, 11.0 µs |
| 800 | 35, 30, 34 µs | 7.7, 6.7, 7.1 µs |

The runner sets 800 itself, so that every store that it drives gets the same setting. A worker also shares one deadline among its calls for a tenth of the timeout, which
saves a timer for each call; that was not measured by itself.

## A bug that a test found

The arrival schedule began after the workers had been created, while the measured period began before. On 2 busy cores a 20 ms run lost
a quarter of its arrivals. Both now start at the same instant.

## Reusing a cluster

| Option | Consequence |
| --- | --- |
| Keep fixed tenants and their data | The checker would have to accept values of unknown origin, which is what a resurrected version looks like |
| Delete and re-create fixed tenants | 9,000 deletions before each run, purges during it, and a race between the processes |
| New tenants named after a run ID (chosen) | Every write is in the history. Old data stays on disk |

The first two were rejected by reasoning, not built. A repeated run ID is refused through a conditional put.
