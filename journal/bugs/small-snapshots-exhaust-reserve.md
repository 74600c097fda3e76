# Small Raft snapshots exhausted a full disk's reserve

**Found by** an independent model that tested [the budget for snapshots](snapshot-consumes-reserve.md), which had caused it. A full node returned to 128 shards that had each gained 900 KiB, exited with `ENOSPC`, and could not start again.

**Cause.** A snapshot that staged at most 1 MiB skipped every check of the free space, and that allowance had no total.

**Fix.** Such a snapshot still need not wait for the reserve's holder, but has the same limits. Only those of up to 64 KiB skip the check, and only for 8 MiB in all.

**Failed attempt.** A floor at a quarter of the reserve kept a disk that another program had filled from receiving the deletions that would free it.

**Test.** `TestSmallSnapshotsDoNotExhaustTheReserve` checks the limits. The tester's script ends with 48 of 68 MiB of the reserve free.

**Without the fix,** that test still passed if the receiver did not call `admitSmall`. It fails only if that function loses a limit.
`TestSmallSnapshotThatExceedsTheFreeSpaceIsNotStaged` was added in the simulator, and fails without the call.
