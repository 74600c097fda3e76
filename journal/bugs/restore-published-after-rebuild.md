# A restore published an empty tenant after a rebuild

Found by an independent model that tested the public interfaces.

**Symptom.** A rebuild lost the writes of a running `restore --tenant`. The restore exited with 0, and the tenant had 0 of 1,000 keys.

**Cause.** The rebuild skipped reserved tenant IDs, and a publication needs only the reservation.

**Fix.** Before it creates a shard, the rebuild ends each reservation that overlaps it, and the shard gets a fence for that ID. The restore then fails, and can be repeated.

**Test.** `TestRebuildEndsOnlyTheReservationsInItsSpans` in `internal/catalog`.

**Cost.** Such a restore fails even if the survivor has all its writes.
