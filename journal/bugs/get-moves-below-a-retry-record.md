# A current get omitted an acknowledged transaction

Found by an independent model, in plain use: 49 of 285 gets returned the previous balance when the syncs of one shard took 5 ms longer than those of the other, and 1 of 923 without any delay.

**Cause.** A current read may move just below an uncommitted write of its key (T3), on the assumption that every acknowledged write of the key is lower. The pending writes also include retry records, and two of those pass the key's lock: that of a failed transaction, and that of an atomic batch whose group prefix equals the key.
A transaction's admission needs no entry, so it can be acknowledged at a timestamp above such a record while the record is uncommitted.

**Fix.** A read ignores the pending mutations that store no version. A pending version always follows the resolution of its key's lock, and so is above the commit timestamp. No model covers the move below a write.

**Test.** `TestCurrentReadDoesNotMoveBelowARetryRecord`. Its first form passed without the fix: with skewed clocks the admission waited for a ceiling, and the record had committed by then.

**Cost.** None. A get no longer waits for a retry record.
