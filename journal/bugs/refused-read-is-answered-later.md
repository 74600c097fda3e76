# An idle shard refused a read as below the watermark, and then answered it

**Found by** an independent model that followed up leads. Gets at one old timestamp returned 410, then 200 for as long as a log entry took, then 410 again. A restart had the same effect,
which rule G2 admitted as an exception. The answers were exact.

**Cause.** An idle leader refused reads by a watermark that it had not logged. The refusal made it propose the entry, which turned the unlogged watermark off before the logged one applied.
A later leader or process knew only the logged one.

**Fix.** Only an applied watermark refuses a read. A leader holds any read below its safe point, logs the entry at once, and then refuses. That no longer depends on how long the shard has been idle.

The status still counts an idle shard without garbage with the safe point. A process that has just started has no safe point for about 3 s, and can answer a read below that figure, exactly,
unless any read has been refused there. Closing that would need an entry in every idle shard, or the catalog for every read at a timestamp. The tenant's `/watermark` has always been the logged one.

**Test.** `TestRefusedReadIsNeverAnsweredLater`, with and without a power loss. Both cases fail without the fix.

**Cost.** Such a refusal takes a log entry and up to two ticks, and is `unavailable` while the shard cannot commit. Reads below the safe point used to succeed for up to one GC interval longer.
