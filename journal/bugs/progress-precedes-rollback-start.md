# A rollback printed a line before its start, and then overwrote a client's write

Found by an independent model. The manual says that a rollback has started once the command has printed a line. While one shard had no majority, the first line was `0 records (0.0 MiB) in 5.0 s`.

**Cause.** The periodic reports began with the command.

**Fix.** They begin after a job's first line or record. Naming one line in the manual instead would have broken the scripts that follow it.

**Test.** `TestNoReportPrecedesTheFirstLineOrRecord`.

**Cost.** A transfer is silent until it has something to count.
