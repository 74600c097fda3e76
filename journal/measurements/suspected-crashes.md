# Suspected crashes of full disks and memory

Each suspicion came from reading. These runs used real processes, HTTP clients, and ext4 images. Each figure is one run. Those that showed a bug have their own files, which the [verdicts](../reviews/verdicts.md#crash-or-hang) link.

## Memory

All nodes had `--memory 256MiB`, which is the default under a cgroup limit of 512 MiB. The figures are peak resident sizes in MiB, with 44 of the executable. No real cgroup limit was tried, so the reclaim of the page cache is untested.

| Load | Peak |
| --- | --- |
| One node, 48 callers in 16 tenants: puts, gets and scans of 4 MiB values, and batches of 3 MiB or 1,000 values | 228 to 240 |
| Three nodes and 64 shards, with values of 10 bytes to 3 MiB | 179 to 245 |
| The 15 starts after all three were killed under each of those five loads | 142 to 204 |
| Six nodes and 48 shards, 48 callers of transactions with 2 MiB in three shards. Two disks stall for 25 s, and those nodes are then killed | 216 |

In the last run the peak rose by 3 MiB during the faults' last 40 s. A shard without a majority soon begins no transaction, so locks do not accumulate.
By reading, the bound is the request memory of the coordinators that fail, and not of the node that holds the locks. Many large coordinators with the same few secondary nodes were not tried.

## The replay on a filled volume

A sole node was killed under load, another program filled its volume, and the node was started. It ran in five of six runs. In the sixth, 42 MiB of log with values of 200 bytes had not been flushed, and the ballast had 15 MiB.
Three starts exited after 3 s with `no space left on device` in a table. Without the other program's file, the node started and served its keys.

| Option, rejected on paper | Why not |
| --- | --- |
| Delay a flush that does not fit | The log cannot be truncated meanwhile, and an idle one grows by 3 MiB a minute. It would use up the ballast, and the next start would have none |
| A ballast of the size of the memtables | It takes up to 512 MiB of every volume, and a program that is still writing takes it once it is freed |

## Floors

| Run | Floor of replication | For deletes | Lowest free MiB |
| --- | --- | --- | --- |
| A sole node on 256 MiB, 32 callers, puts of 3.5 MB | 42 | 14 | 26 |
| The same, with overwrites of 64 values of 1 MB, a retention of 2 s and `--gc-interval 1s` | 42 | 14 | 36 |
| A full follower on 128 MiB at cluster version 4, whose snapshot has 95 MiB for a replica of 45 | 19 | 6.5 | 4 |

In the first run the free space returned to 53 MiB without any deletion, so temporary files took the difference. The floors permit that to compactions and the cleaner.
In the second, 445 puts succeeded in 40 s, between refusals with `disk_full`, and a put succeeded 10 s after the load. With the default interval, nothing was collected within 96 s.

In the third, the node had 24 MiB free between the attempts, and all 1,724 deletes succeeded. By reading, a shard whose majority needs that node refuses deletes during such an attempt.
Stopping these snapshots at the floor for deletes would take a fifth of the space from those that do shrink, and their nodes would stay full until `cluster upgrade`.
