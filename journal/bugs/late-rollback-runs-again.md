# A late request rolled a tenant back again

Found by an independent model. A rollback timed out on a node that was paused for 2 s, and its repeat succeeded. The node then ran it again, which deleted 100 acknowledged puts. A rollback that the CLI had reported as `condition_failed` also ran later.

**Cause.** Each request got a new ID on arrival, and the catalog stored no refusal.

**Fix.** Rule N5 of [late requests](../decisions/late-requests.md). Over HTTP and gRPC, `in_place` is refused without its first attempt.

**Test.** `TestDestructiveRequestNamesItsFirstAttempt` and `TestRefusedRestoreDoesNotStartLater`.

**Cost.** Scripts that roll back over HTTP or gRPC must send one more header or field.
