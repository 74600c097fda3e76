# A late request undid a later retention, limit or backup

Found by an independent model. A delayed HTTP request lowered a retention of 720 hours and deleted its history, stopped a backup to another URL, and restored a removed limit.

**Cause.** These requests had no condition, and the node drew a new ID for each.

**Fix.** Rule N5 of [late requests](../decisions/late-requests.md). The two that destroy data are refused without their first attempt. A limit is protected if its request names one, as those of the Go client and the CLI do.

**Test.** `TestLateChangeUndoesNoLaterOne` and `TestDestructiveRequestNamesItsFirstAttempt`.

**Cost.** Scripts that lower a retention or stop the backup over HTTP or gRPC must send one more header or field.
