# The latency of one put

## Problem

The goal is half of etcd's latency for one client on an idle cluster. A get met it; a put took 0.97 of etcd's time.

All figures are from 8 cores of a shared 32-core EPYC virtual machine: three nodes of two cores, one virtual disk. Other jobs kept the load
average at 30 to 60, and the same build varied by a factor of two within minutes. Only adjacent runs compare.

## The floor

A C program made the same four hops over loopback, with blocking sockets on the same cores. Its three servers each overwrote 4 KiB and called
`fdatasync`, and the leader answered after its own sync and the first follower's. Medians of 1,500 puts in µs, one run beside each pair of the last table:

| Case | Runs |
| --- | --- |
| One write and `fdatasync` | 362, 265, 403, 326, 301, 282 |
| Four hops, no sync | 277, 231, 333, 211, 177, 215 |
| **Four hops and three syncs** | 728, 702, 1,010, 649, 691, 613 |
| etcd's put in the run before | 1,810, 1,680, 2,080, 1,700, 1,580, 1,650 |

The floor is thus 0.37 to 0.49 of etcd. Half of etcd leaves 30 to 210 µs for the client, Raft, the log, the engine and the Go runtime on three nodes.

In the same program, `O_DIRECT` took 793 and 822 µs, and `O_DIRECT|O_DSYNC` 830 and 747, against 797 and 910. Sending to one follower only took 737 and 832.
Neither gain exceeds the noise.

## Where the time goes

A temporary build wrote timestamps to a mapped file in each process. The path is that of the first follower to answer, at `ce2c044`. Medians of 1,900 puts, in µs:

| Step | Three runs | With the four experiments below |
| --- | --- | --- |
| Client to the leader's `Submit` | 82, 85, 87 | 82, 84, 76 |
| Wake the worker, stamp, propose, encode | 101, 103, 108 | 87, 86, 75 |
| Leader to follower | 108, 108, 112 | 107, 110, 97 |
| Wake the worker, step, apply the previous entry, wake the syncer | 99, 102, 107 | 62, 64, 53 |
| Write and `fdatasync`, beside two others on the disk | 430, 478, 483 | 492, 512, 448 |
| Wake the worker, encode the acknowledgement | 16, 17, 17 | 7, 7, 6 |
| Follower to leader | 93, 94, 97 | 95, 99, 90 |
| Wake the worker, commit, apply to Pebble | 111, 111, 113 | 51, 54, 42 |
| Leader to client | 96, 104, 111 | 112, 118, 100 |
| **Total** | 1,201, 1,260, 1,297 | 1,177, 1,230, 1,043 |

The C program took 751 µs right after. A hop costs about 40 µs more than in C. Under load a whole operation takes 40 µs of CPU on all
nodes together, so the three steps of 100 µs are probably mostly cold caches; no counter was read to confirm that.

## Attempts

The first three were compared with their parents in alternating runs of `kv` with one client.

| Change, by itself | Put, ms | Get, ms | Kept |
| --- | --- | --- | --- |
| [Framed TCP](../decisions/peer-transport.md#framed-tcp-against-grpc-streams), `6cde7c1`; one pair only | 1.82 to 1.62 | 0.34 to 0.27 | Yes |
| One connection for both directions, `464f8f3` | 1.58, 1.47, 1.54, 1.65 to 1.52, 1.49, 1.38, 1.49 | 0.24 to 0.23 | Yes |
| A raw system call for the clock, `52d5ae7` | 1.52, 1.49, 1.38, 1.49 to 1.34, 1.42, 1.31, 1.52 | 0.23 to 0.20 | Yes |

The clock was a surprise. `CLOCK_BOOTTIME` is read through `syscall.Syscall`, and the first such call after an idle moment wakes the runtime's
monitor thread with a futex. That was 6% of a node's profile, and it lay on the path of every request.

Commit `09af9cf` has the next four, and `75f42c6` removes them. The machine's speed varied too much for totals, so the figure is the time
outside the sync, divided by that of two hops that no experiment touches. Four rounds in turn:

| Experiment | Ratio | Change of the mean |
| --- | --- | --- |
| None | 4.31, 4.45, 4.50, 4.31 | |
| The connection's reader runs the worker's cycle | 4.31, 4.26, 4.37, 4.16 | -3% |
| The syncer runs the worker's cycle | 4.41, 4.44, 4.35, 4.26 | -1% |
| The worker yields to the syncer before it applies | 4.28, 4.41, 3.93, 4.17 | -4% |
| The leader answers before its batch is in Pebble | 4.19, 4.38, 3.91, 4.20 | -5% |
| All four | 3.88, 4.11, 3.46, 3.69 | -14% |

Together they save about 130 µs, a tenth of a put, which would not reach the goal. The first lets a stalled engine stop a connection's pings and frames. The last
acknowledges a write before the engine has it, so every read path would have to be proved again. None was kept.

The wrong guess was that wake-ups between goroutines dominate. Go runs a woken goroutine next on the same thread, so each costs only 10 to 20 µs.

## Result

`bench/run.sh latency --cores-per-node 2 --rounds 1`, alternately. The first three pairs compare `efaefcf` with the three kept changes, the last three with `75f42c6`.

| Figure | Before | After |
| --- | --- | --- |
| Put, ms | 1.44, 1.63, 1.50, 1.18, 1.28, 1.25 | 1.22, 1.12, 1.52, 1.22, 0.98, 1.09 |
| Fraction of etcd's put | 0.74, 0.82, 0.95, 0.83, 0.86, 1.02 | 0.67, 0.67, 0.73, 0.72, 0.62, 0.66 |
| Get, ms | 0.27, 0.30, 0.28, 0.21, 0.23, 0.23 | 0.20, 0.17, 0.25, 0.18, 0.15, 0.18 |
| Fraction of etcd's get | 0.31, 0.34, 0.41, 0.32, 0.37, 0.48 | 0.24, 0.23, 0.27, 0.25, 0.23, 0.25 |

Three more runs of `75f42c6`, with no partner, gave 0.89, 0.79 and 0.85 for a put. The goal is missed. Busy polling, which would
shorten the hops at the price of a core on every idle node, was not tried.
