# A shard sent a large value to each watch many times

**Found by** an independent model, on real processes.

**Symptom.** For 500 HTTP watches of one key, one put of 4 MiB made the shard send 4,670 copies, or 18 GiB.

**Cause.** A watch without memory for a page asked for a short one, which still has one whole value. It found no memory for that either, dropped it, and asked again.

**Fix.** The watch remembers the size of the dropped value, and polls again only once it has reserved that much. A field that omits long values would also save the first copy, but needs a cluster version.

**Test.** `TestLargeValueIsPolledAgainOnlyWithItsMemory`.

**Cost.** None. A value is sent up to twice, and a leader without memory reads it once more: 1,482 reads for the 500 watches.
