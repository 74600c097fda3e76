# A repeated write-batch reversed the writes to one key

Found by an independent model that tested the clients.

**Symptom.** A batch had two writes to one key, each with an idempotency key, and was repeated under a rate limit. Every result was a success, but 35 to 57 of 3,200 keys
kept the earlier value. In a full key group, a repeated `[put, delete]` left the key present.

**Cause.** `WriteBatch` stopped a key's writes only after `outcome_unknown`. After `overloaded`, `disk_full` or `limit_exceeded` it sent the next one, which left a retry record.
The repeat then applied the first write, and answered the second from its record.

**Fix.** `writeChain` stops after every result that a repeat can change, and gives the remaining writes the same code. The applied writes are thus always a prefix.
It continues after a success, a failed condition, a write that fails local validation, and the fence of a pinned tenant.
A reused idempotency key also stops the key, because its record expires.

**Test.** `TestRepeatedWriteBatchKeepsTheOrderOfAKey` in `internal/kv`.

**Cost.** A delete that follows a refused put of its key in one batch is refused too, even on a full disk.
