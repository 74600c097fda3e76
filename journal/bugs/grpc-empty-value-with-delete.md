# gRPC's `WriteBatch` deleted a key for an empty value beside `delete`

Found by an independent model that tested the clients. HTTP and `WriteAtomic` refused the same input.

**Cause.** The server checked that one of the two fields was set, and package `kv` checked only the value's length.

**Fix.** The server refuses the batch.

**Test.** `TestBatchWriteRefusesAnEmptyValueBesideDelete`.

**Without the fix,** the test fails.

**Cost.** A caller must leave `value` unset for a delete.
