# Atomic batches and key groups

## Problem

`WriteBatch` applies the other writes when one condition fails. In a trial of a parcel service, 21 of 1,000 parcels had a record that
disagreed with their events after 4 s. A shard could already write several keys at one timestamp, for the catalog. What was missing was a
guarantee that the keys are in one shard, deduplication of retries, and a bound on what cannot be split.

Only the chosen options below were built. The others were rejected by argument.

## Where the rule is stored

| Option | Consequence |
| --- | --- |
| In the catalog only | The controller can align its splits, but leaders choose the split keys and replicas apply them, and neither could check |
| In each shard, like a fence | Needs a command, a place in Raft snapshots, inheritance in splits, merges and rebuilds, and a creation in steps, so that no split precedes the rule |
| **In 12 bits of the tenant ID** | Every key carries the rule. No shard state, no race, and a restore keeps it with the ID |

The costs are IDs of 15 or 16 digits that no longer rise with creation, and a rule limited to one ASCII delimiter and a depth.

Wrong guess: that nothing depends on the IDs' order or density. One comparison in the catalog and two in the simulator did, and now use
`Sequence`. The rebuild of lost shards counts from 1 to the last ID to find the deleted tenants, so it fenced the wrong IDs
(`TestRebuiltShardLearnsOfTenantsWithKeyGroups`). The catalog now keeps one permanent record for each ID with a rule.

## Conditions and retries

The leader evaluates the conditions at the batch's position in the log, against applied and pending writes, as for a single write.
The result equals that of an evaluation during apply, and followers still read nothing. The writes are ordinary mutations.

Storing the request ID with the first key's version would cost no extra entry, but would miss a repeat with its items in another order,
and a batch of checks has no version. So each applied batch stores one retry record under the group's prefix, with a hash of its items.
The record of a failure adds the hash of the failed key, from which a repeat recovers the index.

## The size limit

| Option | Consequence |
| --- | --- |
| Check in batches only | Single puts could grow a shard without bound |
| An exact counter for each group | Every put reads the previous value's size, and writes one more key |
| Scan the group in the write | Up to 131,072 keys on the shard's worker |
| **Measure a sample of the written bytes, on a read task** | A multiplication and a comparison in a put with a rule, and a bit test in one without. The limit is late by the sample and the scan |

A group can thus be above the limit, so a restore must be exempt, or a valid backup could not be loaded. An import is not exempt.
A new leader has no measurements, and accepts about 256 KiB more before it samples the group again.

## Evidence

The checker gives every write of a batch the timestamp that any of them is known to have. Its existing rules then find a torn batch,
also after an unknown outcome. `go run ./test/safeguards -run '^A1-|^A2-split' -random 30`:

| Removed | Random seeds of 30 that fail |
| --- | --- |
| Retry record | 16 |
| Tracking of a batch's later keys as pending | 15 |
| All conditions before any write | 13 |
| Refusal of a split inside a group | 1, in the check during apply |

With the third removal in real nodes, `verify` reported 119 durability violations after 10 s of `workload parcel`, and none without it.

`go test ./test/conformance -run NONE -bench AtomicBatch -benchtime 20x`, run once: three local nodes, one call at a time, 1 KiB values,
on 32 AMD EPYC cores with a load average near 100. The CLI's time includes its start and connection.

| Items | Go client | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| 2 | 1.5 ms | 2.7 ms | 2.6 ms | 25 ms |
| 1,000 | 21 ms | 22 ms | 24 ms | 55 ms |
