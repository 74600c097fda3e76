# Callers that retried at once starved their own client

**Found by** an independent model. A program that was short of CPU stayed near 1% success for seven minutes after a stall, while the servers were mostly idle.

**Reproduction.** On two cores, a program started 60,000 calls a second, up to 40,000 at once, and repeated each failure immediately. Busy loops slowed the three nodes for 2 s.
For the remaining 10 s it had 0 to 15,000 successes a second, with a median of about 1,000, beside 400,000 to 970,000 refusals.

**Cause.** A refusal that the router repeated locally took about 3 µs and never blocked, so each such caller ran for its whole time slice. The goroutines that read the responses waited behind thousands of them.

1. No answer was read, so no credit was earned, and each late refusal renewed the suppression.
2. The connection's watchdog runs on a timer, which overtakes the runnable goroutines. It took the unread responses for a silent node and failed all calls.
3. After 500 ms of that, the router sent its requests through other nodes, whose limit of 4,096 relays refused them too.

**Fix.** A shed call now [waits for a turn](../decisions/waiting-after-a-refusal.md), and a call above a rate limit yields. The watchdog yields before it counts a second silent tick, and counts none while the reader handles a frame.

| Build | Nodes slowed for | Result, one run each on a shared machine |
| --- | --- | --- |
| Before | 2 s | No recovery |
| With the waits | 2 s | No failure, and no backlog a second later |
| With the waits | 5 s | Normal after 5 s, with refusals of relays meanwhile |
| With the watchdog's change too | 5 s | Normal after 6 s, without such refusals. The program stayed at two full cores until then |

With one of 16 tenants at a rate limit and its callers retrying at once, the others' 9,400 calls a second were served at 8,200 to 10,400 before, and at 9,400 to 9,600 after. Such callers still take all idle CPU time.

**Test.** `TestCallersThatRetryAtOnceArePaced`. The watchdog's change depends on the Go scheduler's order, and has no deterministic test.

**Cost.** See the decision. A client that is short of CPU notices a silent node later.
