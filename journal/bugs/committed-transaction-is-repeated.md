# A committed transaction was run again, or reported as refused

Found by an independent model. At default settings, one gRPC transaction of 1,000 additions committed twice and returned success, in 133 of 135 calls beside large gets.
Under plain overload, at least 2,377 of 12,326 additions that got `overloaded` had committed.

**Cause.** Every response passed through `reserveResult`, which charges its bytes to the call and replaces it with `overloaded` if there is no memory. That was written when no write returned data. A transaction returns its sums.
`runSession` then took the refusal for that of a read, waited for memory, and ran the whole call again under a new request ID.

**Fix.** Two rules, either of which prevents the double commit. The response to a write bypasses the reservation, so the router's conclusion is final. A call whose session has sent a write is never run again.

**Rejected.** Reserving the sums before the request is sent is also truthful, but adds a refusal for bytes that the request's own reservation nearly covers: the response repeats the keys, and adds at most 20 digits to each.

**Other layers, by reading.** A repeated transaction reads its sums, and reports `outcome_unknown` if that fails. A bulk write prefers `outcome_unknown` to its other errors. Neither the HTTP nor the gRPC handler changes a result after `runSession`.

**Tests.** `TestTransactionWithoutMemoryForItsSumsCommitsOnce` and `TestCallIsNotRepeatedAfterAWrite`.

**Cost.** The sums are outside `--memory` until they are encoded: at most the size of the request and 20 KB.
