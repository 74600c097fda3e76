# A tenant's token could learn that another tenant had its name

Recorded by the model that built the [limits of snapshots](../decisions/snapshot-limits.md).

**Symptom.** At a timestamp before its tenant's creation, a token got different results if another tenant had the name then: other messages for a read and a snapshot, and a refusal instead of a plain scan for `since`.
The same messages showed a deleted tenant's token whether it had a successor.

**Cause.** The node hid the other tenant's record, but set `tenant_hidden` only if one existed.

**Fix.** A tenant's token gets one answer for every timestamp at which its own tenant did not have the name. A `since` before its tenant's creation is therefore always refused.
Always answering with a plain scan was rejected: a copy of the predecessor would silently keep that tenant's keys.

**Test.** `TestTokenCannotDetectAnotherTenantOfItsName`.

**Cost.** A tenant's token must omit a `since` that precedes its tenant. The result without it is the same.
