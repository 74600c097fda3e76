# The Go client kept buffers, and hid a cancellation

Found by an independent model that tested the clients.

**Symptom.** A `Scan` of prefix `a/` yielded `b/1` after the caller reused the buffer. A canceled `Get` on a cluster with wrong clocks did not match `context.Canceled`.

**Cause.** The iterator read its bounds only when it fetched a page, and atomic items kept their arguments too. Only two of the five codes that a canceled call can report were wrapped.

**Fix.** `Scan` and the item constructors copy their arguments. `wrapError` covers all five codes.

**Tests.** `TestItemsAndScansKeepNoBufferOfTheCaller` and `TestEveryRetriedErrorMatchesACancellation` in `client`.

**Cost.** One more copy of an atomic batch's keys and values.
