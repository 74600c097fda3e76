# In a mixed cluster, an undrained node refused all new replicas

Found by an independent model that tested the operator's tools.

**Symptom.** A node learned its decommission from an upgraded controller. After `undrain` through a controller of 457dfda it accepted no learner, so shards stayed under-replicated.

**Cause.** The older controller sends no record version, and `SetLeaving` ignored such a response as outdated.

**Fix.** Such a response ends the leaving state. An upgraded controller restores it with the same version.

**Test.** `TestLeavingStateEndsUnderAControllerWithoutRecordVersions`.

**Cost.** Under an older controller, a leaving node accepts a late learner, as it does in that release.
