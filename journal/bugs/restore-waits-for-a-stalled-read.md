# A restore waited for a stalled read, and trusted a resumed manifest

**Found** by an independent model. These are regressions of [the resumption of downloads](restore-discards-its-reads.md), and were never released.

| Fault | Before | After (1 run each) |
| --- | --- | --- |
| A section hangs after the store's first response | Warning after 211 s | After 60 s |
| One of three nodes has 16 kbit/s to the store | No end and no warning within 325 s | Completed after 31 s |
| Each response ends after 10 bytes (unit test) | 104,858 requests for a MiB | Under 30, and then the task fails |
| A manifest's broken response ends in error text, or the next ignores `Range` | "The backup is damaged" | Completed |

**Causes.** A task made two attempts of a read before its 30 s of retries began, and doubled their timeouts. One byte counted as progress, which reset both the timeout and the backoff. A wrong checksum of a manifest from several responses was final.

**Fix.**

- A task's 30 s of retries begin with a read's first error, and each attempt has a timeout of 30 s.
- An attempt counts as progress only if it has received an eighth of its section, or 256 KiB. Any other keeps its bytes, but is an error with backoff.
- A manifest that was resumed and is damaged is downloaded once more from offset 0.

**Rejected, unmeasured.** With a fixed minimum alone, 128 small sections that share 2 Mbit/s would all miss it.

**Tests.** `TestTaskFailsWithinAMinuteOfReadsWithoutProgress` and `TestManifestIsReadAgainAfterAMismatchOfAResumedDownload` fail without the fix.

**Cost.** By the constants, a restore can fail if every node has less than about 0.3 Mbit/s to the store (four tasks, each with 256 KiB in 30 s), or if every response breaks before the minimum. The released limit is 2.3 Mbit/s. A manifest whose second download is corrupted in the same way is still reported as damaged.

**Sections.** Another independent model found that the planning still called a resumed section damaged, in 3 of 3 runs. Every section is now downloaded once more after such a mismatch: `TestSectionIsReadAgainAfterAMismatchOfAResumedDownload`. If both downloads end in a server's error text, the restore still reports damage.
