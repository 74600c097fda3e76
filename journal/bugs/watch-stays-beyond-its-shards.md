# A stream stayed on the side of a partition that lacked its shard

**Found by** a variant of the case of the [minority partition](watch-stays-in-minority-partition.md), on real processes.

**Symptom.** Six nodes were divided into three and three. A Python watch was on the side with the catalog, and its shard on the other. It got none of 90 puts in 45 s, in 2 of 2 runs.

**Cause.** A node ended a stream only if it was itself cut off, which says little about the watch's own shards.

**Fix.** A stream also ends when the last poll of each of its shards has failed for another reason than overload. If one shard does serve, no other side of a partition could serve the whole watch, and the stream continues.
The watch then moved after 5 and 16 puts, and got them all. The check of the node stays, because an initial scan polls only four shards at a time, and would take long to try them all.

**Options that lost,** by reasoning. A change of the clients would not fix HTTP and gRPC. Ending the stream when any shard fails would stop the events of the others.

**Test.** `TestWatchEndsOnAUsableNodeThatReachesNoneOfItsShards`. `TestWatchEndsOnANodeThatIsCutOff` now watches two shards, so that it still requires a stream to outlast the outage of one.

**Cost.** A node cannot tell a partition from an outage, so an outage of all of a watch's shards also ends its stream. The clients reconnect, but a `hold` is not renewed until a stream has started again.
