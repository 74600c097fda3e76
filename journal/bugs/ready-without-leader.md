# `/readyz` succeeded after 10 s on a node that had met no leader

Found by two independent models, which tested the operator's procedures and restarts.

**Symptom.** A restarted node that reached no peer, or after a reboot only one of two, became ready. The next restart then blocked writes.

**Cause.** A replica that had met no leader was ignored after 10 s, so that a shard without a majority would not keep its nodes unready. A node cannot tell that case from its own isolation.

**Fix.** The exception is gone: every voter needs its leader's confirmation. A shard that loses its leader later does not end the readiness, because a load balancer would otherwise drop all nodes of an unavailable shard.

**Tests.** `TestRebootedNodeIsNotReadyWhileItMissesAPeer`.

**Cost.** A node that restarts while one of its shards has no leader stays unready until that shard serves or is rebuilt. It still answers requests.
