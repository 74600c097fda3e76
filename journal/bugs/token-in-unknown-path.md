# The error for an unknown HTTP path quoted a token

Found by an independent model that tested the clients on a secured cluster.

**Symptom.** `DELETE /v1/token/dp1_...` returned the whole token in its `not_found` error.

**Cause.** The errors for an unknown path or method did not pass through `describeError`, which redacts tokens.

**Fix.** `newErrorResponse` redacts its message.

**Test.** `TestErrorsQuoteNoMisplacedToken`.

**Cost.** One more match of a regular expression for each HTTP error.
