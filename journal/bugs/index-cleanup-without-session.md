# The manual's index procedure omitted parcels

Found by an independent model that followed the manual over HTTP.

**Symptom.** With the records' leader 300 ms ahead of the index's, 10 of 10 parcels were in no status list at a snapshot.

**Cause.** The clean-up step required no session. Its delete was stamped below the record that made the entry obsolete, and below the snapshot.
The Go example was safe only because a `Client` is always one session. The steps also did not say that the writer's read of `BASE` and the cleaner's read of the record must be ordered with the entry.

**Fix.** The writer's steps, from its read on, are one session. The cleaner judges an entry by the record at its snapshot, and deletes above that snapshot.

**Test.** `TestIndexProcedureOverHTTP` in `test/conformance` runs the steps with the records' shard ahead. It fails if the cleaner sends no session timestamp.
The original script follows the old text, so it still shows the omission; its control, which follows the new one, does not.

**Cost.** None.
