# Index

## Decisions

- [One rule for memory, and one scheduler](decisions/admission-queue.md)
- [Input that silently changed a request's meaning](decisions/ambiguous-input.md)
- [Atomic batches and key groups](decisions/atomic-batches.md)
- [Proving that an incremental backup continues its base](decisions/backup-continuity.md)
- [One batching rule](decisions/batching-rule.md)
- [Loading at a rate that grows with the nodes](decisions/bulk-loading.md)
- [Cached tenant names](decisions/cached-names.md)
- [Catalog transactions and tenant deletion](decisions/catalog-transactions.md)
- [Renewing ceilings: in the log, or per node pair](decisions/ceiling-renewal.md)
- [Finding the changes without visiting every key](decisions/change-iterator.md)
- [Chaos on real processes](decisions/chaos.md)
- [Checking transactions in a recorded history](decisions/checking-transactions.md)
- [A scheduler for the CI](decisions/ci-scheduler.md)
- [Batching calls in the client](decisions/client-batching.md)
- [Finding a new leader from the client](decisions/client-failover.md)
- [A client that runs for months](decisions/client-rotation.md)
- [Clocks and ceilings](decisions/clocks-and-ceilings.md)
- [Whose clock counts, and what happens after an error](decisions/cluster-time.md)
- [Cluster version](decisions/cluster-version.md)
- [Compactions that fit on a full disk](decisions/compactions-on-a-full-disk.md)
- [Connection limits](decisions/connection-limits.md)
- [A node in a container](decisions/containers.md)
- [A continuous backup is a sequence of rounds](decisions/continuous-backup.md)
- [Where the dashboard's history lives](decisions/dashboard-history.md)
- [Large values count against the window over time](decisions/debt-of-large-values.md)
- [Finding the cause of a slow request](decisions/diagnosis.md)
- [One allocator of disk space, and a pause for full followers](decisions/disk-space-allocator.md)
- [Disk errors in Pebble's background work](decisions/engine-disk-errors.md)
- [Snapshots that hold only what they see](decisions/exact-snapshots.md)
- [Expiring keys by a tombstone from the leader](decisions/expiry.md)
- [Export, import, backup and restore](decisions/export-and-backup.md)
- [Telling a complete export from other input](decisions/export-markers.md)
- [Fair queueing between tenants](decisions/fair-queueing.md)
- [A leader reads old entries on another task](decisions/fetching-log-entries.md)
- [Relieving the fleet's busy replica sets](decisions/fleet-placement.md)
- [Finding garbage, and scanning past it](decisions/garbage-index.md)
- [A stop that fails no request](decisions/graceful-stop.md)
- [One health state](decisions/health-state.md)
- [Checking a history by its timestamps](decisions/history-checker.md)
- [Huge pages gained too little](decisions/huge-pages.md)
- [An idempotency key without a tenant ID, after the name's re-creation](decisions/idempotency-keys-by-name.md)
- [IDs after a rollback of all disks](decisions/ids-after-a-rollback.md)
- [Making an import's check for later writes cheap](decisions/import-checks-for-later-writes.md)
- [The cost of a request before the store](decisions/interface-cost.md)
- [One node admits a large batch](decisions/large-batch-admission.md)
- [`parcel` with 6.5 KiB values](decisions/large-values.md)
- [A leadership moves only if the gain lasts](decisions/lasting-leaderships.md)
- [Requests that arrive after their caller has given up](decisions/late-requests.md)
- [Modelling the lease protocol](decisions/lease-model.md)
- [A slow upload lends its memory](decisions/lending-upload-memory.md)
- [The load generator's cost and isolation](decisions/load-generator.md)
- [Loading in blocks, and reading back by scans](decisions/loading-and-reading-back.md)
- [A returning node catches up from the log](decisions/log-retention.md)
- [Lost and displaced nodes](decisions/lost-and-displaced-nodes.md)
- [Lowering the retention needs a confirmation](decisions/lowering-the-retention.md)
- [Staying within `--memory`](decisions/memory-limit.md)
- [A move has a deadline for progress, and optional work yields to a recovery](decisions/move-operator.md)
- [Injecting network faults](decisions/network-fault-injection.md)
- [A larger cache of newest versions, without pointers](decisions/newest-version-cache.md)
- [Node identity and discovery](decisions/node-identity-and-discovery.md)
- [Only builds of cluster version 3 and later run beside this one](decisions/oldest-peer.md)
- [An overloaded shard could not split](decisions/overloaded-shards.md)
- [Packets between nodes at the fleet's rate](decisions/packets-between-nodes.md)
- [A round of the backup may write partial manifests](decisions/partial-manifests.md)
- [The node-to-node transport](decisions/peer-transport.md)
- [Pending declarations](decisions/pending-declarations.md)
- [Capacity from congestion, and placement at rest](decisions/placement-at-rest.md)
- [Balancing by measured speed, which lost](decisions/placement-by-capacity.md)
- [Placement by cost and benefit](decisions/placement-cost-and-benefit.md)
- [Relieving a hot range](decisions/placement-hot-ranges.md)
- [Placing replicas and leaders](decisions/placement.md)
- [Restoring to any timestamp, and rolling a tenant back](decisions/point-in-time-restore.md)
- [A paused replica deletes what its shard has removed](decisions/pruning.md)
- [The HTTP, gRPC and command-line layers](decisions/public-interfaces.md)
- [The Python and Node.js clients, and the OpenAPI file](decisions/python-and-nodejs-clients.md)
- [Quotas on written and stored bytes](decisions/quotas.md)
- [The Raft log: write path and recovery](decisions/raft-log.md)
- [Deleting a range by ordinary tombstones](decisions/range-deletion.md)
- [Rate limits and monitoring](decisions/rate-limits-and-monitoring.md)
- [Confirming current reads by probes between nodes](decisions/read-probes.md)
- [Reads go first in a round](decisions/reads-before-writes.md)
- [Large reads without a gate on the heap](decisions/reads-of-large-values.md)
- [Rebuilding a shard that has lost its majority](decisions/rebuild.md)
- [A returning node leads each shard that has caught up, and the cleaner waits](decisions/recovery-under-load.md)
- [The request path on busy two-core machines](decisions/request-path-on-two-cores.md)
- [The request path, one change at a time](decisions/request-path.md)
- [Modelling the restart rule](decisions/restart-model.md)
- [Restarting on a disk that may be old](decisions/restart-recovery.md)
- [Reverse and keys-only scans](decisions/reverse-scans.md)
- [The rollback fence](decisions/rollback-fence.md)
- [A client looks up the routes that it uses](decisions/route-lookups.md)
- [RunTransaction, and the benchmark of transactions](decisions/run-transaction.md)
- [Advancing the safe point](decisions/safe-point.md)
- [A scan of changes continues a cursor, not a timestamp](decisions/scan-cursor.md)
- [One reader's scan](decisions/scan-read-ahead.md)
- [Security](decisions/security.md)
- [Short leases and exit notices](decisions/short-leases.md)
- [Progress and late requests in the simulator](decisions/simulated-progress-and-late-requests.md)
- [Deterministic simulation](decisions/simulation.md)
- [Slow and half-connected nodes](decisions/slow-nodes.md)
- [Small Raft snapshots are batches that share a flush](decisions/small-snapshots-as-batches.md)
- [Leaving values from 256 bytes on in the log](decisions/small-values-in-the-log.md)
- [Installing a Raft snapshot](decisions/snapshot-ingestion.md)
- [Limits and lifetime of snapshots](decisions/snapshot-limits.md)
- [A Raft snapshot has a window of chunks in flight, and a follower may send it](decisions/snapshot-pipeline.md)
- [Splits, merges and replicas without state](decisions/splits-and-merges.md)
- [Standard terms in the code, and one backoff type](decisions/standard-terms.md)
- [Each placement step reports its progress or its refusal](decisions/steps-report-progress.md)
- [A current multi-get checks its keys after it has read them](decisions/strict-multi-get.md)
- [Sweeping by a scan, without an index or a fork of Pebble](decisions/sweep-by-scan.md)
- [A retention for one tenant](decisions/tenant-retention.md)
- [Tenant usage](decisions/tenant-usage.md)
- [Short time slices, and the share of background work](decisions/time-slices.md)
- [Timeouts from the measured sync latency](decisions/timeouts-from-sync-latency.md)
- [Tokens that expire](decisions/token-expiry.md)
- [Revocation without the catalog](decisions/token-revocation.md)
- [A maximum age for a node's token table](decisions/token-table-age.md)
- [Transactions across shards](decisions/transactions.md)
- [One node holds all shards until there are three](decisions/unreplicated-clusters.md)
- [Memory that slow callers cannot take](decisions/upload-reserve-and-watch-limit.md)
- [Writing a large value once](decisions/value-files.md)
- [A shed request waits in the client](decisions/waiting-after-a-refusal.md)
- [A watch is a long-polling read](decisions/watch.md)
- [Rounds for reads, and fewer for writes](decisions/write-rounds.md)

## Measurements

- [What the first fixes of cluster version 5 cost](measurements/cost-of-the-fixes-of-version-5.md)
- [A run at the default retention](measurements/default-retention.md)
- [Two hours under faults](measurements/duration.md)
- [Figures of earlier builds](measurements/earlier-figures.md)
- [The fleet's peak on 30 machines, and a tenth of the fleet](measurements/fleet-at-rest.md)
- [The peak rate on 15 to 600 machines](measurements/fleet-peak.md)
- [Where the time goes on the fleet, at cluster version 5](measurements/fleet-tail.md)
- [Running on 15 to 600 machines](measurements/fleet.md)
- [Overload, and floods of large and slow requests](measurements/floods-of-large-values.md)
- [Go's garbage collector](measurements/go-garbage-collector.md)
- [Gaps outside the main workload](measurements/interfaces-and-patterns.md)
- [A profile of large values, and the delay of bulk loads](measurements/large-values-profile.md)
- [Long runs of the checks](measurements/long-runs.md)
- [Tail latency on one core](measurements/one-core-latency.md)
- [Throughput on one core](measurements/one-core-throughput.md)
- [Overload, fairness and restarts](measurements/overload.md)
- [What copies, scans and idle nodes cost](measurements/placement-interference.md)
- [Placement under uneven traffic, and idle shards](measurements/placement-shapes.md)
- [The latency of one put](measurements/put-latency.md)
- [Transactions, `parcel` and backups on a quiet machine](measurements/quiet-machine-transactions-and-backups.md)
- [Where the tails of current reads come from](measurements/read-tails.md)
- [Large values on lightly loaded machines](measurements/real-shape.md)
- [The stalls after an overload](measurements/recovery-from-overload.md)
- [The CPU time of `parcel` outside the storage engine](measurements/request-path-cpu.md)
- [Results of 11d02b0](measurements/results-of-11d02b0.md)
- [The storage engine's share of the main job](measurements/storage-cpu.md)
- [Structural options for the storage engine](measurements/storage-structure.md)
- [Pebble settings and the return of disk space](measurements/storage-tuning.md)
- [The cost of a stored write](measurements/storage-write-cost.md)
- [Suspected crashes of full disks and memory](measurements/suspected-crashes.md)
- [The size of a sweep](measurements/sweep-size.md)
- [The tails of `parcel`](measurements/tail-latency.md)
- [A small tenant beside each kind of flood](measurements/tenant-isolation.md)
- [Where the time goes on the fleet](measurements/where-the-time-goes-fleet.md)
- [Where the time goes on one machine](measurements/where-the-time-goes-one-machine.md)
- [A zone's loss and return under load](measurements/zone-failure.md)

## Reviews

- [An independent test of the continuous backup](reviews/backup-tester.md)
- [Review of the tests that changed for cluster version 4](reviews/changed-tests-of-cluster-version-4.md)
- [Review of the tests that changed with expiries, snapshot lists and the limit on deletes](reviews/changed-tests-of-expiries-and-lists.md)
- [Review of the tests that changed with tokens, quotas and diagnosis](reviews/changed-tests-of-tokens-quotas-and-diagnosis.md)
- [Review of the tests that changed with transactions, continuous backups and the sweep by a scan](reviews/changed-tests-of-transactions-backups-and-sweeps.md)
- [Review of the tests that changed with watches, bulk writes and full disks](reviews/changed-tests-of-watches-and-full-disks.md)
- [The fault scenarios of the tests deleted since cluster version 3](reviews/deleted-tests-since-cluster-version-3.md)
- [What a node deletes, and on what evidence](reviews/deletion-audit.md)
- [Design review](reviews/design-review.md)
- [A test of retentions, token expiry, quotas, diagnosis and incremental exports](reviews/features-tester.md)
- [The final check of cluster version 4](reviews/final-check-of-cluster-version-4.md)
- [The final check of cluster version 5](reviews/final-check-of-version-5.md)
- [Checks that failed now and then](reviews/flaky-checks.md)
- [The independent check](reviews/independent-check.md)
- [Contradictions in the manual of cluster version 4](reviews/manual-contradictions-of-cluster-version-4.md)
- [Contradictions in the manual](reviews/manual-contradictions.md)
- [Review of merges, cleanup and copied disks](reviews/merge-and-cleanup-review.md)
- [New-user trial](reviews/new-user-trial.md)
- [The chaos tests that were made easier, and the checks that `chaos` lacked](reviews/restored-chaos-tests.md)
- [Tests that were made easier, and what became of them](reviews/restored-tests.md)
- [Review of the rules for a split's right half](reviews/split-review.md)
- [Review of value files, rebuilds, exact snapshots and atomic batches](reviews/storage-review.md)
- [Style review of the changes since 11d02b0](reviews/style-review.md)
- [A trial of the sweep by scan, of small values in the log, and of full volumes](reviews/sweep-tester.md)
- [Testers of `4d6a9338`, and of the first fixes of cluster version 5](reviews/testers-of-the-first-fixes-of-version-5.md)
- [Testers of the last fixes of cluster version 5](reviews/testers-of-the-last-fixes-of-version-5.md)
- [Testers of the later fixes of cluster version 5](reviews/testers-of-the-later-fixes-of-version-5.md)
- [Testers of the speed changes of cluster version 5](reviews/testers-of-the-speed-changes-of-version-5.md)
- [A tester's check of transactions](reviews/transactions-tester.md)
- [A trial of the changes since `b6f5f55`](reviews/trial-of-cluster-version-4.md)
- [A trial of full disks, slow disks, admission and route lookups](reviews/trial-of-full-and-slow-disks.md)
- [A trial of the manual, and of the Python and Node.js clients](reviews/trial-of-the-manual-and-the-clients.md)
- [Verdicts on the problems known at commit `4d6a9338`](reviews/verdicts.md)

## Bugs

- [A failed import's writes undid its successful repeat](bugs/abandoned-writes-undo-import.md)
- [The data of a failed `restore --tenant` stayed on disk](bugs/aborted-restore-space.md)
- [The admin log kept a secret, and could lose an action's parameters](bugs/admin-log-quotes-raw-bodies.md)
- [Three changes could be reported as refused after they were applied](bugs/admin-outcome-after-earlier-attempt.md)
- [An `admin` token could send the controller's shard operations](bugs/admin-shard-operations.md)
- [The rate limit at the start of load, and the size of a key group](bugs/approximate-limits.md)
- [An atomic batch counted once toward a rate limit](bugs/atomic-batch-rate-limit.md)
- [A continuous backup offered the moments of an incomplete restore](bugs/backup-of-incomplete-restore.md)
- [A backup used another Amazon host, and one hung mount blocked all others](bugs/backup-reaches-other-hosts.md)
- [A catch-up of the backup ended in a gap, or never](bugs/backup-round-is-unbounded.md)
- [A slow `backup start` reverted a concurrent `--keep`](bugs/backup-start-reverts-keep.md)
- [Pruning and restores trusted the store's listing](bugs/backup-trusts-listings.md)
- [Beside one slow node, a new node on a slow link received no replica](bugs/balancing-copy-restarts.md)
- [A burst of large Go batches was mostly refused](bugs/batch-bursts-refused.md)
- [The deficit of an atomic batch failed every backup](bugs/batch-deficit-starves-backup.md)
- [Multi-gets exceeded the memory target in an outage](bugs/batch-goroutines.md)
- [A batch that started without spare goroutines timed out on a healthy cluster](bugs/batch-keeps-four-workers.md)
- [A `write-batch` had a timestamp that no result revealed](bugs/batch-timestamp-of-no-result.md)
- [The documented billing run could lose a day's changes](bugs/billing-run-loses-changes.md)
- [A blocked decommission of a lost node named no cause](bugs/blocked-decommission-without-cause.md)
- [A blocked standard error stopped the controller](bugs/blocked-log-stops-controller.md)
- [A clock error of 3 s put timestamps an hour ahead, for ten hours](bugs/brief-clock-error-reaches-timestamps.md)
- [A brief fault promoted a learner that had been refused](bugs/brief-fault-promotes-a-learner.md)
- [A backup failed on a slow link with a buffer](bugs/buffered-link-fails-backup.md)
- [Bulk commands failed although they made progress](bugs/bulk-commands-on-slow-links.md)
- [Repeated bulk writes stalled a worker](bugs/bulk-retries-stall-the-worker.md)
- [A counter did not expire while callers added to it](bugs/busy-key-never-expires.md)
- [The documented replacement of the CA split the cluster](bugs/ca-replacement-splits-cluster.md)
- [Callers that retried at once starved their own client](bugs/callers-without-backoff-starve-the-client.md)
- [A canceled rollback kept writing, during and after its undo](bugs/canceled-rollback-keeps-writing.md)
- [A canceled `RunTransaction` did not match `context.Canceled`](bugs/canceled-transaction-is-unavailable.md)
- [Creations of tenants filled the last free space, and the node exited](bugs/catalog-exhausts-disk.md)
- [The catalog retires a reinstated node](bugs/catalog-retires-a-reinstated-node.md)
- [A shrinking catalog removed a voter that its majority needed](bugs/catalog-shrinks-without-a-live-majority.md)
- [The catalog lost a zone, or had its majority in one](bugs/catalog-zones.md)
- [A nearly full follower exits while it catches up on small values](bugs/catch-up-compactions-exhaust-disk.md)
- [A catch-up on a disk with little headroom entered the reserve](bugs/catch-up-enters-reserve.md)
- [The catch-up after a disk stall exceeded `--memory`](bugs/catch-up-memory.md)
- [A command with `--cert-dir` did not follow a replacement of the CA](bugs/cert-directory-not-reloaded.md)
- [A session's second change of a setting was refused as late](bugs/change-returns-an-early-timestamp.md)
- [A short chaos run counted no keys](bugs/chaos-counts-no-keys.md)
- [`chaos` passed without having injected a fault](bugs/chaos-passes-without-faults.md)
- [A lease did not expire while transactions checked it](bugs/checked-key-never-expires.md)
- [A tenant's token could claim the role `read-all`](bugs/claimed-token-role.md)
- [Cleaning `/dev/shm` ended every node at the next merge](bugs/cleaned-boot-memory.md)
- [After a restart, the cleaner exhausted a full disk](bugs/cleaner-copies-recovered-log.md)
- [The CLI could not release a snapshot with a deleted tenant's token](bugs/cli-deleted-tenant-snapshot.md)
- [The CLI could not continue a scan of a deleted tenant](bugs/cli-page-token-after-deletion.md)
- [A Go client keeps dialing a removed node](bugs/client-dials-a-removed-node.md)
- [A Python or Node.js write could apply twice after a jump of the cluster's time](bugs/client-repeat-after-a-time-jump.md)
- [A Python or Node.js client stayed on a partitioned node](bugs/client-stays-in-partitioned-zone.md)
- [The Python and Node.js clients aborted slow transfers, and Python lost an early refusal](bugs/clients-abort-slow-transfers.md)
- [The Python and Node.js clients took a proxy's response for a node's](bugs/clients-trust-foreign-responses.md)
- [A clone wrote into the original's backup](bugs/clone-continues-backup.md)
- [The Python client's `close` fails under eventlet](bugs/close-fails-under-eventlet.md)
- [`close` in a signal handler deadlocked the Python client](bugs/close-in-signal-handler-deadlocks.md)
- [A committed transaction was run again, or reported as refused](bugs/committed-transaction-is-repeated.md)
- [Cleanup compacted all keys at once, and the node ran out of space](bugs/compaction-exhausts-disk.md)
- [A range deletion of long keys could leave a full disk full](bugs/compactions-of-long-keys-grow.md)
- [A concurrent command lowered the retention without its confirmation](bugs/concurrent-command-lowers-retention.md)
- [Concurrent creations of one tenant name refused each other](bugs/concurrent-creations-time-out.md)
- [Two declarations each counted the other's node](bugs/concurrent-declarations.md)
- [Concurrent lists took up to five times `--memory`](bugs/concurrent-lists-exceed-memory.md)
- [No large batch completes when many Go clients compete for memory](bugs/contended-batches.md)
- [A contested clock was accepted through a started node that heard no running one](bugs/contest-is-not-relayed.md)
- [Restarted nodes waited 64 s for a time that only a lost node had used](bugs/contest-of-a-lost-node.md)
- [Nodes that restarted with a wrong clock followed it once their peer paused](bugs/contested-boot-clock-is-followed.md)
- [A contested clock was accepted after it had changed by a second](bugs/contested-clock-changes.md)
- [Forbidden control requests were decoded](bugs/control-decoding.md)
- [A copy of a data directory took over the running node](bugs/copy-takes-over-address.md)
- [After a failed attempt, the creation of a just deleted name never succeeded](bugs/creation-stays-stale.md)
- [A watch wrote cursors that no request accepts](bugs/cursor-exceeds-its-limit.md)
- [A cursor file got ahead of the output that it covers](bugs/cursor-file-passes-its-output.md)
- [One cut link during a merge stopped the right shard](bugs/cut-link-blocks-a-merge.md)
- [One cut link of a new node stopped all repairs](bugs/cut-link-stops-repairs.md)
- [A node that was cut off from all peers stayed ready](bugs/cut-off-node-stays-ready.md)
- [A damaged record of Pebble's manifest was dropped, and its table deleted](bugs/damaged-manifest.md)
- [The dashboard stated false things during faults](bugs/dashboard-states-false-things.md)
- [A dead node's decommission left the clock check without a majority](bugs/dead-decommission-blocks-clock.md)
- [`cluster shards` named a dead node as the leader](bugs/dead-leader-in-shard-list.md)
- [The decommission of a node with a stalled disk never completed](bugs/decommission-of-a-stalled-node.md)
- [A decommission named no cause for its last minute](bugs/decommission-wait-without-cause.md)
- [A decommission waited for a slow learner beside a healthy target](bugs/decommission-waits-for-a-slow-learner.md)
- [A deeper level 0 kept a full disk from being freed](bugs/deep-level-0-keeps-a-disk-full.md)
- [One stalled upload deferred its tenant's fast batches for minutes](bugs/deferral-renews-itself.md)
- [A delayed attempt of an answered repeat applied again](bugs/delayed-attempt-of-a-repeat-applies-again.md)
- [A delayed `drain` undid a later `undrain`](bugs/delayed-node-mode.md)
- [A delayed registration displaced a rejoined node](bugs/delayed-registration.md)
- [Beside another tenant's outage, a deleted tenant was restored without its last writes](bugs/deleted-tenant-beside-an-outage.md)
- [About 55 MiB of a deleted tenant remained beside light writes](bugs/deleted-tenant-beside-light-writes.md)
- [A deleted tenant's keys delayed other tenants' expiries](bugs/deleted-tenant-delays-expiries.md)
- [A deleted tenant could not be restored at its last timestamp](bugs/deleted-tenant-is-not-restorable.md)
- [The manual overstated `deleted_tenants`](bugs/deleted-tenants-omits-short-lived.md)
- [Deletes of absent keys passed both byte quotas](bugs/deletes-bypass-byte-quotas.md)
- [Deletes exhausted full disks](bugs/deletes-exhaust-full-disks.md)
- [A deposed controller gave an outdated status and shard list](bugs/deposed-controller-status.md)
- [Two backups through two mounts of one share deleted a complete backup](bugs/directory-lock-stays-within-one-host.md)
- [Some disk errors ended in a panic](bugs/disk-error-panics.md)
- [A stalled disk blocked `/metrics`](bugs/disk-stall-blocks-metrics.md)
- [In a cluster of two, one wrong clock was followed once its peer paused](bugs/disputed-clock-is-followed.md)
- [A busy shard never promoted a distant learner](bugs/distant-learner-never-promoted.md)
- [A drain cancelled a pending decommission](bugs/drain-cancels-decommission.md)
- [A drifting clock kept stamping up to twice the bound](bugs/drift-in-a-tie-doubles-the-bound.md)
- [A drift without a quorum counts as a step (open)](bugs/drift-without-a-quorum-counts-as-a-step.md)
- [Two clocks within the bound stopped each other for 64 s](bugs/drifted-times-dispute-right-clocks.md)
- [A drifting range can stop spreading (open)](bugs/drifting-range-stops-spreading.md)
- [An earlier cursor omitted a delete](bugs/earlier-cursor-omits-a-delete.md)
- [One rate-limited tenant failed every incremental backup](bugs/empty-pages-under-rate-limit.md)
- [Empty requests took 200 times their size](bugs/empty-requests.md)
- [An ended exact snapshot kept its space beside an ordinary snapshot](bugs/ended-hold-beside-a-snapshot.md)
- [ENOSPC in a Raft snapshot of a merged shard stops the node](bugs/enospc-in-a-snapshot-of-a-merged-shard.md)
- [Equal jitter on all nodes kept the leaderships moving](bugs/equal-jitter-moves-leaderships.md)
- [A node erased the last copy of a split's right half](bugs/erased-survivor.md)
- [Beyond 1,024 watches of an idle key, resolved timestamps stood still](bugs/excess-watches-never-resolve.md)
- [An excluded voter without its replica blocked `declare-lost`](bugs/excluded-voter-blocks-declaration.md)
- [`export-all` exited with 0 on missing or truncated files](bugs/export-all-accepts-damaged-files.md)
- [A failed `export-all` could not be resumed](bugs/export-all-loses-resume-state.md)
- [An `export-all --since` that failed at its start released `--since`](bugs/export-all-releases-since.md)
- [`export-changes` asked for a new directory although its base was readable](bugs/export-changes-blames-its-base.md)
- [`export-changes` replaced a file that a consumer had read](bugs/export-changes-replaces-file.md)
- [A changed value in an export passed its check](bugs/export-checksum-omits-values.md)
- [`export --since` was silently wrong after a rollback](bugs/export-since-after-rollback.md)
- [A failed import's delayed request overwrote later writes](bugs/failed-import-overwrites-later-writes.md)
- [A failed start of the engine could panic](bugs/failed-open-panic.md)
- [A failed repair of an export removed its manifest](bugs/failed-repair-removes-export-manifest.md)
- [A first full backup that kept failing raised no alert](bugs/failing-first-full-backup-raises-no-alert.md)
- [A failover aborted a throttled import](bugs/failover-aborts-throttled-import.md)
- [A connection forgot the refusal of its first dial](bugs/first-dial-loses-backoff.md)
- [A node that had waited alone accepted a wrong clock with its first peer](bugs/first-started-node-accepts-early.md)
- [`unavailable_shards` omitted a shard whose leaders flap](bugs/flapping-shard-counted-as-available.md)
- [Four faults that only a large cluster showed](bugs/fleet-scale-faults.md)
- [A flush did not wait for the deletion of a compaction's inputs](bugs/flush-before-deletion-of-inputs.md)
- [A lagging follower's history differed from the leader's](bugs/follower-history-differs.md)
- [A test of follower reads raced with the catalog's confirmation](bugs/follower-test-paused-the-catalog.md)
- [A token blocked the large puts of another tenant](bugs/foreign-token-holds-a-share.md)
- [A fork in a Python signal handler deadlocks with another thread's fork](bugs/fork-in-signal-handler-deadlocks.md)
- [A forked Python child hung if a thread of its parent was in a TLS handshake](bugs/forked-child-hangs-in-handshake.md)
- [One tenant's forwarded batches made another's puts time out](bugs/forwarded-batch-blocks-other-tenants.md)
- [One tenant's forwarded gets made healthy nodes refuse all tokens](bugs/forwarded-gets-delay-node-calls.md)
- [A full disk kept a tenth of its values as garbage](bugs/full-disk-keeps-garbage.md)
- [A full follower was removed without a replacement](bugs/full-follower-removed-without-replacement.md)
- [A full follower that could not be removed stayed full](bugs/full-follower-that-cannot-be-removed.md)
- [A node that was down with a full disk never freed its space](bugs/full-node-refuses-snapshots.md)
- [Before `cluster upgrade`, a full node kept its deleted data](bugs/full-node-stays-full-before-upgrade.md)
- [A full send queue ended the batching, and every call timed out](bugs/full-send-queue-ends-batching.md)
- [A full tenant could write after a split, a merge or a restart](bugs/full-tenant-writes-after-a-split.md)
- [A full voter and the loss of the leader stop reads](bugs/full-voter-and-lost-leader-stop-reads.md)
- [One tenant's reads at a future time delayed another tenant](bugs/future-reads-delay-other-tenants.md)
- [A current get omitted an acknowledged transaction](bugs/get-moves-below-a-retry-record.md)
- [The Go client kept buffers, and hid a cancellation](bugs/go-client-contract.md)
- [Writes to key groups stalled after each change of leader](bugs/group-writes-stall-after-leader-change.md)
- [A cluster grew beside a standalone node that was down](bugs/growth-beside-standalone-node.md)
- [Adding nodes fired `DriftproofShardsUnavailable`](bugs/growth-fires-a-critical-alert.md)
- [Growth from one node passed through two voters](bugs/growth-through-two-voters.md)
- [One tenant's slow gRPC connections got another's small calls refused](bugs/grpc-backlog-refuses-other-tenants.md)
- [gRPC's `WriteBatch` deleted a key for an empty value beside `delete`](bugs/grpc-empty-value-with-delete.md)
- [A gRPC put without a value emptied its key](bugs/grpc-unset-value.md)
- [TLS handshakes without a token starved a node](bugs/handshake-flood.md)
- [Waiters for a handshake's turn kept new connections out](bugs/handshake-waiters-block-accept.md)
- [TLS handshakes with a valid token starved a node](bugs/handshakes-of-one-token.md)
- [Through HAProxy, a gRPC channel stayed on a failed node](bugs/haproxy-keeps-grpc-on-a-failed-node.md)
- [Through HAProxy, one gRPC write applied twice](bugs/haproxy-repeats-a-grpc-write.md)
- [An exact snapshot kept all later data of a deleted tenant](bugs/held-deleted-tenant.md)
- [A history claimed to be complete after a restore](bugs/history-complete-after-restore.md)
- [The history's reader left the intervals of `chaos` empty](bugs/history-reader-leaves-intervals-empty.md)
- [An overloaded shard did not move while a zone was down](bugs/hot-shard-waits-for-a-dead-member.md)
- [Short HTTP headers took twice the memory target](bugs/http-header-lines.md)
- [A node with a hung disk was never replaced](bugs/hung-disk-not-replaced.md)
- [A hung read took its whole timeout](bugs/hung-read-takes-its-timeout.md)
- [Idle health watches used up the memory for small calls](bugs/idle-health-watches.md)
- [The log of an idle node used the last free space](bugs/idle-log-exhausts-disk.md)
- [A rollback to disks from before an upgrade issued IDs again](bugs/ids-after-repeated-upgrade.md)
- [`null` fields and an `Idempotency-Key` were ignored](bugs/ignored-input.md)
- [An import failed beside a busy key](bugs/import-fails-beside-a-busy-key.md)
- [A failed export imported as an empty one](bugs/import-of-failed-export.md)
- [`import` could not load a valid export with a large key group](bugs/import-of-large-key-group.md)
- [Import accepted an export with a replaced line](bugs/import-of-replaced-line.md)
- [`import` took a part of an export for the whole](bugs/import-of-unmarked-export.md)
- [An import reported keys that it had skipped](bugs/import-skips-a-concurrent-write.md)
- [A node recreated an incomplete engine or log](bugs/incomplete-storage-recreated.md)
- [The manual's index procedure omitted parcels](bugs/index-cleanup-without-session.md)
- [A restore failed on one transient error, or called an intact backup damaged](bugs/intact-backup-reported-as-damaged.md)
- [An interrupted declaration took effect after a second one](bugs/interrupted-declaration-returns.md)
- [After a signal during a fork, the new threads of a Python child blocked](bugs/interrupted-fork-blocks-threads-of-child.md)
- [An interrupted restore left a cluster that had to be wiped](bugs/interrupted-restore.md)
- [A compaction's end was no valid key](bugs/invalid-compaction-bound.md)
- [An isolated node accepted a revoked token without end](bugs/isolated-node-accepts-revoked-token.md)
- [A node that refused every token reported that it was ready](bugs/isolated-node-reports-ready.md)
- [The certificate alert missed an issuer's expiry](bugs/issuer-expiry.md)
- [A key group could exceed its size limit](bugs/key-group-overshoot.md)
- [A directory above 64 MiB locked out every Go client](bugs/large-directory.md)
- [Thousands of concurrent large gets got no result](bugs/large-gets-collapse.md)
- [Large puts blocked all requests between two nodes](bugs/large-request-stream.md)
- [A shard sent a large value to each watch many times](bugs/large-value-polled-repeatedly.md)
- [Large values make a shard split down to one key each](bugs/large-values-split-shards.md)
- [One large write kept calls on a silent node for 4 to 5 s](bugs/large-write-delays-failover.md)
- [The largest batches made a small node exceed `--memory`](bugs/largest-batches-memory.md)
- [A paused node applied a Python put twice](bugs/late-attempt-beyond-retention.md)
- [A late decommission retired a node after `undrain`](bugs/late-decommission.md)
- [A late range deletion deleted later puts](bugs/late-range-deletion.md)
- [A late request rolled a tenant back again](bugs/late-rollback-runs-again.md)
- [A late change of a retention or a limit reached the name's next tenant](bugs/late-setting-reaches-a-successor.md)
- [A late request undid a later retention, limit or backup](bugs/late-setting-undoes-later-one.md)
- [The latency warning started at half its threshold](bugs/latency-warning-below-threshold.md)
- [A change of leader on a link that had become slow discarded the copy](bugs/leader-change-on-a-slow-link-discards-a-copy.md)
- [A change of leader repeated the copy of a shard that takes writes](bugs/leader-change-repeats-a-busy-copy.md)
- [Each change of leader discarded the copy in progress](bugs/leader-change-restarts-copy.md)
- [Beside slow disks, a leader never hands over](bugs/leader-waits-for-a-fast-successor.md)
- [A node that caught up lost hundreds of leaderships at once](bugs/leaderships-lost-in-catch-up.md)
- [A learner kept a lost voter in its shard](bugs/learner-delayed-repair.md)
- [A learner's snapshot kept a restarted node from becoming ready](bugs/learner-snapshot-delays-readiness.md)
- [The refusals of a long hold and of a long cursor named no cause](bugs/limits-without-a-named-cause.md)
- [A node deleted a snapshot that a caller had listed](bugs/listed-snapshot-is-deleted.md)
- [A running node was declared lost](bugs/live-node-declared-lost.md)
- [The nodes of a local cluster inherited another cluster's certificates](bugs/local-cluster-inherits-certificates.md)
- [`DRIFTPROOF_NODE_INSECURE=true` stopped `local --secure`](bugs/local-nodes-inherit-insecure.md)
- [Lock timeouts on one busy key got unrelated puts refused](bugs/lock-timeout-refuses-other-puts.md)
- [A follower's log backlog exhausted its disk](bugs/log-backlog-exhausts-reserve.md)
- [After a crash, the log's replay took 900 MiB at any `--memory`](bugs/log-replay-exceeds-memory.md)
- [After a crash, the log's replay filled the disk](bugs/log-replay-exhausts-disk.md)
- [A change of the logging was reported as not applied](bugs/logging-change-reported-as-refused.md)
- [Watches with long cursors took a node to three times its memory](bugs/long-cursor-exceeds-memory.md)
- [Deleting long keys from a full disk made the node exit](bugs/long-keys-flush-exhausts-disk.md)
- [An idle shard stayed without a leader after a lost release](bugs/lost-release-of-a-destroyed-leader.md)
- [Lowering a long retention took effect late](bugs/lowered-retention-delay.md)
- [Procedures of the manual failed as printed](bugs/manual-procedures.md)
- [The tombstones of merged shards stay](bugs/merged-shard-tombstones.md)
- [With slow flushes, merges aborted without end](bugs/merges-abort-with-slow-flushes.md)
- [The critical metric and the history missed outages, and no alert showed a missing voter](bugs/metric-and-history-miss-outages.md)
- [A minority of wrong clocks stamped writes an hour ahead](bugs/minority-of-wrong-clocks-verified.md)
- [A node that had missed a decommission could not complete a majority](bugs/missed-decommission-blocks-clock.md)
- [A member that had missed a merge blocked `declare-lost`](bugs/missed-merge-blocks-declaration.md)
- [The consumer of a missing partition watched all keys](bugs/missing-partition-watches-all-keys.md)
- [A node started without one of its value files](bugs/missing-value-file.md)
- [A mistyped rollback from a URL ended a running rollback](bugs/mistyped-rollback-ends-a-running-one.md)
- [Beside a node of `457dfda`, a rebuild still replaced shards with two live members](bugs/mixed-rebuild-omits-a-member.md)
- [The engine's model test split an index update that is atomic](bugs/model-test-split-an-atomic-index-update.md)
- [A `monitor` token received tenants' keys](bugs/monitor-token-keys.md)
- [A move left a majority of two clocks that disagreed with each other](bugs/move-between-disagreeing-clocks.md)
- [A rename of `engine/` or `log/` deleted its source if the target existed](bugs/move-deleted-its-source.md)
- [A move that followed a failed verification was dropped](bugs/move-dropped-after-a-failed-verification.md)
- [A move to a node with a wrong clock stopped the shard](bugs/move-to-a-wrong-clock.md)
- [A moved node exited as an outdated copy](bugs/moved-node-exits-as-copy.md)
- [In a cluster of two, the original of a moved node served old values](bugs/moved-original-serves-in-a-pair.md)
- [A multi-get of more keys than the rate limit never succeeded](bugs/multi-get-above-rate-limit.md)
- [A current multi-get and transactions across shards blocked each other](bugs/multi-get-and-transactions-block-each-other.md)
- [A multi-get's key checks escaped the rate limit](bugs/multi-get-checks-rate-limit.md)
- [The manual called a current read of several keys linearizable](bugs/multi-key-linearizability.md)
- [A new node stopped filling after a restart in its zone](bugs/new-node-stops-filling.md)
- [A restart under another user counts as a reboot (open)](bugs/new-owner-counts-as-reboot.md)
- [nginx reported an applied put as `unavailable`](bugs/nginx-repeats-a-sent-write.md)
- [A secured cluster without a majority fired no critical alert](bugs/no-critical-alert-without-a-majority.md)
- [The loss of all replicas of a shard fired no critical alert](bugs/no-critical-alert-without-a-replica.md)
- [While a zone was down, overloaded shards did not move to empty nodes](bugs/no-move-to-empty-nodes-while-a-zone-is-down.md)
- [The Node.js example stored another value than the caller's](bugs/nodejs-converted-value.md)
- [The Node.js example dropped a misspelled condition](bugs/nodejs-dropped-condition.md)
- [An early refusal of an upload ended the Node.js process](bugs/nodejs-early-response-ends-process.md)
- [After an older copy has run, a node of two is refused on its newest directory](bugs/older-copy-replaces-boot-memory.md)
- [One slow peer hid a slow node](bugs/one-slow-peer-hides-a-slow-node.md)
- [At the minimum of open files, one node's disk stall ended another](bugs/open-files-reserve.md)
- [A start on a full disk neither served nor exited](bugs/open-hangs-after-disk-error.md)
- [In a cluster of two, the original evicted a moved node that had kept its address](bugs/original-evicts-node-that-kept-its-address.md)
- [An outage made a restore complete without its settings](bugs/outage-drops-restored-settings.md)
- [Clients with an outdated CA kept new callers out](bugs/outdated-ca-blocks-handshakes.md)
- [An older manifest made the Raft log delete its newest segments](bugs/outdated-log-manifest.md)
- [Across shards, an outdated read gave `condition_failed` instead of `conflict`](bugs/outdated-read-fails-a-condition.md)
- [A node that restarted beside an outdated token log refused every token](bugs/outdated-token-log-refuses-all.md)
- [Two overlapping rollbacks both succeeded, and left a mixture](bugs/overlapping-rollbacks-mix.md)
- [A relayed request could close a stream between two nodes](bugs/oversized-relay.md)
- [A rebooted node of two waits for a `--join` address that is out of use](bugs/pair-waits-for-a-former-address.md)
- [A part of the approvers recorded a loss, which took effect after a second one](bugs/partial-approval-records-a-loss.md)
- [A clock error during a partition started cleanup early](bugs/partition-shortens-retention.md)
- [A pause of the process closed its client streams](bugs/pause-closes-client-streams.md)
- [A pause during a sync counted as a stalled disk](bugs/pause-counts-as-disk-stall.md)
- [A resumed node applied requests that their callers had abandoned](bugs/paused-node-applies-abandoned-requests.md)
- [A paused observer process kept its node from exiting](bugs/paused-observer-blocks-exit.md)
- [A flood evicted a peer's connection before its first call](bugs/peer-evicted-before-first-call.md)
- [A pending declaration blocks the declaration of its last approver](bugs/pending-declaration-blocks-another.md)
- [A pending declaration retires a node that has returned](bugs/pending-declaration-retires-a-returned-node.md)
- [After a Raft snapshot, blob file rewrites exhausted the disk](bugs/pinned-rewrites-exhaust-disk.md)
- [Transactions across shards escaped admission and the stored quota](bugs/prepares-escape-admission.md)
- [A rollback printed a line before its start, and then overwrote a client's write](bugs/progress-precedes-rollback-start.md)
- [Both proxies refused valid keys](bugs/proxies-refuse-valid-keys.md)
- [The Python example stored another value, or dropped a condition](bugs/python-converted-arguments.md)
- [The Python client's TLS failed under gevent](bugs/python-tls-fails-under-gevent.md)
- [The stored quota refused the retry of an applied bulk write](bugs/quota-refuses-applied-bulk-write.md)
- [A range deletion gave up under a low rate limit](bugs/range-deletion-under-a-rate-limit.md)
- [Transactions with read ranges stalled their shard](bugs/range-locks-are-compared-in-pairs.md)
- [One tenant above its rate limit failed every backup](bugs/rate-limit-fails-bulk-commands.md)
- [Each node admits a whole rate limit when load starts (open)](bugs/rate-limit-overshoot.md)
- [One tenant's rate limit kept a Python or Node.js client on a silent node](bugs/rate-limit-returns-client-to-silent-node.md)
- [A current read of one shard showed a transaction, and omitted an earlier put](bugs/read-of-one-shard-is-not-strict.md)
- [`/readyz` succeeded after 10 s on a node that had met no leader](bugs/ready-without-leader.md)
- [`/readyz` succeeded before a node had the shards that split off while it was down](bugs/ready-without-split-half.md)
- [A rebooted node waits for a peer whose disk hangs (open)](bugs/reboot-beside-a-hung-disk.md)
- [A rebooted node waited for a peer whose disk hung](bugs/reboot-beside-hung-disk.md)
- [A sole voter that rebooted during the growth waited without end](bugs/reboot-during-growth.md)
- [A reboot just after a repair began left shards waiting for the dead node](bugs/reboot-during-repair-waits.md)
- [A rebuild created a second shard with a live shard's ID](bugs/rebuild-applies-an-uncommitted-split.md)
- [A rebuild by address could not be repeated](bugs/rebuild-by-address-not-repeatable.md)
- [After a rebuild, a repeat applied a surviving write again](bugs/rebuild-forgets-idempotency-keys.md)
- [A rebuild took healthy shards for lost while their replicas moved](bugs/rebuild-of-moving-shards.md)
- [A rebuild replaced a shard whose second live member awaited a snapshot](bugs/rebuild-omits-catching-up-member.md)
- [The rebuild plan printed "writes after 1970-01-01"](bugs/rebuild-plan-prints-1970.md)
- [A rebuild waited for a node that had completed its decommission](bugs/rebuild-waits-for-a-decommissioned-node.md)
- [A reconnection released the hold of earlier cursors](bugs/reconnection-releases-hold.md)
- [A redirected atomic batch was refused by its own charge](bugs/redirected-batch-charged.md)
- [Reflection had no memory limit](bugs/reflection-memory.md)
- [One tenant's 401s slowed the others behind a proxy](bugs/refusal-closes-a-shared-connection.md)
- [A refusal made the client delay or refuse unrelated calls](bugs/refusal-suppresses-unrelated-calls.md)
- [A session went backwards after `condition_failed`](bugs/refusal-without-timestamp.md)
- [A change that had got `condition_failed` was applied later](bugs/refused-change-applies-later.md)
- [A copy from before a cluster's growth served alone at a new address](bugs/refused-copy-confirms-small-cluster.md)
- [An idle client's transaction across shards used its tenant's limit twice](bugs/refused-first-attempt-uses-quota.md)
- [Refused puts kept a full tenant from deleting](bugs/refused-puts-starve-deletes.md)
- [An idle shard refused a read as below the watermark, and then answered it](bugs/refused-read-is-answered-later.md)
- [A rebuild declared its nodes lost, and then reported a plain refusal](bugs/refused-rebuild-has-declared.md)
- [A refused transfer blocked a drain or a decommission](bugs/refused-transfer-blocks-drain.md)
- [Clocks that the cluster had refuted were followed after a partition](bugs/refuted-clock-in-partition.md)
- [`tenant usage NAME --at -5m` was denied to that tenant's token](bugs/relative-usage-denied.md)
- [The released build started the original of a moved node](bugs/released-build-starts-moved-node.md)
- [A backup to `user@host:/backups` was written locally](bugs/remote-path-as-directory.md)
- [A leader removed a voter that was needed beside a stalled disk](bugs/removal-beside-a-stalled-disk.md)
- [A repair waited for a nearly full node](bugs/repair-waits-for-nearly-full-node.md)
- [A repeat of an applied write was "not applied" after its tenant's deletion](bugs/repeat-after-deletion.md)
- [A repeat got `below_watermark`, and the first call committed afterwards](bugs/repeat-is-refused-before-the-commit.md)
- [An idempotency key was accepted with a shorter TTL](bugs/repeat-with-a-shorter-ttl.md)
- [A repeat with another condition reported success](bugs/repeat-with-another-condition.md)
- [A repeated write-batch reversed the writes to one key](bugs/repeated-batch-order.md)
- [The repeat of a failed transaction had a timestamp below its cause](bugs/repeated-failure-precedes-its-cause.md)
- [A repeated join displaced a node that was returning](bugs/repeated-join-displaces-a-returning-node.md)
- [A leader resent its backlog to a full follower without a pause](bugs/resends-to-a-full-follower.md)
- [After a peer's restart, deletes no longer freed a full follower](bugs/reserve-floors.md)
- [While the zone with most nodes was down, a restarted node never verified its clock](bugs/restart-in-a-minority-waits.md)
- [A nearly full node that had restarted never caught up on the catalog](bugs/restarted-full-follower-stops-the-catalog.md)
- [A restarted node did not pass on a revocation](bugs/restarted-node-withholds-revocation.md)
- [Restarts from one cursor exhausted a tenant's snapshots](bugs/restarts-exhaust-hold-snapshots.md)
- [Restarts renewed a cut-off group's token table](bugs/restarts-renew-token-table.md)
- [Rare read errors or a slow link failed a restore from a URL](bugs/restore-discards-its-reads.md)
- [A restore lowered a retention that the operator had raised meanwhile](bugs/restore-overwrites-operator-settings.md)
- [The plan of a restore grew with the backup](bugs/restore-plan-exceeds-memory.md)
- [A restore published an empty tenant after a rebuild](bugs/restore-published-after-rebuild.md)
- [An interrupted restore refused the repeat with its own timestamp](bugs/restore-refuses-its-own-timestamp.md)
- [A test expected a restore to omit a tenant whose deletion had begun](bugs/restore-test-omits-a-deleting-tenant.md)
- [A restore waited for a stalled read, and trusted a resumed manifest](bugs/restore-waits-for-a-stalled-read.md)
- [Some restores dropped unexpired keys, and others wrote expired ones](bugs/restores-misjudge-expiries.md)
- [A resumed `export-all` hid a rollback](bugs/resumed-export-hides-rollback.md)
- [A resumed restore denied the tenant that it had created](bugs/resumed-restore-denies-its-tenant.md)
- [A resumed restore undid the operator's settings](bugs/resumed-restore-resets-settings.md)
- [A resumed rollback skipped its check for a simultaneous one](bugs/resumed-rollback-skips-its-check.md)
- [A decommissioned node received the only replica of a shard](bugs/retired-node-received-replicas.md)
- [Retry records passed both byte quotas](bugs/retry-records-bypass-byte-quotas.md)
- [A returning zone connected to every node at once](bugs/returning-zone-connects-to-every-node.md)
- [The backlog of a returning zone stalled the puts of the other zones](bugs/returning-zone-stalls-puts.md)
- [A revocation waited for a request that it had canceled itself](bugs/revocation-cancels-a-renewal.md)
- [A revocation is unconfirmed just after a node's restart](bugs/revocation-misses-a-restarted-node.md)
- [A revoked token's control reads in progress were answered](bugs/revoked-control-read.md)
- [Clients with a revoked token kept all other callers out](bugs/revoked-fleet-blocks-handshakes.md)
- [A revoked token ended a gRPC watch with `unavailable`](bugs/revoked-grpc-watch-is-unavailable.md)
- [A revoked token deleted a tenant after the confirmation](bugs/revoked-token-deletes-tenant.md)
- [A revoked token's waiting put replaced a write made after the confirmation](bugs/revoked-token-overwrites-later-write.md)
- [Revoked tokens stayed in every node's memory](bugs/revoked-tokens-in-memory.md)
- [Revoked tokens stayed in the catalog](bugs/revoked-tokens-in-the-catalog.md)
- [After a rollback to before the second node joined, new writes were lost](bugs/rollback-before-growth-loses-later-writes.md)
- [A rollback deleted keys that clients wrote while it ran](bugs/rollback-deletes-concurrent-writes.md)
- [A rollback beside a continuous backup exceeds `--memory 256MiB` (open)](bugs/rollback-exceeds-memory.md)
- [A rollback's fence stopped a shard on a full disk](bugs/rollback-fence-stops-a-full-shard.md)
- [`--in-place` refused the backup that the cluster had been restored from](bugs/rollback-refuses-source-backup.md)
- [Two rollbacks with the same start timestamp left a mixture of their backups](bugs/rollbacks-with-one-start-mix.md)
- [A rolled-back approver aborts a recorded declaration](bugs/rolled-back-approver-aborts-a-declaration.md)
- [A rolled-back node of two served beside a peer that had seen its later state](bugs/rolled-back-node-of-two-serves.md)
- [A token's rotation failed the writes of a Python or Node.js batch](bugs/rotation-fails-write-batch.md)
- [The router's estimate of the time was missing, or ran ahead](bugs/router-time-estimate.md)
- [A scan with `since` does not detect a rollback](bugs/scan-since-after-rollback.md)
- [One tenant's scans, or a check of the replicas, failed all other scans and every revocation](bugs/scans-starve-other-tenants.md)
- [`init --nodes` created two clusters from one `--join` list](bugs/second-init.md)
- [The second node could miss the cluster's growth](bugs/second-node-misses-growth.md)
- [The status counted a serving shard as unavailable](bugs/serving-shard-counts-as-unavailable.md)
- [A restart removed the guard of a rebuild's plan](bugs/shown-plan-is-forgotten.md)
- [A shrinking Raft snapshot exhausted the disk, and the node could not start again](bugs/shrinking-snapshot-exhausts-disk.md)
- [A signal during a fork blocked the Python client's other threads](bugs/signal-during-fork-blocks-threads.md)
- [One silent node failed the start of a Python or Node.js watch](bugs/silent-node-fails-watch-start.md)
- [A history did not say that cleanup had shortened it](bugs/silently-shortened-history.md)
- [A tenant's large values counted for its neighbours](bugs/size-of-large-values.md)
- [A voter without its replica blocked `declare-lost`](bugs/skipped-split-blocks-declaration.md)
- [Restarted nodes followed a wrong clock beside a slow peer](bugs/slow-answer-confirms-boot-clock.md)
- [A slow node made a minority of wrong clocks a majority](bugs/slow-answer-counts-for-both-clocks.md)
- [Slow transfers and watches held the memory of other tenants](bugs/slow-callers-hold-all-memory.md)
- [The Go client failed on a slow link](bugs/slow-client-link.md)
- [One clock that was behind put all timestamps 2.4 s ahead](bugs/slow-clock-advances-cluster-time.md)
- [Cleanup stopped under a very slow catalog leader](bugs/slow-controller-reports.md)
- [Copies of large values restarted without end on a slow link](bugs/slow-copy-restarts.md)
- [A slow disk made `declare-lost` and `rebuild` fail](bugs/slow-disk-blocked-declarations.md)
- [Slow downloads above the memory budget abort each other](bugs/slow-downloads-abort-each-other.md)
- [A slow follower queued the entries of all its leaders](bugs/slow-follower-queues-all-entries.md)
- [A restarted node on a slow machine takes over a minute to regain its leaderships](bugs/slow-leader-count-balancing.md)
- [A link that becomes slow discards a Raft snapshot](bugs/slow-link-discards-a-raft-snapshot.md)
- [On slow links, a node that had been away never rejoined its data shards](bugs/slow-links-keep-peer-excluded.md)
- [A slow peer did not contest a wrong clock at a start](bugs/slow-peer-does-not-contest-boot-clock.md)
- [Small shards are repaired slowly before `cluster upgrade`](bugs/slow-repair-before-the-upgrade.md)
- [A slow store delayed a rollback's start beyond its request](bugs/slow-store-delays-a-rollbacks-start.md)
- [Slow transfers kept others from the memory for large data](bugs/slow-transfers-fill-a-queue.md)
- [Slow uploads above the memory budget aborted each other](bugs/slow-uploads-abort-each-other.md)
- [A watch on a slow link, or with a slow reader, never advanced](bugs/slow-watch-never-advances.md)
- [Small calls with many items exceeded `--memory`](bugs/small-batches-exceed-memory.md)
- [Small Raft snapshots exhausted a full disk's reserve](bugs/small-snapshots-exhaust-reserve.md)
- [A common error in small steps reached the timestamps at once](bugs/small-steps-skip-holdover.md)
- [Raft snapshots filled the disk of a node that was catching up](bugs/snapshot-consumes-reserve.md)
- [A snapshot contained a put that began after its creation](bugs/snapshot-contains-a-later-put.md)
- [A clock that stepped back gave a new snapshot an expiry in the past](bugs/snapshot-expiry-from-unverified-clock.md)
- [Lists of snapshots passed at one for each round trip](bugs/snapshot-lists-wait-for-round-trips.md)
- [A snapshot named one tenant and held another](bugs/snapshot-of-another-tenant.md)
- [A node freed no value file while it sent a Raft snapshot](bugs/snapshot-pins-all-value-files.md)
- [A loop of snapshots filled the catalog with results](bugs/snapshot-result-growth.md)
- [Raft snapshots, and the compactions after them, took the last free space](bugs/snapshots-exhaust-disk.md)
- [A sole voter served a disk that it knew to be old](bugs/sole-voter-serves-old-disk.md)
- [With slow syncs, a voter campaigned against the candidate that it had just supported](bugs/split-votes-with-slow-syncs.md)
- [A shard did not split while a member was down](bugs/split-waits-for-a-member-that-is-down.md)
- [A drifting range split faster than it merged](bugs/splits-outpace-merges.md)
- [A stale copy of a declaration stops a healthy node](bugs/stale-declaration-stops-a-healthy-node.md)
- [A stale cached name refused a healthy successor](bugs/stale-name.md)
- [A stale next cursor file skipped changes](bugs/stale-next-cursor-skips-changes.md)
- [A current read was stale after a pause that froze the monotonic clock](bugs/stale-read-after-frozen-clock.md)
- [A stale copy of an earlier plan refused every rebuild](bugs/stale-shown-plan.md)
- [One stall failed an import beside a busy key](bugs/stall-fails-an-import-beside-a-busy-key.md)
- [A leader whose disk stalled just after a follower's pause kept its shards](bugs/stalled-leader-beside-an-excluded-peer.md)
- [A stalled node blocked its own repair](bugs/stalled-receiver-blocks-copies.md)
- [A stalled receiver kept a task for each repeated snapshot header](bugs/stalled-receiver-keeps-snapshot-headers.md)
- [Four stalled tenants blocked all calls of a Node.js client](bugs/stalled-tenants-block-nodejs-client.md)
- [A stalled watch ended the other calls on its connection](bugs/stalled-watch-closes-connection.md)
- [One stalled disk failed every backup](bugs/stalled-worker-holds-requests.md)
- [A clock's error at its start added to a later small step](bugs/start-error-adds-to-a-step.md)
- [The start of equal stalls on three nodes degraded one by chance](bugs/start-of-equal-stalls-degrades-a-node.md)
- [A node could not start on a volume without free space, and a failed start could panic](bugs/start-on-a-full-volume.md)
- [A restarted node with a right clock adopted an outlier's time](bugs/started-node-adopts-an-outlier.md)
- [Starved nodes with thousands of shards do not recover from a restart](bugs/starved-restart.md)
- [The status showed no under-replicated shard just after a node was emptied](bugs/status-after-emptied-node.md)
- [A voter that lacked all recent writes counted as a full replica](bugs/status-counts-lagging-voter.md)
- [A voter with a bad clock or a stalled disk counted as a full replica](bugs/status-counts-voter-without-grant.md)
- [A shard that refused every request counted as available](bugs/status-hides-exhausted-ceiling.md)
- [The status ignored a cut link between two followers](bugs/status-ignores-cut-followers.md)
- [The status ignored a lost voter of the catalog](bugs/status-ignores-lost-catalog-voter.md)
- [The status of an earlier catalog leader missed a stopped node](bugs/status-of-earlier-build.md)
- [A gRPC connection that read steadily was closed as stalled](bugs/steady-grpc-reader-closed.md)
- [SIGTERM did not wait while another voter was down](bugs/stop-beside-a-down-voter.md)
- [An outage of the backup's store got puts refused](bugs/store-outage-fills-quotas.md)
- [One waiting transaction spread a stuck lock to its whole read range](bugs/stuck-lock-spreads.md)
- [A stuck lock stops the cleanup of its whole shard (open)](bugs/stuck-lock-stops-cleanup.md)
- [`rebuild` and `declare-lost` counted members that did not exist](bugs/survey-counted-absent-members.md)
- [A sweep of a full disk took the space of its own compactions](bugs/sweep-without-space.md)
- [A symbolic link led a `file://` backup out of the permitted directory](bugs/symbolic-link-leaves-backup-directory.md)
- [The systemd unit forbade `file://` backups](bugs/systemd-unit-forbids-file-backups.md)
- [One tenant took all control tasks](bugs/tenant-control-tasks.md)
- [One `create_tenant` call created two tenants](bugs/tenant-creation-applies-twice.md)
- [The timestamp of `tenant_deleted` was below acknowledged writes](bugs/tenant-deleted-precedes-writes.md)
- [One tenant could fill a node's relays and directory requests](bugs/tenant-fills-relays.md)
- [One tenant's handshakes kept peers and other tenants out](bugs/tenant-handshakes-block-peers.md)
- [One tenant could hold all memory for large requests](bugs/tenant-holds-large-memory.md)
- [After a burst of creations and a rollback, a tenant ID was issued again](bugs/tenant-id-is-reused-after-a-burst.md)
- [A tenant's token released the operator's snapshots](bugs/tenant-releases-operator-snapshot.md)
- [`restore --tenant` overwrote the operator's rate limit](bugs/tenant-restore-overwrites-limit.md)
- [Waits for a tenant's share aborted slow uploads](bugs/tenant-share-aborts-uploads.md)
- [A forked Python child hangs if a thread of its parent exits during the fork](bugs/thread-exit-hangs-forked-child.md)
- [A timeout's message gave the duration of the last request](bugs/timeout-names-the-last-request.md)
- [A timeout reset the backoff of refused clients](bugs/timeout-resets-refused-backoff.md)
- [A tenant's token could learn that another tenant had its name](bugs/token-detects-predecessor.md)
- [After a rollback of all disks, a token's old ID revoked another token](bugs/token-id-is-reused.md)
- [`token create` ignored `--tenant-id 0`](bugs/token-ignores-tenant-id-zero.md)
- [An error could print a token](bugs/token-in-error.md)
- [The error for an unknown HTTP path quoted a token](bugs/token-in-unknown-path.md)
- [A tenant's token could not read just below `deleted_at` through the Go client](bugs/token-read-below-deleted-at.md)
- [A transaction across shards counted twice in its key group](bugs/transaction-counts-twice-in-its-group.md)
- [A transaction across shards gave up after 2.5 s, whatever its timeout](bugs/transaction-ignores-its-timeout.md)
- [A transaction's read of its own write had no expiry](bugs/transaction-read-drops-expiry.md)
- [A transaction could get the timestamp of another write of its shard](bugs/transaction-shares-a-timestamp.md)
- [Transactions across shards filled a follower until it exited](bugs/transactions-pass-disk-floors.md)
- [An error could quote a transformed token](bugs/transformed-token-in-error.md)
- [Transient failures got codes that blame the request](bugs/transient-failure-codes.md)
- [A truncated manifest made Pebble delete its newest tables](bugs/truncated-manifest.md)
- [A TTL grows by the lead of the timestamps (open)](bugs/ttl-grows-by-the-lead.md)
- [A cluster of two nodes stayed down after a reboot, once a founder had been replaced](bugs/two-nodes-count-retired-founder.md)
- [Backups by two releases deleted each other's files](bugs/two-releases-delete-a-backup.md)
- [Calls without a token held unbounded memory](bugs/unauthenticated-grpc-calls.md)
- [Large puts to an unavailable shard got their tenant's other large puts refused](bugs/unavailable-shard-holds-tenant-memory.md)
- [One unavailable shard stopped the backup of all tenants](bugs/unavailable-shard-stops-backup.md)
- [A node accepted scan bounds of any length, and kept them](bugs/unbounded-scan-key.md)
- [`token revoke` exited with 0 while a node still accepted the token](bugs/unconfirmed-revocation-succeeds.md)
- [A timed-out `decommission` advised `undrain` for a retired node](bugs/undrain-advised-for-retired-node.md)
- [In a mixed cluster, an undrained node refused all new replicas](bugs/undrain-under-an-older-controller.md)
- [Two floods do not get equal throughput](bugs/unequal-floods.md)
- [An `admin` token could write to a tenant ID that had not been issued](bugs/unissued-tenant-id.md)
- [A node without its volume took the only replicas of another node](bugs/unmounted-node-took-sole-voters.md)
- [A client that read no gRPC errors took unbounded memory](bugs/unread-grpc-errors-exceed-memory.md)
- [An unreadable parent directory failed every backup](bugs/unreadable-parent-fails-backup.md)
- [A rebuild replaced shards, and said that every shard had a majority](bugs/unreported-rebuild.md)
- [A flush beside a compaction, and a leader's own puts, exhausted the disk](bugs/unreserved-flushes-and-puts-exhaust-disk.md)
- [Small gRPC responses took unbounded memory on a slow link](bugs/unsent-grpc-responses.md)
- [More input that an unset variable leaves was accepted](bugs/unset-variables.md)
- [An idle shard without a split key was rescanned every second](bugs/unsplittable-shard-is-rescanned.md)
- [An approver with an unverified clock kept a declaration pending](bugs/unverified-approver-keeps-a-declaration-pending.md)
- [After an upgrade, the backup took its own manifest for a clone's](bugs/upgrade-round-is-another-history.md)
- [The upgrade test raced with a refused node's exit](bugs/upgrade-test-races-with-exit.md)
- [A backup to a URL succeeded into a local directory](bugs/url-as-directory.md)
- [`--verify-only` passed while half of the window was unrestorable](bugs/verification-skips-older-generations.md)
- [`verify` accepted catalog timestamps that were far ahead](bugs/verify-ignores-catalog-timestamps.md)
- [`--verify-only` skipped the objects beyond the window of all keys](bugs/verify-skips-partial-manifests.md)
- [Two volumes that return at once hide the replicas of a shard (open)](bugs/volumes-hide-replicas.md)
- [Waiting calls took all of a caller's concurrency](bugs/waiting-calls-exhaust-their-callers.md)
- [One tenant's waiting gRPC puts used up the small share](bugs/waiting-puts-use-up-the-small-share.md)
- [A revoked token read and wrote through requests that waited](bugs/waiting-request-outlives-token.md)
- [Watches stalled under a rate limit, lost a hold, ignored a restore and blocked writes](bugs/watch-first-users.md)
- [A stream stayed on the side of a partition that lacked its shard](bugs/watch-stays-beyond-its-shards.md)
- [A stream stayed in a minority partition](bugs/watch-stays-in-minority-partition.md)
- [A stream stayed on a node that was cut off](bugs/watch-stays-on-isolated-node.md)
- [The window of fair queueing refused the largest tenant on idle cores](bugs/window-refuses-large-tenant.md)
- [Two wrong clocks were reported as overload](bugs/wrong-clocks-reported-as-overload.md)
- [The last node of a replaced zone could not be decommissioned](bugs/zone-cannot-be-replaced.md)
