# Tests that were made easier, and what became of them

A model that had written none of these changes read each one beside today's test. Each restored test passed five runs and one with the race detector, at a load average of 90 to 200 on 32 cores.
The simulator's scenarios skip the race detector. The black-box test failed its first run with the race detector, for [a fault in the product](../bugs/invalid-compaction-bound.md), and passed after the fix.

## Made easier after a failure

| Commit | Change | Outcome |
| --- | --- | --- |
| `d4e1961` | `chaos` kept a disk loss apart from a reboot | Restored. `chaos` declares the lost disk if a shard waits for it. A schedule rarely hits that window, so `TestDiskLossDuringARebootIsDeclaredAndRepaired` forces it |
| `e4dfac8` | Two tests waited for no unavailable shard | The old assertion was wrong, because the count includes planned handovers. Both now assert the first status again, by its health, which omits only those. The wait for a count of 0 follows |
| `c170d2c` | The simulator does not check a response at its relay | As strict. The relay clears `relay_to_node_id`, so the same response is checked at the leader |
| `c170d2c`, `8c3cadc` | The test of splits between key groups got 30 s, and reads | The split by size has its writes alone again, and 15 s: 40 seeds took at most 4.1 s. For a split by load the old limit was wrong: 3,000 writes take 26 s, but 8 s of samples and the documented 20 s of confirmation take 28. The writes alone are now a third case, with 3 minutes: 40 seeds took 28 to 44 s |
| `74ccd07` | A hot shard has 256 writers instead of 32 | Kept, by reading. At 58 ms a write, 32 writers stay below the documented rate for a split, so the product was right. The maximum rate and the assertions are the same |
| `dfc29c0` | The snapshot test waits for all replicas before it deletes | The old count was wrong for a follower: one index record can hold puts and deletes, and waits for the last. `TestSnapshotKeepsItsVersionsWhenDeletesFollowAtOnce` has the old order. It requires the old count on one replica, and all 300 versions on each after the release |
| `2c901e5` | The black-box test skipped the content of a scan of changes if the scans at its timestamps had failed | The old check guessed the timestamps of writes with unknown outcomes. Such a scan is compared again, except for the items that one of those writes could add or remove |
| `eb8e3a7` | The idle shard of known failure 14 was woken if balancing had moved it | Restored. Each node leads two shards, and a stall begins only after 4.5 s without a request to the idle shard or a change of leader |

Seed 922 of the black-box test passed with the restored check, on 5 nodes with `-duration 5m`: 784,925 operations, among them 317 scans of changes. A seed fixes only the order of the faults.

## Changed along with a fix

| Commit | Change | Verdict |
| --- | --- | --- |
| `ccd3ca9` | A successor's start count is above the original's | The assertion is the same, but the case of an equal count was lost. It is back, with the wait for the original's silence that the fix has introduced |
| `e0c4e6e` | A script expects a leader where it expected a wait | As strict. The wait was the bug. The case of two silent members is unchanged, and the model has six more cases |
| `5e7a8e0` | Tests and checker rules for a snapshot that held another tenant | Stricter. What they accepted is now refused, and the checker reports it |
| `6dccf86` | Three rows expect other messages, and two also remove the remainder | As strict. No test changed, and each message names an effect of the removal. The remainder kept the keys that those two removals would lose |
| `d21f0df` | A snapshot holds the missed write's timestamp; a row also removes the remainder | Stricter, since only the rebuild can now refuse the read. The row is as above |
| `2bc0acd` | Three rows follow the code | As strict. The export's test still requires the record count's own message, so it fails without that check alone |
| `8298225` | net/http no longer repeats a test's request | As strict. A hidden repeat made the record wrong: it could report a refusal for an applied write |
| `e0baf20` | A row removes two checks of a contradicted clock | **Weaker.** The tests of contradicted clocks passed without the first check. It has a test now, and each check has a row of its own |
| `0d98265`, `cbe386b`, `c3f183c` | The token test waits for the valid token, and has a second node | A lone node now refuses all tokens and is not ready, so the old form cannot hold. The revoked token is tried throughout the wait, and again while only one node runs |

## Later changes

An independent model read every change of an existing test from `e0baf20` to `eebb4e8`. It found the replacements for `e4dfac8`, `8c3cadc`, `dfc29c0` and `2c901e5` as strict, and three tests weaker:

| Test | What it had lost | Restored as |
| --- | --- | --- |
| The tests of an isolated node and of an outdated token log | A limit of 10 s, on real processes | The same limit on a virtual clock |
| `TestRevocationReachesNodeThatIsCutOffFromTheCatalog` | It accepted any error during the isolation | Only success or `unavailable` |
| `TestSmallCallDoesNotWaitBehindLargeOnesThatWaitForMemory` | The wait for the whole budget | A second case, with three tenants |

## The test of idle connections

`6bdf7d4`, `83b822b`, `213fb39` and `257e93e` gave each put 90 s and each read 60 s, made the flood's key exchange cheaper, and ran the test alone.
`TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` has none of those changes now. All cores below were shared with other work, at a load average of 60 to 195 on 32.

| Form | Cores | Race detector | Passed |
| --- | --- | --- | --- |
| Strict | 8 | No | 6 of 6, in 65 to 178 s |
| Strict | 8 | Yes | 0 of 3 |
| Strict | 2 | No | 0 of 2 |
| Easier | 2 | No | 0 of 1 |

Only the secured scenarios failed, mostly in the wait for the restarted node, which none of the four commits had changed: its probes were evicted during their handshakes, or timed out.
The eviction is [an open bug](../bugs/handshake-flood.md#evicted-handshakes) with a marked test.
The race detector's run keeps the easier form, as `TestIdleConnectionsUnderTheRaceDetector`, and skips the strict one. So did a machine with fewer than 8 cores, until [two causes](../bugs/peer-evicted-before-first-call.md) of the failures there were removed.

## Tests that were suspected of failing now and then

| Test | Finding |
| --- | --- |
| `TestRow02EmptiedShardRestartsAboveItsLastDelete` | The test was wrong. Its put has `first_attempt` 0, so one attempt without a response must end in `outcome_unknown` (T11). Pausing a node caused that in 10 of 10 runs. In that case alone, a conditional put now finds the first version or writes it, and the same assertions follow |
| `TestHTTP/cluster`, `TestColdClientsDoNotOverloadTheCatalog` | Unchanged. A status waits up to 1.5 s for a shard's new leader. Of 4,792 statuses of 15 new clusters under light load, at a load average above 100, none had an unavailable or under-replicated shard |
| `TestHandshakesWithoutATokenLeaveHalfTheThroughput` | Unchanged. It passed 10 of 10, so its two earlier failures were not traced. It compares two periods of 5 s, and so depends on other load. CI does not run it |
| The marked tests | None passed by chance. Those of `membudget` ran 5,000 times, of `kv` 3,000, of `membership` 200, of `mvcc` 100, of `controller` 20, and of `auth` and the simulator 5 times |

## Changes after `b4b094a`

An independent model read every change of an existing test.

| Test | Verdict |
| --- | --- |
| `TestDifferentialImportEqualsItsSource` | Equal bytes required the copy that was the bug. The replacement ignored every separation and predecessor, and changed each seed's workload. It now predicts both exactly, and runs both workloads |
| `TestOlderDirectoryServesAtItsAddressAndThenMoves` | Removed, because it required [the bug](../bugs/rolled-back-node-of-two-serves.md). Its move is now in `TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync` |
| `TestExchangesAreRateLimited` | Two idle nodes now exchange by design, so three must be silent. The rate of two is measured over the original hour |
| `TestRestoreOfATenantKeepsALimitSetAfterItAppears` | It had lost the check that the operator acts during the restore. Restored |
| `TestInventoryOfShardsWithLongBoundsFitsAMessage` | The same limit holds for each page. The test calls the pager itself, so only a `-heavy` test shows that a node uses it |
| The others | As strict, or stricter |

The new `TestBatchTimestampIsOneThatAResultReveals` failed 3 of 400 runs: the router repeated one key's `overloaded` for another key of its shard, as it should. That key now has its own shard.

## The simulator's deadline and the holdover

A healed cluster must settle within 60 s. The manual permits a wait of 64 s if all clocks have stepped, and at least half of the nodes have started since.
Seeds 24 and 800095 of `TestLostNodeSeeds` and seed 600384 of `TestSeeds` failed in that state, and the last one recovered 63.9 s after the step. Ending the wait sooner would let a minority of monotonic clocks set the time.
In that state alone, the deadline is now 80 s after the step. Every other run keeps its 60 s.

An independent model checked `2faa8ff`, and found each of its three tests as strict as before.

| Change | Check |
| --- | --- |
| The longer deadline | It applies only while every open node holds the earlier time or has none, and the holders are no majority. It adds under 20 s. The manual permits more, since a started node counts its 64 s from its start |
| The resumed export | It again holds a snapshot that the resumed run must release |
| The idle connections | The same form ran on each number of cores, under a new name |

It also ran the manual's "up to 64 s" for slow answers against the clock's state machine, with round trips of 2 s. With 1 of 3, 2 of 4, 2 of 5, 3 of 6 or 15 of 30 nodes still running, the others waited 64 s, and with 2 of 3 or 3 of 5, 2 s.
But they also waited 64 s if one of that majority was silent, and 94 s if most nodes started 30 s later. The manual now says both.
