# A multi-get of more keys than the rate limit never succeeded

Found by an independent model that tested rate limits.

**Symptom.** Under a limit of 100 a second, one multi-get of 300 keys every 5 s always failed with `overloaded`.

**Cause.** A node admits one second of its share at once. The call failed at the first refused key, and each retry started again from the first.

**Fix.** The call repeats only the refused keys, every 200 ms, until its deadline. It fails at once if no key has passed, and after 2 s without progress.

**Test.** `TestMultiGetAboveTheRateLimitContinuesWhileItProgresses` in `internal/kv`.

**Cost.** A partly refused multi-get holds its results' memory for longer.
