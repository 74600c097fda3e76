# A stalled node blocked its own repair

**Found by** an independent model, on real processes.

**Symptom.** None of its 48 replicas was rebuilt 80 s after the repair delay.

**Cause.** Its peers kept sending it snapshots. Those held all four of each sender's slots for up to four minutes, and the learners' copies queued behind them.

**Fix.** The queue takes the receiver with the fewest transfers first, and each receiver may have one beyond the limit. A transfer ends once its learner is removed. A node with a hung disk also [falls silent](reboot-beside-hung-disk.md), and gets no snapshot.

**Cost.** A node can send one snapshot to each peer at once, beside four to one.

**Test.** `TestStalledReceiverBlocksNoOtherCopy`.
