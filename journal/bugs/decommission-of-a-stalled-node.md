# The decommission of a node with a stalled disk never completed

Found by an independent model that tested the operator's tools.

**Symptom.** The command reached "0 leaderships and 0 replicas left", and waited until its timeout.

**Cause.** A node that reports must confirm that it is empty. It releases a replica only after a flush, which a stalled disk never completes.

**Fix.** A stalled node is retired without a confirmation, once each request to add a learner on it is resolved. The planner sends no new one.

**Test.** `TestNodeWithAStalledDiskIsRetiredWithoutItsConfirmation`.

**Cost.** After a change of controller, that takes up to a minute.
