# A sole voter served a disk that it knew to be old

**Found** by a model that reviewed the documented limits.

**Symptom.** A cluster of one node started on an older copy of its directory, logged that this was not as the previous process had left it, and returned an overwritten value.

**Cause.** A mismatch with the boot memory only left the replicas unconfirmed, and a sole voter of a small cluster confirms itself. The start also replaced the record.

**Fix.** Before the store opens, a node whose disk lacks the recorded sync and holds a shard's only voter exits. The record stays, so a supervisor's restart is refused too, and the current directory is still accepted.
The error names the record, whose deletion accepts the rollback. A disk from before the cluster grew goes on to be refused by its peers, so the node first waits until it knows the cluster's size.

**Test.** `TestSoleVoterRefusesOlderDisk`, with one and two nodes.

**Cost.** A deliberate rollback of a small cluster takes one more step. After a reboot nothing can show the rollback, as before.
