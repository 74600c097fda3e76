# A timeout's message gave the duration of the last request

**Found by** an independent model: `usage?timeout=200ms` returned after 211 ms with `request timed out after 3ms`.

**Cause.** The router measured from the start of its own request. An operation with many pages, or with a name lookup, sends several under one deadline.

**Fix.** A context has a deadline, but no start. The HTTP and gRPC servers therefore attach the timeout, and the message names it if that deadline was the one reached.
Under a Go caller's own deadline it names no duration. Recording the start in every operation would add allocations to the Go client's puts, for a number that their caller has.

**Test.** `TestTimeoutErrorNamesNoPartOfTheTimeout`.
