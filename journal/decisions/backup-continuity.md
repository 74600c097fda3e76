# Proving that an incremental backup continues its base

## Problem

Copy all data directories, create a tenant, back up, restore the directories, create another tenant, and back up again. The cluster ID
was equal, so the second backup was incremental. Both tenants had ID 1, and the restore gave the second one the first one's keys. With
no new tenant, the restore had every write that the rollback had undone. `test/transfer/history_test.go` reproduces both.

An incremental backup is right exactly if the cluster shows the base's content at the base's timestamp.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Compare the tenant lists | Misses differences in keys |
| A new cluster ID after a node notices a copy | A node cannot notice a volume snapshot |
| Each backup commits a random number to the catalog | Proves only that the catalog was not rolled back. Volume snapshots of many machines are seconds apart |
| Compare the catalog's root record at the base's timestamp | The root changes about once a second. A copy from between that change and the backup has an equal root and lacks writes |
| The checksum of `cluster check` | Reads every value, at two timestamps: more than a full backup reads |
| The root record, and checksums from the scan of changes (chosen) | That scan already steps over every key. It adds two hashes of each stored key, and reads no more values |

The stored key has the timestamp and the request ID. The timestamp alone would not identify a write: if the clocks are behind the
ceiling, both histories continue from the same ceiling and issue the same timestamps. The root is still needed, because a tenant that
exists only in the base is never scanned, and its ID would be issued again later.

The commands of 11d02b0 and of this change ran alternately against one cluster with 400,000 values of 1,000 bytes, at a load average of about 90:

| Backup | Without checksums | With checksums |
| --- | --- | --- |
| Full | 0.89, 0.98, 1.02 s | 1.19, 0.94, 1.27 s |
| Incremental, no change | 0.09, 0.09, 0.11 s | 0.10, 0.15, 0.10 s |

## What follows a mismatch

A diverged base is refused, like an expired one: an operator should know before the newest backup becomes that of a rolled-back cluster.
A base without checksums leads to a full backup, so that an hourly job survives the upgrade. Its checksums cannot be computed from its
files, which have no request IDs.

The checksums have a version of their own, and the format stays at 1. Commit 11d02b0 can therefore restore new backups. If it adds one, it
drops the unknown fields from the manifest, and the next backup is full.

Reading the code for other uses of a base's identity found one more fault. `--full` released the base's snapshot by ID, which a rolled-back
cluster had meanwhile given to another snapshot.

## A tenant whose deletion has begun

The backup listed it like any other, and the restore brought it back for good. At the backup's timestamp its deletion was already
irrevocable, so it is now omitted.

## Timestamps from before a restore

A restored tenant's `created_at` is the end of the restore. A scan of changes from before that treated it as a new tenant, and so returned
every key and no delete. Reads said that no tenant had the name, and the list of tenants was empty.

Raising the safe point at the restore (reasoned) takes effect seconds later, and does nothing for a cluster that is already restored.
A check in the client misses old clients. All of these reads ask the catalog about the timestamp, so the catalog refuses if its root record
at that timestamp shows no completed restore and the current one shows a restore. That needs no new field, and costs one more read only
when a name is not found.
