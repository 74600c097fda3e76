# A scan of changes continues a cursor, not a timestamp

**Problem.** After a rollback of all data directories, a scan with a `since` from the undone period reported no change, although the consumer held a value that no longer existed.
`TestScanSinceDetectsARollback` showed it. The bug was judged impossible to fix, but the proof shows only that a bare timestamp cannot name its history. So the request must say more, or be refused.

## The API

A scan with `with_cursor` returns a cursor on its last page. A scan with `cursor` returns the net changes and the next cursor, or fails with `history_changed` (410).
The cursor is opaque, is bound to the tenant's name and the key range, and has a byte for the kind of its evidence. A change feed can therefore return and accept the same string, and replace the evidence, without another change for callers.

| What a bare `since` could do | Verdict |
| --- | --- |
| Work as before, with a warning in the manual | That is the silent wrong answer |
| Work only at a snapshot that still exists | A snapshot from before the rollback is sound, but one that is created afterwards at the same timestamp is not. It also needs the catalog |
| Fail, and name both replacements | Chosen. `unchecked_since` remains for questions that continue no earlier scan. In Go the field is renamed, so the compiler finds each use |

An older node ignores an unknown gRPC field, and would answer `unchecked_since` with a full scan. A gRPC request may therefore carry both fields with one value.
A Go client of an earlier release builds its own shard requests, so no node can refuse its `Since`.

## The first evidence: a checksum

Lineages have replaced it, before any release had it.

The cursor has the timestamp, the tenant ID and the sum that exports already use: a hash of each visible version's key, timestamp and request ID. The page token carries both running sums, and the last page compares.
No node stores or sends anything new, so this works beside cluster version 3, and across splits, merges and moves. It needs no cluster ID, since another cluster has other request IDs.
It is exact in the useful direction too: a rollback that leaves the range as the consumer has it invalidates nothing.

| Cost | Consequence |
| --- | --- |
| The sum needs every key of the range | None yet: a scan with `since` visited every key already |
| A mismatch is known only on the last page | A consumer applies nothing before that page. The command advances its file only then |
| The checksum path does not skip runs of tombstones, and has no reverse form | A plain scan returns no cursor unless it asks. Otherwise reading the head of a queue would no longer take constant time |

A restore and a rebuild raise the watermark above every earlier timestamp, so their cursors fail with `below_watermark`, which is also 410 and has the same remedy. Telling the two apart would need a record that neither keeps.

## The evidence now: lineage

A [watch](watch.md) cannot compute a sum for each event, so it needed the lineages of rule W3, and scans now use the same cursor. The checksum's cursor was deleted.

- A scan's response has the shard's lineage ID and applied timestamp. The page token collects them for each key span, and each request ends at the end of its span in the base cursor.
- A failure comes on the first page that reaches the shard. A cursor costs no read of unchanged keys, also after a restart.
- The price is that a cursor needs cluster version 4 and a leader, and grows with the number of shards. A rollback that leaves the range as the consumer has it can now invalidate the cursor.
- A restore gives `history_changed`, because the new cluster has none of the lineages.

## Tests

`TestScanSinceDetectsARollback` rolls back three real nodes, and expects the error from Go, HTTP, gRPC and the command, but none for a cursor from before the copy. The safeguard `W3-lineage` removes the comparison.
The opposite error is a refusal without a rollback. The simulator and the probe of `chaos` follow cursors through their faults, and the checker reports any `history_changed`.
