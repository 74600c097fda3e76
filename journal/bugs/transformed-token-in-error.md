# An error could quote a transformed token

**Found by** an independent model, as a lead. It was reproduced on a secured node.

**Symptom.** Errors returned a misplaced token to its sender: in lower case from an unknown `Driftproof-` header's name, from a path with a percent-encoded character,
and unchanged from a gRPC method's name or a health check's service.

**Cause.** The pattern matched only a token's exact form. The two gRPC errors did not pass through it.

**Fix.** The pattern ignores case and accepts percent-encoding. The health service redacts its error, and a secured node refuses a method name with a token before gRPC quotes it.

**Test.** `TestErrorsQuoteNoTransformedToken`. Each of its eight cases fails without the fix.

**Cost.** Errors also redact a name such as `dp1_warehouse`.

**A gap**, found by an independent model that tested the fix: an unknown method of the health or reflection service was still quoted, because these have their access by prefix.
Every method that is not listed by its full name is now checked. The test has two more cases.
