# Clients with a revoked token kept all other callers out

**Found by** an independent model that tested tokens and restarts. The [limit on handshakes](handshake-flood.md) caused it, so it was never released.

**Symptom.** 500 Go clients with their own addresses had their token revoked, and three nodes of one core restarted in turn. Of 24 new connections of other callers, 3 succeeded.

**Cause.** A Go client redialed after `unauthenticated` within 100 ms of any call, and an idle one makes calls too. No such handshake returns its turn.
Addresses take turns, so a round took longer than the 2 s for which a client or a peer waits.

**Fix.** A node records each address whose new connection has failed to authenticate. All of these share one turn, for 5 minutes or until a connection of the address succeeds.
That covers released clients. A new client also doubles its delay after each refusal, up to 10 s. A changed token file opens new connections, which have no such delay.

Ranking addresses by their unreturned turns was rejected: a health probe returns none either.

**Tests.** `TestFleetWithARevokedTokenDelaysNoOtherHost` and `TestRefusedCredentialsSlowTheRedials` fail without the fix.
On real nodes with unchanged clients, all 24 connections succeeded, also with 500 idle clients, and with 1,000 on nodes of two cores. Each case ran once.

**Cost.** Beside such a fleet, a valid caller at a refused address waits in the fleet's queue. If a node of another cluster has refused a client, the client needs up to 15 s to use that address again.

**Left.** A restarted node must refuse each address once, at 64 handshakes a second for each core at most. Other callers are delayed until it has.

## Two more triggers

The same model filled the queue with valid tokens.

| Trigger | Before, in its runs | After |
| --- | --- | --- |
| Five nodes reboot beside 1,000 clients, and refuse them until they have read the tokens | Ready after 6 to 56 s | After 1 s, in four runs |
| 500 hosts open a connection for each request, and get `permission_denied` | Of another tenant's 6 connections, 2 failed and 4 took about 5 s | None of 88 failed, and the slowest took 35 ms |

- An address counts as refused from the check of its credentials until its request begins, so every kind of refusal counts.
- Peers, addresses with an authorized connection in the last 5 minutes, and all others now have a round each, and the three alternate. A peer's address never counts as refused.
  `TestAuthenticatedHostWaitsForNoRoundOfAnotherClass` fails without that.
- A waiter whose caller has closed the socket returns its turn before the key exchange. `TestHandshakeOfAClosedConnectionTakesNoTurn` fails without that.

The records are in memory, so a peer's first connection to a restarted node waits among the unknown addresses. Callers at one address still share a turn.
