# A restarted node did not pass on a revocation

**Found by** an independent model that tested [the stored revocations](outdated-token-log-refuses-all.md).

**Symptom.** Two nodes missed a revocation. With the catalog down, they then reached a node that had confirmed it and restarted. They still accepted the token 45 s later.

**Cause.** Nodes exchanged only entries of the token log. A restart keeps the revoked IDs, but not the entries.

**Fix.** The response to a pull also has the revoked IDs that the node's log lacks. The receiver answers those tokens with `unavailable`, on open streams too, and passes the IDs on.
It discards them when it reads the catalog. It does not store them, since it has confirmed nothing, and pulls them again after a restart.

**Test.** `TestRestartedNodePassesOnASavedRevocation`.

**Cost.** Up to one bit for each log entry in a response. Cluster version 2 ignores the field, so such a node keeps the bug.
