# A hung read takes its whole timeout (open)

**Found by** reading, after [the fix for stalled workers](stalled-worker-holds-requests.md). It was not seen on real processes.

**Cause.** A node detects a hung sync and a blocked worker, but not a read that hangs while syncs succeed. It keeps its leaderships and its client streams.

**Options.** None was built. Timing whole gets or scans would make all nodes count as down when their disks are only overloaded. Timing each read of a file is exact, and needs a wrapper around the engine's file system.

**Test.** `TestHungReadCountsAsAStall` is expected to fail.
