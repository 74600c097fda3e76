# TLS handshakes without a token starved a node

**Found by** the developers, whose test of idle connections it slowed.

**Symptom.** Beside 256 callers that repeated handshakes, a node with one core served less than half of its puts.

**Cause.** Connections were limited in number, but each could cost a key exchange and a signature, about 1.4 ms on a busy machine, and close at once.

**Fix.** After the client's first message, a handshake waits for a turn, of which there are 64 a second for each core. The first authenticated request returns the turn,
so clients that open a connection for each request are not limited. Addresses take turns. Within one, the oldest and the newest waiter alternate:
first-in, first-out alone makes every client behind a shared address time out. An evicted connection leaves the queue.

**Tests.** `TestHandshakeFloodIsLimitedAndAdmitsOtherCallers`, `TestOnlyHandshakesWithoutAnAuthenticatedRequestCount`, and `TestHandshakesWithoutATokenLeaveHalfTheThroughput` with `-heavy`.

**Failed attempt.** 200 a second left a third of the throughput, on a machine with a load average of 130.

**Cost.** The limit [held new connections in the kernel's backlog](handshake-waiters-block-accept.md). Handshakes with a valid token have [their own limit](handshakes-of-one-token.md).

## Evicted handshakes

**Limit.** With 512 descriptors, a full `unauthenticated` class evicts a handshake 250 ms after accepting it, or after 16 ms while it waits for its turn. Beside 768 connections of a flood from the same address,
a node with one core closed 16 to 21 of 30 valid connections. `TestHandshakesCompleteBesideAFloodFromTheirAddress` shows it, and is expected to fail.

Starting the 250 ms again at the turn lowered the failures on two cores from 28, 20 and 25% to 18, 20 and 15%, in alternating runs, and was not kept.
Evicting no waiter was rejected by calculation: the kernel's backlog would drain at the rate of the turns, here in over 3 s, and a Go client waits 2 s. Before its handshake, nothing distinguishes a valid caller from the flood.

These figures precede the [shorter grace period of a waiter](handshake-waiters-block-accept.md).

**Evicting no waiter** was then built. The marked test passed with 0 failures of 30, against 29, but each connection took 4.7 s. `TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` failed
without a token: a node answered 503 until the test's deadline. Each ran once, and the change was not kept.

**No order of service has both.** The flood has 460 callers that handshake, and the node has 64 descriptors for unknown ones. It must close the rest before it can tell which is valid, or leave them in the kernel's backlog.
That is first-in, first-out for all addresses, and drains at the rate of handshakes. Serving it within a peer's 2 s needs 230 handshakes a second on one core, which is above the failed attempt.
A proof of the token in the client's first message would identify only this project's clients.
