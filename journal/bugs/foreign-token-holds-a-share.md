# A token blocked the large puts of another tenant

**Found by** an independent model that tested the clients on a secured cluster.

**Symptom.** A read-only token sent gRPC puts of 4 MB that named another tenant. All were denied, but that tenant's own large puts got `overloaded`.

**Cause.** A large request counted toward the tenant that it named, and was authorized only once it had arrived. By reading, the Go client's stream had the same fault.

**Fix.** It counts toward its token's tenant. Only a caller that may read every tenant chooses the share. HTTP authorizes a request before it reads it.

**Test.** `TestUploadCountsTowardItsOwnerInsteadOfTheNamedTenant` and `TestLargeFrameCountsTowardItsOwnerInsteadOfTheNamedTenant` fail without the fix. `TestOnlyAReaderOfAllTenantsChoosesItsMemoryOwner` has the roles.

**Open.** Over HTTP and gRPC, a deleted tenant's tokens use the share of its successor until they are revoked. Shares by tenant ID fixed that, and were undone:
an admin's request has only the name, so another independent model gave one tenant two shares, and with them all the memory. `TestUploadOfADeletedTenantLeavesTheShareOfItsSuccessor` is expected to fail.
That test has no tenant IDs, so a fix must rewrite it. A `read-all` token still chooses the share: with one share for all such tokens, an unavailable tenant blocked their reads of the others.
