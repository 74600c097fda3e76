# A revocation waited for a request that it had canceled itself

**Found by** an independent model, which rotated a token under a mixed load. 6 of its 15 revocations were unconfirmed after 4 s.

**Symptom.** On three nodes without faults, `token revoke` failed in 4 of 24 and 5 of 21 rotations. The token was refused at once, and only the confirmation was late.

**Cause.** An attempt of a write that ends without an outcome is [pending until its deadline](revoked-token-overwrites-later-write.md). A revocation ends the token's HTTP and gRPC watches, and that cancels a renewal of a `hold` in progress.
The node then discarded the response, and waited for the renewal's timeout: 5 s, or up to a minute with a long hold. A build that logged each attempt without an outcome showed only canceled requests to the controller.

**Fix.** A token's change at the controller keeps waiting for its response, until its deadline, after its caller has left. The same load then had 59 of 59 revocations confirmed.

**Options that lost.** A renewal that ignores the end of its watch would delay that end, or replace the snapshot under a reopened watch. Detaching every write would add a goroutine to each put.

**Test.** `TestCanceledControlChangeIsPendingOnlyUntilItsResponse`.

**Cost.** A goroutine and a copy of the request for each such change over HTTP and gRPC.

**Left.** A write of keys whose client disconnects is still pending until its deadline, at most a minute, as the manual says.
