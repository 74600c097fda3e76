# A trial of full disks, slow disks, admission and route lookups

An independent model, which wrote none of the product, tried commit `13da73a` for lost writes, wrong answers and outages. It used unchanged programs as separate
processes, through the Go client, HTTP, gRPC and the CLI. No run lost an acknowledged write or returned a wrong answer.
The three outages below were found by an independent model. This file describes them as they were at that commit.

## Finds

### 1. A disk that stalls just after another node's pause stops its shards

One node of three is paused for 3 or 7 s under load. Within 50 ms after it resumes, another node's disk stalls. Two nodes are now healthy, but the shards
that the stalled node leads fail with `ceiling_exhausted`. The runbook says that its leaderships move away, and that its shards commit on the other two replicas.
The history recorder first saw it, with 107 of 107 shards unavailable for the 35 s that it waited.

| Trial | Result |
| --- | --- |
| A pause of 3 or 7 s, and the stall at once | No service in the first attempt of each of seven runs, of which six waited 15 s |
| The stall 50 ms later | No service in one of two attempts |
| The stall 500 ms later, a pause of 1.2 s, or no pause | Served in three of three attempts each |
| The build of `b6f5f55`, one run | No service either, with `shard has no leader` |

The cause was not established. The stalled node never logs the handoff `its disk is stalled`, none of its workers is blocked, and a requested transfer to the third node succeeds.
The resumed node logs `nothing was received for 5s` for its non-urgent stream to the stalled one, again after each reconnection.
One suspect is `isDiskStalled`: while the resumed node does not count as alive and fast, the majority's latency is the stalled node's own.

### 2. At cluster version 3, a full node that has a backlog can stay full

A cluster of `b6f5f55` is restarted with this build, without `cluster upgrade`. One node has a volume of 512 MiB, misses 600 MiB of puts, and returns. It becomes full,
and other tenants' puts fail with `disk_full`, as documented for that version. The large tenant is then deleted, which the runbook names as a remedy.
In three of six runs the node was still full, and the puts still failed, 100 to 125 s later. The other three recovered.

The released build recovered in three of three runs, and this build after `cluster upgrade` in its one run. A late `cluster upgrade` ended the refusals within 9 s in both runs that tried it.

By reading, `admitAppend` drops the backlog, and `recordRefusal` tells the leader nothing below version 4. The replica is therefore not removed, and the released
build's snapshot in place of a backlog no longer exists. The deletion comes later in the same log. The operator is left with the one step that rules out a rollback, a larger volume, or stopping the node.

### 3. A leader's own writes exhaust a small volume

A sole node with `--memory 2GiB` takes incompressible puts of 50 KB to 3.5 MB from 24 or 32 callers. It exits with `no space left on device` in a flush, although no other
program uses the volume. The runbook says that a node's own work stops before the disk is exhausted.

| Volume | Result |
| --- | --- |
| 256 or 512 MiB of tmpfs | Four of four runs exited. Each restart failed at `identity.tmp`, so no delete could free the space |
| 512 MiB of ext4 | The node exited, and its restart succeeded |
| The same with one caller, or with `--memory 256MiB` | No exit, with at least 117 and 52 MiB free |
| 1 GiB of ext4 | No exit, with 10 MiB left of a reserve of about 250 |
| 2 GiB of ext4, and 4 GiB of tmpfs | No exit, with at least 430 and 831 MiB free |
| Three nodes with 256 MiB each | One node exited in one of three runs, and could not restart |

By reading, only followers call `Allocate`. A leader's `checkSpace` uses `IsFull`, which is sampled every 250 ms and counts neither the memtables nor the recent proposals.
A memtable of up to 128 MiB is as large as the reserve of such a volume.

## What held

The new checker gives each key one writer, and checks every get, a copy that cursor scans maintain, and a final scan.

| Aim | Trial | Result |
| --- | --- | --- |
| One full node | Small and large values past its capacity, and another program's file. Restarts of that node and of all, then a deletion. Also five secured nodes | No `disk_full`, no wrong answer, and full replication afterwards |
| Two full nodes | Restarts while full. Also removals on one node, then a second full node, then kills beside a full one | Reads and deletes continued, and the replicas agreed |
| Log retention | A node down for 95 s beside 1.2 GiB of overwrites, on volumes of 1 GiB | The others kept about 800 MiB free |
| Cleanup | Five nodes for 200 s with a retention of 3 s, runs of inserts, deletes, splits, kills of one and of all, pauses and stalls | 804,421 writes, and no wrong answer |
| All promises | The history recorder: 5 nodes for 4 minutes with faults at splits, merges and moves, and 3 nodes for 3 minutes with large values and single faults | 435,905 writes. The only violation was find 1 |
| Admission | Three secured nodes of 256MiB: canceled large calls of the Go client and gRPC, a paused client, a paused and a killed node, and 90 slow HTTP transfers | No wrong value, and `request_memory_bytes` returned to 0. One node's peak was 265 MiB |
| Slow disks | Kills and stalls of a leader with syncs of 0, 250 and 1,000 ms | Service resumed each time. A kill beside one follower with syncs of 800 ms cost about 7 s |
| Route lookups | New clients of a tenant with over 200 shards, beside a pause, a partition, a kill and a restart of all. An idle and a busy client while all six nodes were replaced | No failed request |
| The [previous trial](trial-of-cluster-version-4.md) | Its five scripts | All pass |

## Limits of the trial

- A kill kept the page cache, and most data was on tmpfs, so no node lost an unsynced write. The sync of spare log segments was therefore not tested against a power loss.
- Stalls and slow syncs came from `--fault-injection`, not from a device.
- Route lookups were not tried without the catalog, and no latency was judged.
