# Short time slices, and the share of background work

## Problem

On six nodes of three cores, the read p99 of `parcel` is 9 ms at every rate from 9,000 to 15,000 a second a core, against a median of 4.1 to 4.7 and a limit of 10.
The busiest node never used more than 2.4 of its cores, and above 11,000 a core billing fell behind.

Histograms inside the nodes showed late timers. Rounds of 0.6 ms had a p99.9 of 4 to 6 ms, and the timer of the injected delay was as late. Readers and worker cycles had a p99.9 below 2.5 ms.
[The measurements](../measurements/request-path-cpu.md#method) describe how variants were compared within one run.

## Cause

An execution trace of a node that was 45% busy had gaps of 3 and 6 ms between rounds. In them one goroutine ran, such as Go's sweeper, and the other two slots did nothing.
In another, restarting the world took 3.6 ms, while the mark workers that it had just woken ran. The kernel's time slice is 2.8 ms there.
The inference is that Linux queues a woken thread behind a running one while other cores idle. No trace of the kernel's scheduler was taken.

## Options

*Late* is the share of delayed writes that left more than 1.5 ms after they were due. Each column is one run.

| Variant | Late, one traced node | Late, 12,000 a core on a busy host | Its read p99, ms | Late, 15,000 a core | Its read p99 |
| --- | --- | --- | --- | --- | --- |
| The default slice | 0.35% | 2.03% | 12.2 | 1.27% | 9.2 |
| **100 µs for all threads** | 0.19% | 1.59% | 10.8 | 0.95% | 8.8 |
| 300 µs | | 1.48% | 12.1 | | |
| Rounds also wake through the network poller | 0.43% | | | | |
| That, with 100 µs | 0.22% | 2.42% | 11.1 | | |

The CPU time is the same within 1%. On 18 nodes of one core the read p99 went from 10.3 to 10.0 ms, which is within the noise.
The gain is partial because a preempted thread still waits for the next tick or wake-up. Pinning threads cannot help, since any thread may get any slot.

**Wrong guess:** Go's idle mark workers poll the network but run no timers, so a collection seemed to stall the rounds. Waiting on the `timerfd` itself should then have helped, and it did not. A more exact method [later showed that it does](reads-before-writes.md).

## The shortest quantum

On several cores a yield of the pacer sleeps for 0.1 ms, and all background work waits behind it. At 15,000 a core a node yielded 3,700 times a second, so that work was stopped for 37% of the time.
The quantum follows the wait, and nearly always had its minimum of 125 µs.

| Minimum quantum, at 12,000 a core | Billed bytes an operation, of 700 | Read p99, ms |
| --- | --- | --- |
| 60 µs, on a busy host | 411 | 10.9 |
| 125 µs, in that run | 624 | 10.8 |
| 125 µs, on a quiet host, where billing nearly kept up | 688 | 9.5 |
| 375 µs, in that run | 703 | 10.1 |
| 1 ms | 712 | 16.9 |
| 125 µs, and other tasks continue while nothing is runnable | 657 | 11.1 |
| 125 µs, yielding through the poller instead of a sleep | 692 | 13.3 |
| 125 µs, yielding by `runtime.Gosched` | 723 | 12.8 |

Several cores now get 200 µs. **That value is interpolated**, and was measured only together with the other changes. One core keeps 125 µs, because its yield does not sleep while the core is idle.

## Ending a slice between ticks

A thread that a background task has preempted, or that was queued behind it, still waited for the next tick: the longest round of nearly every second took 4 to 6 ms, on tmpfs too.
The pacer did not yield to it, because Go counts that thread's goroutine as running. The pacer now reads its thread's CPU time at the end of each quantum, which makes Linux check the slice.

The variants took turns of 250 ms within each run, on quiet hosts. A cell is the read p90 and the p99.9 of a round, in ms. The p99 of one variant depends mostly on which pauses of the load generator it met.

| Variant | 16,000 a core, tmpfs | 14,000, disk | 17,000, disk | 15,000, disk |
| --- | --- | --- | --- | --- |
| Before | 5.67; 3.1 | 5.42; 2.2 | 6.51; 3.1 | 6.75; 2.8 |
| **Reading the CPU time** | 5.11; 1.8 | 5.18; 1.8 | | |
| That, in the workers and socket writers too | 5.34; 1.9 | 5.16; 1.9 | | |
| `sched_yield` instead | 5.24; 1.9 | 5.09; 1.6 | 6.07; 2.2 | 6.54; 2.5 |
| `sched_yield` in the workers and socket writers too | | | 6.26; 2.5 | |
| `sched_yield`, and each probe goes to both supporters | | | 6.02; 2.3 | |
| That, with rounds of 250 µs | | | | 6.22; 2.0 |

The first two changes cost no CPU time that these runs resolve, which is about 3%. Shorter rounds take 0.3 ms off the median for 4 to 7% more CPU time, and were not kept.
Neither were four or six scheduler slots on three cores, which cost 4 to 10%, socket writers that do not yield first, or a client that writes at three queued calls. None of those lowered the p90 by more than 0.3 ms on a quiet host.
