# A rebooted node of two waits for a `--join` address that is out of use

**Found** by an independent model that tested clusters of two nodes. `457dfda` has it too.

**Symptom.** After its peer changed addresses, a rebooted node's shards stayed unavailable. Nothing was lost.

**Cause.** `confirmClusterSize` needs an answer from every seed, because any of them may know that the cluster has grown.

**Not done.** Skipping the peer's former address. A third node may have taken it, and be the only one to know of the growth. The log now names the silent address.

**Test.** `TestRebootedNodeOfTwoServesWithAFormerAddressAmongItsSeeds`, which is expected to fail.

**Later.** Fixed with [the redesign of unreplicated clusters](../decisions/unreplicated-clusters.md).
