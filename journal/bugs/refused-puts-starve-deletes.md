# Refused puts kept a full tenant from deleting

**Found by** an independent model, on real processes.

**Symptom.** A tenant at its stored quota kept attempting puts above its write quota. None was stored, but 47 of 50 deletes were `overloaded`.

**Cause.** A node charged each put before its shard refused it, and deletes had begun to need the same quota.

**Fix.** A request with a put of a full tenant is charged only for the key of its retry record, if it is an atomic batch or a transaction.

**Option that lost,** by reasoning. With a refund after the refusal, the puts in progress would still keep the bucket in deficit.

**Test.** `TestPutsOfAFullTenantLeaveTheWriteQuotaToItsDeletes`.

**Cost.** The write quota does not throttle such puts, which get `limit_exceeded` in place of `overloaded`.
