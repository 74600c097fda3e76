# Beyond 1,024 watches of an idle key, resolved timestamps stood still

An independent model opened 2,000 watches of one key. The highest lag was 37 s, and 69 watches ended with `below_watermark`.
A shard compares each write with at most 1,024 waiting polls of a bucket. It refused a further poll that had no changes, and a refusal has no timestamp.

Such a poll now waits outside the bucket for at most a second, and is then answered from its own `since`. Writes do no more work than before.
An immediate answer with a flag to wait was rejected, because an earlier client would ignore the flag and poll every 2 ms.

Test: `TestWatchesBeyondTheLimitOfAKeyAdvance`.
