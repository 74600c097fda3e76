# Export, import, backup and restore

## Problem

Move a tenant or a cluster at one timestamp, in constant memory, while garbage collection, failovers and tenant deletions continue.
The options marked "reasoned" were rejected on paper and never built.

## Changes between two timestamps

| Option | Result |
| --- | --- |
| Two scans, compared by the client (reasoned) | Transfers the tenant twice |
| Read the garbage index (reasoned) | It is in write order, and no longer lists what a split has moved |
| `since` on the scan (chosen) | Steps over every key but fetches no unchanged value: 0.2 s for 1,000,000 keys, against 2.6 s for a full read |

A key that was created and deleted within the interval is omitted, so the result equals the difference of two scans, which is what the
property test checks. Both watermark checks use `since`: a tombstone below the watermark may be gone.

The first check for a re-created tenant resolved the name through the ordinary handle. A tenant's token sees a predecessor as absent, so
that would have passed exactly the interval that it had to refuse. The response now says that a tenant was hidden.

## Keeping the base of an incremental backup

A snapshot at the base stops all garbage collection until the next backup. At the target write rate a day of that fills the disks, and a
single manual backup would cause it unnoticed. So `--keep-base` is off by default, and an expired base is refused rather than
silently turned into a full backup.

## An interrupted restore

| Option | Result |
| --- | --- |
| Write everything again (reasoned) | A paused first run can still write a value of backup 1 over the second run's value of backup 2 |
| An idempotency key for each backup (reasoned) | Retry records expire oldest first. A late resume rewrites backup 1 and skips backup 2: silent data loss |
| One run for each cluster (chosen) | Costs a new `init`. Without checkpoints a resume would have repeated all writes anyway |

Data goes to IDs that have no names yet, so clients never see a partial tenant. Timestamps are not kept: a write below a shard's high-water
mark would break T1. For S7 the first step makes a current read above the backup's timestamp on every shard, which waits or refuses by T7.

## Parsing

`encoding/json` replaces invalid UTF-8 and lone surrogates with U+FFFD and takes the last of two equal fields, which changes data silently.
Its successor (`go-json-experiment/json`) refuses all three. It decodes 240 MB/s and encodes 600 MB/s (`go test ./internal/bulk -bench .`).
The decoder gets one line for each read, so the line of an error is known without a second pass.

## Speed

Three nodes and the command shared one overloaded 32-core AMD EPYC machine, at a load average of about 50 for the first table and 90 for the second.
Each figure is the time of the command; ranges cover three runs.

| Data | `import` | `export` | Full `backup` | Incremental, no change | `restore` | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 9,000 tenants of 10 keys | 0.16 s (one tenant) | 0.07 s (one tenant) | 1.0 to 1.1 s | 1.1 s | 1.5 s | 104 MiB |
| One tenant, 1,000,000 values of 1,000 bytes | 23 s | 7.7 to 11.4 s | 2.6 to 3.7 s | 0.2 s | 12 s | 185 MiB |
| One tenant, 256 values of 4 MiB | 9.8 s | 5.2 to 6.3 s | 2.3 to 2.9 s | 0.07 s | 6.6 s | 242 MiB |

| Data | `export-all` | `restore --tenant` of one | Peak memory |
| --- | --- | --- | --- |
| 9,000 tenants of 10 keys | 5.1 to 7.1 s; 2.7 s in one run with `--parallel 64` | 0.2 to 0.3 s | 66 MiB |
| 16 tenants of 25,000 values of 1,000 bytes | 0.8 to 1.0 s | 1.3 to 1.5 s | 198 MiB |

The slowest case was importing
1,000,000 records into a new tenant, which starts in one shard: 23 s. A profile showed 2.0 of 17 CPU seconds in `context.WithTimeout` and
1.3 s in mutexes, because 2,048 senders shared one parent context. Three alternating runs of 150,000 records:

| Variant | Seconds | CPU seconds |
| --- | --- | --- |
| 2,048 senders, one context | 2.67, 2.06, 2.02 | 6.2, 7.4, 8.3 |
| 2,048 senders, a context each (chosen) | 2.97, 1.86, 1.82 | 6.0, 6.7, 6.5 |
| 512 senders, a context each | 2.90, 2.53, 2.49 | 6.7, 6.9, 7.1 |
| 8,192 senders, a context each | 2.37, 1.85, 2.20 | 7.9, 8.8, 7.5 |

The change saves about a tenth of the CPU. Its effect on the time is within the noise, and more senders do not help.

Export is three times slower than backup. The guess was JSON encoding, but that took 0.9 s of a 4.0 s export, and overlaps the next read.
An export waits for one 1 MiB page at a time, because each page's start is known only from the previous one, while a backup can read several
shards at once. For 388 MiB, spreading the pages over the replicas took 3.08, 3.10 and 2.77 s, and one zone 3.09, 2.45 and 2.63 s.
Ordered output in constant memory leaves little to read ahead, so this gap remains.

## Restoring one tenant

A deleted tenant's ID is fenced for good, so the restored one needs a new ID.

| Option | Result |
| --- | --- |
| Create the tenant, then write (reasoned) | Clients see partial data, the restore overwrites their writes, and a killed run looks complete |
| Write under a temporary name, then rename (reasoned) | A cached name is valid until its ID is fenced, so the temporary name would keep reaching the tenant |
| Write to an ID without a name, then publish (chosen) | The data of a killed run would have no owner, so the ID is reserved as a deletion that is not due yet |

The run renews that deadline. If it passes, the existing steps of a deletion fence the ID, which also stops the writes of a paused run.

## Exporting all tenants

One file for each tenant makes the file system the checkpoint: a file gets its name only when it is durable, so a resumed run skips those that exist.
A checkpoint inside a file (reasoned) would save at most the 16 tenants in progress. One snapshot of the cluster replaces 9,000 snapshots of tenants.

9,000 tenants of 10 keys took 22.0 s with one at a time, 7.1, 5.7 and 5.1 s with 16, and 2.7 s with 64. A backup of them, which syncs 17 files
instead of 9,000, took 1.0 s. The default is 16 because each large tenant in progress needs about 10 MiB.
