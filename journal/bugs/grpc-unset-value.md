# A gRPC put without a value emptied its key

Found by a model that reviewed the project's records. `Put` and `WriteBatch` stored 0 bytes and reported success, where HTTP refuses the request.

**Cause.** The field had no presence, so a client sent an empty value and a missing one alike. That was [kept](../decisions/ambiguous-input.md) for released clients.

**Fix.** The field is `optional`, and a put without it is `invalid_argument`.

**Test.** `TestGRPC/bad_input` and `TestEveryWriteMethodStoresAnEmptyValue`.

**Cost.** A client that was generated from an earlier release cannot write an empty value until it is generated again.
