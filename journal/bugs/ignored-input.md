# `null` fields and an `Idempotency-Key` were ignored

Found by an independent model that tested the clients.

**Symptom.** `"delete": null` or `"check": null` beside an empty value overwrote the key with 0 bytes. A repeated snapshot creation with an `Idempotency-Key` made a second snapshot.

**Cause.** `null` was refused field by field, and some fields lacked the check. The header was missing from the list of those that a route must implement or refuse.

**Fix.** `decodeBody` refuses a `null` anywhere. Every route but put, delete and `write-atomic` refuses the header.

**Tests.** `TestBatchErrorsNameTheField` and `TestIdempotencyKeyIsRefusedWhereItHasNoEffect` in `internal/server`. The first had accepted a `null` value beside `"delete": true`.

**Cost.** One search of the body for `null`, and a second parse if it has those letters.

**gRPC.** `Put` and `WriteBatch` also stored an unset value as 0 bytes. Released stubs encode an empty value and an unset one as the same bytes, so [that fix](grpc-unset-value.md) refuses both from them.
