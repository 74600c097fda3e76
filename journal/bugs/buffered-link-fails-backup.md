# A backup failed on a slow link with a buffer

**Found by** an independent model that tested the bulk commands. `1173dc8` has the bug too.

**Symptom.** A backup of 40 empty tenants and 20 of 2 MB from three nodes failed after 30 s with "no response for 100ms". Its connections shared a FIFO downlink of 200 KiB/s with a delay of up to 1.8 s, in a proxy.

**Cause.** One node's bytes delayed another's beyond the silence limit that the client had learned on the idle link, which failed that connection's calls.
Their pages still arrived. Only a complete frame ended the failure, and only the ping behind all those pages could raise the limit, so each gap failed the repeats too.
The test showed a second cause: a node reads no request while 16 MiB of responses are unsent, and closed that stream as idle after two minutes.

**Fix.** Bytes that follow such a silence on the same stream end the failure, and the unanswered ping's age counts as the round trip. A node does not close a stream whose backlog of responses advances.
The backup of 38 MiB now takes 335 and 340 s, and 303 s if each node in turn is paused for 45 s. All three restored correctly.

**Tests.** `TestPagesCompleteAfterAGapFailsTheirFirstAttempts` and `TestBytesEndAFailureOnlyOnTheStreamThatWasSilent`.

**Cost.** The first silence fails the calls as early as before, so their pages are transferred again: the first record arrived after 105 and 115 s.
After that, the connection has the longer limit of a slow round trip, up to 4.2 s, before the ping's response instead of after it.

**Longer gaps.** A silence of 2 s closed a stream that has not measured a slow round trip, and one of 5.8 s closed any.
With delays of 3 and 3.7 s and the client's half of the fix, the backup advanced by only 3 MiB in two minutes, and a snapshot's renewal failed.
Ignoring a silence while another connection downloads was rejected by reasoning: it would delay the failover from a dead node.

A connection whose silence has failed a transfer now keeps its stream for half of that transfer's idle timeout, and a late ping counts as a round trip of up to that length.
The calls still fail at once and go to another node, so a failover is as fast as before. `TestPagesCompleteWithGapsOfSeveralSeconds`, with gaps of 10 s, passes. It was not repeated with a real proxy.
Doubling the limit after each silence was rejected on paper: nodes use the same client, and would redial late after a long partition.
