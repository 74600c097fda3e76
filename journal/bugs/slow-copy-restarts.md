# Copies of large values restarted without end on a slow link

Found by an independent model that tested the operator's tools. With values of 4 MiB and a link of 2 MiB/s, a decommission moved no shard.

**Cause.** A part holds at least one whole value, and up to 16 transfers share the link. The receiver aborted a transfer 10 s after its last part, and the sender
a part after 30 s. Each retry met the same link and the same timeouts. A node's request to join had a fixed 5 s in the same way.

**Fix.** Both timeouts of a transfer are at least twice the node's slowest part, up to 4 minutes. A part that timed out counts, and so does one that arrives for an expired transfer.
They return to their minimum once the transfers have ended. The timeout of a join doubles after an unknown outcome, up to a minute.

**Rejected, by reasoning.** With a long fixed timeout, every abandoned transfer would keep its slot and its disk space, and delay the node's readiness.

**Tests.** `TestReplicaIsCopiedOverASlowLink`, `TestTransferTimeoutStaysExtendedWhilePartsArrive` and `TestNodeJoinsThroughASlowController`.

**Result.** The decommission of 64 MiB took 48 s at 2 MiB/s, and 163 s at 512 KiB/s.

**Cost.** The first transfers on a slow link still fail once for each doubling. After a slow part, a stalled receiver holds one of the sender's four slots for longer.
