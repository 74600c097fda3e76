# A failed import's delayed request overwrote later writes

**Found** by an independent model, with a proxy that held one request until the import had been repeated: 12 to 52 later puts were overwritten, and 13 to 45 deleted keys returned.

**Cause.** An import's writes were unconditional, and a shard refused one only once the watermark had passed its first attempt.

**Fix.** Each request first reads the shard's timestamp, so its first attempt is above every acknowledged write. With `keeps_later_writes`, the leader skips each key that was written after that.

**Rejected.** A deadline does not help after a killed import, whose repeat can begin at once. `skips_changed_keys` needs the `admin` role, and is exempt from quotas.
One read at the start would let a long import from a pipe skip a record that was produced after a client's write.

**Test.** `TestImportReplacesEarlierWritesButNoLaterOne`.

**Cost.** One more round trip for each request, and one seek for each key. On four shared cores, 400,000 records took 2.8 to 3.7 s instead of 2.6 s if sorted, and 4.6 to 6.1 s instead of 3.6 to 4.6 s if not.
