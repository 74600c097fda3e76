# A gRPC connection that read steadily was closed as stalled

**Found by** an independent model that tested the [bound on unsent responses](unsent-grpc-responses.md), which caused it.

**Symptom.** One connection started 600 gets of 60 KiB and read 200 KiB/s. It was reset after a minute, and 599 failed.

**Cause.** Only a complete response counted as progress. gRPC sends 16 KiB of each stream in turn, so none completed for over a minute.

**Fix.** Every 64 KiB that the socket accepts also counts as progress. Counting any byte would let pings keep a stalled connection open.

**Test.** `TestConnectionWithABacklogStaysOpenWhileItReads` fails without the fix.

**Cost.** A connection that leaves some responses unread stays open while it takes 64 KiB of other data a minute. Those responses still count toward the share.
