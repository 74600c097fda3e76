# Forbidden control requests were decoded

Found by an independent model that tested the limits of a secured node. Batches of empty reports took twice the memory target.

**Cause.** The guard decoded a request to learn its operation.

**Fix.** It first checks the field numbers against the role.

**Test.** `TestForbiddenControlRequestIsNotDecoded`.

**Cost.** One more pass over the outer fields.
