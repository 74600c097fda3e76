# A token blocked the large puts of another tenant

**Found by** an independent model that tested the clients on a secured cluster.

**Symptom.** A read-only token sent gRPC puts of 4 MB that named another tenant. All were denied, but that tenant's own large puts got `overloaded`.

**Cause.** A large request counted toward the tenant that it named, and was authorized only once it had arrived. By reading, the Go client's stream had the same fault.

**Fix.** On all three interfaces it counts toward its token's tenant ID. `monitor` and `read-all` tokens have one share together. Only an admin or a node chooses the tenant.

**Test.** `TestUploadCountsTowardItsOwnerInsteadOfTheNamedTenant` and `TestLargeFrameCountsTowardItsOwnerInsteadOfTheNamedTenant` fail without the fix. `TestOnlyAWriterOfAllTenantsChoosesItsMemoryOwner` has the roles.
