# A stream stayed on a node that was cut off

Two independent models found this on real processes. Python and Node.js watches got none of 118 puts in 60 s, and then `below_watermark`, although two other nodes served.
The node repeated its failed polls without a limit. Each failure also sent a resolved event, which reset the clients' idle timeout.

A node now ends the stream with `unavailable` if a poll fails while the node is cut off, by the check of `/readyz`. That also serves plain HTTP and gRPC, whose consumers have no idle timeout.

Two options lost by reasoning. Without the resolved events, only the clients would leave, and also during the outage of one shard. A limit on a shard's failures would stop the events of all other shards.
The probe's own function is not used, because a call of it tells the node that a load balancer polls it, which delays its stop.

Test: `TestWatchEndsOnANodeThatIsCutOff`.
