# A late range deletion deleted later puts

Found by an independent model. A request without `at` that a proxy or a paused node had delayed deleted all 100 keys that were put after its repeat, in 6 of 6 runs.

**Cause.** The deletion took its timestamp on arrival.

**Fix.** Over HTTP and gRPC, the first page without `at` deletes nothing, and returns the timestamp in its token: see [late requests](../decisions/late-requests.md). Requiring `at` would have broken callers that follow the tokens.

**Test.** `TestLateRangeDeletionSparesLaterPuts`.

**Cost.** One more round trip, which scans one key. A caller that ignored `next_page_token` now deletes nothing.
