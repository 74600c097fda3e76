# An error could print a token

Found by an independent model that tested the guards of a secured cluster.

**Symptom.** `driftproof tenant list -token=dp1_...` printed the whole argument in its error. So did any flag value, argument, query parameter or path that an error quotes.

**Cause.** Only the inputs that were expected to hold a token were kept out of errors.

**Fix.** `auth.RedactSecrets` runs where the CLI prints an error, and where the HTTP and gRPC servers encode one. It also matches a token that the error has truncated.

**Test.** `TestErrorsQuoteNoMisplacedToken`.

**Cost.** One regular expression for each error message.
