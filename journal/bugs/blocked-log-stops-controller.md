# A blocked standard error stopped the controller

**Found by** an independent model, on real processes.

**Symptom.** While nothing read the log of the controller's node, each creation or deletion of a tenant ended in `outcome_unknown`, and the status stayed `healthy`.

**Cause.** Every log call waited for its write, without a limit.

**Fix.** A call waits for up to 100 ms. After one timeout, records join a queue of 4 MiB without a wait, and the rest are counted and dropped. A queue alone would lose the last records of each crash.

**Cost.** The log, with its admin actions, can have a gap, which a record with the count marks.

**Tests.** `TestBlockedLogOutputDelaysOneRecordAndCountsTheDropped` and `TestLogRecordIsWrittenBeforeItsCallReturns`.
