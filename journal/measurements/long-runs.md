# Long runs of the checks

## After `457dfda`

| Commit | Seeds | Failures |
| --- | --- | --- |
| `b4b094a` | From 500,000: 1,500 mixed, and 1,500 of splits and merges | A [refused declaration](../bugs/skipped-split-blocks-declaration.md), and a [needless holdover](../bugs/start-error-adds-to-a-step.md) |
| `a7b9e50` | From 600,000: 3,000 mixed, 150 of clocks, 400 of lost nodes, 400 of exact snapshots, and 400 of rebuilds | Another [refused declaration](../bugs/missed-merge-blocks-declaration.md), and a [wrong deadline](../reviews/restored-tests.md#the-simulators-deadline-and-the-holdover) |
| `2ceb228` | From 700,000: 6,000 mixed | None |
| `80b489a` | From 800,000: 250 of clocks, 400 of lost nodes, and 500 of rebuilds | A [ceiling an hour ahead](../bugs/contested-clock-changes.md), and the same deadline |
| `1173dc8` | From 900,000: 1,200 of clocks, 600 mixed, and 200 each of six other kinds | A third [refused declaration](../bugs/excluded-voter-blocks-declaration.md) |
| `808cecb` | From 1,000,000: 2,000 mixed, 700 of clocks, 600 of exact snapshots, 500 of lost nodes, and 500 of splits and merges | None |
| `29aff98` | From 1,100,000: 4,000 mixed, and 1,000 each of lost nodes, exact snapshots, rebuilds and copied disks | Three waits of 64 s: after [a partition](../bugs/drifted-times-dispute-right-clocks.md), [a drift](../bugs/drift-without-a-quorum-counts-as-a-step.md) and [a contest](../bugs/contest-is-not-relayed.md) |
| `2616bd5` | From 1,200,000: 3,000 mixed, 800 of lost nodes, and 300 of clocks | Seed 1200549 of lost nodes: [a contest's](../bugs/contest-is-not-relayed.md) wait of 64 s ends just before its deadline |
| `193923b` | From 1,300,000: 1,500 mixed, and 400 of clocks | None |
| `b93d16c` | From 1,400,000: 2,000 mixed, 600 of splits and merges, 400 of lost nodes, 500 of rebuilds, and 300 of exact snapshots | None |

## After `11d02b0`

None found a violated promise.

| Check | Size | Commit |
| --- | --- | --- |
| Simulation | 600 seeds of each of the five kinds, from seed 7,200,000 | `257e93e` |
| Black box | 5.1 million operations in [four runs](../reviews/independent-check.md#the-seventh-check) on 3 and 6 nodes | `257e93e` |
| Simulation | 3,000 mixed seeds, 500 of splits and merges, 600 of exact snapshots, 600 of lost nodes and 300 of rebuilds | `2040203` |
| Chaos | [111 minutes with every fault, and two hours without restarts](duration.md#runs-that-count-the-live-keys) | `d4e1961`, `627ea2c` |
| Black box | 34 million operations in 25 runs on 3 to 9 nodes. Three runs failed by [a fault of the test](../reviews/independent-check.md) | `2040203` |
| `parcel` and `verify` on 600 machines, with [power losses and other faults](fleet-peak.md) | 217 million records, about 80% of the operations | `1b25c7f` |

## Up to `11d02b0`

| Run | Size | Result |
| --- | --- | --- |
| Simulation | 100,000 mixed seeds, 3,000 of splits and merges, and 3,000 with copied disks | No failure. Each seed that failed in another run is a test; see [the journal](../decisions/simulation.md) |
| `driftproof chaos --nodes 6 --shards 64 --duration 3m --faults kill,skew-inside` | 792,000 operations | No violation |
| `parcel` for 6 minutes on six separate one-core machines, with clocks set to -300 to +300 ms. Real faults: 6 power losses of one machine and 2 of all, 12 partitions (9 of them one-way), 10 clock steps of +1 h or -5 s, 4 pauses | 1.2 million operations | `verify --linearizability` finds nothing, the replicas agree, and no node discarded its data |
| `driftproof chaos` for two hours at 1,200 operations a second on 5 nodes, twice with every fault and once without restarts | 30.2 million calls | Every check passes. From the second half hour to the last, latency and goroutines stayed level, and memory rose by 3 to 4%. Disk use rose by 9 to 17% and the garbage backlog by 19 to 26%, probably because deletes that failed left live keys behind; see [the journal](duration.md) |
| The same with every fault for 25 minutes | 2.1 million calls | Every check passes |
| `parcel` on 201 and on 598 separate machines, with power losses, a zone's disk stall and a zone cut off | 96 and 113 million records, about 80% of the operations | `verify` passes on each load machine. Keys that several processes write got only the inline checks |
| `parcel` on 600 nodes that share 41 machines, with a power loss of the catalog's leader | 12.5 million records, about 80% of the operations | `verify` passes on all 30 histories |
| `parcel` with 32 KiB values, which the log writes with direct I/O, on three separate machines that all lose power 20 times | 358,000 operations | `verify --linearizability` finds nothing. That power loss keeps completed direct writes, so it cannot show a missing flush of a disk's own cache |
| The black-box test for 4 minutes each, twice on 3 nodes and once on 5 | 3.5 million operations | No violation. [The journal](../reviews/independent-check.md) lists the promises that it does not check |

The simulation, the 25-minute run and the black-box runs include every fix up to `11d02b0`. The two-hour runs predate the scan's read-ahead, the flood throttle's
rate threshold and the checks on a deposed controller. The other runs used earlier versions.
Nothing has run for longer than two hours. Injected disk stalls and `SIGKILL` stand in for power loss everywhere but in the simulation and on separate machines.

## Sensitivity of random seeds

With five of the rules for merges removed, 2 of 1,200 seeds failed. Without the restart rules (`R1-unconfirmed-at-start`), 12 of 200 seeds failed
and one never ended. Without the sample of clocks (`T6-cluster-sample`), 12 failed.
