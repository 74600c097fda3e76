# A snapshot contained a put that began after its creation

Found by an independent model, in 12 of 12 rounds with one leader 300 ms ahead. That spoils a snapshot that is taken before a migration.

**Cause.** The snapshot took the highest timestamp of its shards and the catalog, and did not raise the slower shards to it.

**Fix.** The creation ends with a second round at that timestamp, which needs no quorum, because a leader accepts a timestamp only under its ceiling. If a shard does not answer, the call is `outcome_unknown`, and names the snapshot.
Waiting for the skew bound instead would cost 750 ms, and would fail while timestamps are ahead of the clocks.

**Test.** `TestSnapshotOmitsAPutThatBeginsAfterItsCreation`.

**Cost.** One more request to each shard of the snapshot.
