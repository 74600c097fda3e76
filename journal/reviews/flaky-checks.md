# Checks that failed now and then

`.ci/run` failed in another test each time, mostly under the race detector. The runs below used 4 to 10 cores of a busy virtual machine, with up to 30% steal time.

## A product fault: other programs' retransmissions

The loss measure read the counters of the network namespace, so a node called itself `slow_network` because of other clusters. It now reads `TCP_INFO` on its own
streams to live peers, less the retransmissions that the peer reports as duplicates. The worst link does not count. With a plain sum, two healthy nodes
would each have half the loss of the third, which is then never twice as slow as they are.

Three nodes in network namespaces served 4,000 requests a second, and nftables dropped 5% of one node's packets for 12 s.

| Loss | Runs | Result |
| --- | --- | --- |
| Both directions | 3 | That node handed over after 7, 8 and 10 s. Its peers had delays of 14 to 17 ms |
| Outgoing | 3 | After 2 s, with peers at 6 ms. Not at all with peers at 17 and 30 ms, although its delay was 21 to 25 ms above theirs |
| None | 1 | No node handed over |

Three earlier runs, one of each kind, moved nothing. Their cores were saturated, and their delays were not recorded. 5% loss reads as about 20 ms, or 2.5%.
Loss between a node and its clients alone no longer counts.

## Starved nodes

Four packages ran at once, each with a cluster for each core, beside the simulator. `.ci/test` now gives each package eight cores, and each cluster two under the detector.

- With the detector, 4,000 shards did not serve within 90 s of a rolling restart while they shared 10 cores with another package. Leaders stepped down repeatedly for lack of live voters.
  Alone, that test passed in 200 s on 8 cores and 269 s on 6, where its longest wait was 54 s. It now runs alone. Its timeouts are unchanged.
- The detector remaps its shadow memory for each large allocation. `clear_shadow_mmap_threshold` took one test with large values from 130 to 85 CPU seconds, in one run of each.

## Tests that were wrong

| Test | Cause | Change |
| --- | --- | --- |
| A replica catches up by snapshot and leads | It asked at its end who led | The node itself must answer each page as leader |
| Row 14, a stalled leader | Balancing moved a leadership during the wait before the second stall, in 18 of 18 trials. Waiting until none moves therefore timed out | Both shards are transferred again after a move |
| Others that choose a leader, or count unavailable shards | A handoff can come at any time | They transfer, check or wait just before the step that needs it |
| Black box | Value files need about six segments of mostly large values, and 0.5 MB/s got through | The burst gains writers. The cleaner ran after 30 s, on 4 cores with the detector |
| Idle connections | With the detector, the flood of TLS handshakes saturates 5 or 8 cores. Reads exceeded 5 s, and in one run no status request succeeded for 90 s | A deadline for each request, P-256 for the flood, and the whole machine. Not yet run that way |
| Frames in order | A receiver that is blocked for 1 s loses its stream | The test sets that timeout |
| A hot shard splits | 32 closed-loop writers stayed below the split rate | 256, at the same maximum rate |
| A snapshot keeps its versions | A follower applied puts and later deletes in one batch, whose garbage record stays above the snapshot. It swept 47 to 82 of 100 versions, in 6 of 13 runs | Every replica applies the puts first: 0 of 30 |
| Short chaos run | None of six merges completed between the faults | Not fixed. A second run with fewer kinds of fault (`48a1017`) was a weaker test, and is reverted |

P-256 seemed to take the scenario without a token from 312 to 31 s, as its commit says. That run had `-race` outside `GOFLAGS`, so its nodes lacked the detector, and the gain
is unmeasured. Slowing the flood while its own timers are late did not help (179 s on 5 cores), and was dropped.

## Slow, but no fault

- In the failed black-box record, 68% of the large puts failed without a fault. The test draws timeouts of 3 ms to 1 s, three quarters of them at most 200 ms, and the puts that succeeded took 189 ms at the median.
- Of 39 merges with the detector on 4 cores, 16 aborted because the replicas had not all flushed within 2 s, and 2 on a precondition. The controller repeats them about every 5 s.
- Row 12 once waited 61 s for a split beside an isolated node. That is the repair delay, so a learner on that node is the likely cause. It was not traced.

## Tests that counted on Pebble's schedule

`TestSmallPurgedTenantReturnsItsSpaceBesideLightWrites` failed once on a loaded machine, and in none of 108 runs with the detector at three copies a core.
It called `ReclaimSpace` 100 times, and waited after each until no compaction was in progress. Pebble counts a compaction as finished before the same goroutine starts
the next, so all 100 calls could pass while that goroutine waited for a core.

A copy of Pebble that sleeps up to 200 ms at that point, and before each flush, compaction, deletion and collection of statistics, gave the same message in 14 of 18 runs,
and in 11 of 18 for the test with a restart. Three seconds later the space was back in 15 of 15 runs, without a further call, so the product was right.
The three tests of purged tenants now wait for the same sizes, for at most a minute, and pass 96 of 96 runs with those sleeps.

## Tests that counted on a rate

| Test | Cause | Change |
| --- | --- | --- |
| `TestShortRunKeepsEveryPromise` | It requires a completed transfer and split. In three runs with the detector, only 2 to 4 of 15 or 16 transfers and 3 of 5 to 7 splits completed between the other faults | `chaos` repeats a kind without an effect after the recovery, as it did for merges. The test is unchanged. `TestMergesCompleteBetweenKillsAndPauses` still requires all three between faults |
| `TestProcessesShareACluster` | A node gets a p99 only with 100 reads, so the test required those within 2 s. It failed 2 of 3 runs with the detector at six jobs a core | It requires a read that is attributed to an endpoint. `TestSummaryNamesTheSlowestNodeWithEnoughSamples` checks the summary |
| `TestMergesCompleteBetweenKillsAndPauses` | With the detector, its nodes are short of CPU time, and a merge takes about as long as the gap between two faults. On 6 cores 4, 6 and 4 completed, on 4 cores 3 in each of four runs, and on 3 cores 1 to 4. None did in two runs that shared their cores with other clusters; their other checks passed | The test is unchanged. With the detector, it and the short run get 8 cores. A longer run would be a weaker test. A lane for merges alone was not tried |

These passed, on a machine with a load average of 20 to 90:

| Tests | Runs |
| --- | --- |
| 94 tests of `mvcc`, with Pebble's background work delayed by up to 150 ms | 4 each, at six jobs a core |
| The other tests of the network, server, security, backup and tool packages, with the detector | 3 each, at six jobs a core |
| The other tests with real nodes, with the detector, except those of the black box, compatibility and limits | 1 each, at two jobs a core |
| The disk stall on 4,000 shards | 5 with the detector and 2 without, on 3 or 6 cores. None had an election |
| Row 16 with the detector | 73 s on 6 cores, and 95 s on 3 |
| The large imports with the detector | 2 each, at two jobs a core. The stall of a worker did not recur |

## A safeguard's timeout

The check of `T6-half-of-the-weight` ran its whole test twice, with four cases of 600 nodes, for 400 s of CPU time. In one of four CI runs the second pass got too little of a core, and exceeded its 10 minutes.
It now runs only the case of six nodes in one zone, which fails with the same message without the safeguard. The test stage still runs every case. A safeguard's test also gets the 30 minutes of other tests.

## Two tests at cluster version 5

| Test | Failure | Change |
| --- | --- | --- |
| `TestResumedNodeDelaysTheRequestsInItsSockets` | The node's log showed that it had read the request before `SIGSTOP` took effect | The test waits until the process has stopped |
| `TestATimedOutRequestIsLogged` | Once, under the race detector, no line had its ID with the code `unavailable`. The peers were killed 100 ms after they began to serve, and two more codes give 503. An independent model then saw `ceiling_exhausted`, with its line, in 1 of 225 runs | The line must have the code of the response, which the test now logs |
