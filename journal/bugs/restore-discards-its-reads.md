# Rare read errors or a slow link failed a restore from a URL

**Found** by an independent model, in 2 of 2 runs each.

| Store | Before | After |
| --- | --- | --- |
| 1% of the responses end early; 1,500 objects | Failed after 378 s and 44,987 reads | Completed after 2 s and 3,357 reads |
| 2 Mbit/s; verification of 60 MiB | Failed after 339 s and 79 MiB | Completed after 253 s and 60 MiB |

**Cause.** A task neither repeated a read nor considered its progress. One error, or a download of over 30 s, restarted the task from its first section. The job also counted its 5 minutes of retries from a task's first error, including the task's work since.

**Fix.** It applies to the planning, the verification, and the writes of every kind of restore.

- A download of a section or a manifest keeps its bytes. An attempt that has received [a minimum](restore-waits-for-a-stalled-read.md) counts as a success, and the next requests the remainder. Reads of a `file://` URL are streamed for that.
- A task repeats a read that receives nothing for 30 s. Before the store's first response to the task it does not, so a node without access passes its tasks on as quickly as before.
- An attempt counts for at most one minute of the job's 5.
- A listing whose body breaks is repeated. The first listing of a restore or of `backup start` has no other retry.

Uploads and pruning needed no change, by reading: an upload is repeated by object with a timeout that doubles up to 10 minutes, and a repeated pruning keeps its deletions.

**Rejected, unmeasured.** A timer that each byte resets needs a goroutine for each read, and still discards a download that a proxy ends after a fixed time. A minimum rate was rejected at first, and [proved necessary](restore-waits-for-a-stalled-read.md).

**Tests.** `TestRestoreRepeatsAFailedReadWithoutRestartingItsTask`, `TestRestoreResumesADownloadThatExceedsItsTimeout`, `TestRetryOutlastsIsolatedErrorsOfALongTaskButNotAPermanentOne`, `TestListingIsRepeatedAfterABrokenResponse` and `TestFileURLStreamsItsReads` fail without the fix. `TestCancellationEndsARestoreThatRepeatsARead` covers the cancellation.

**Cost.** These durations are computed from the constants.

- A node whose own link is between about 0.3 and 2.3 Mbit/s now completes its tasks at that rate. Before, they timed out and moved to other nodes.
- An outage that begins during a task shows as the restore's warning about 30 s later.
- A store that hangs during the planning fails the job after 9.5 minutes instead of 5.5.

Streaming does not slow a mount: a cached MiB takes 0.8 ms, against 0.9 to 1.1 ms before (3 runs each).
