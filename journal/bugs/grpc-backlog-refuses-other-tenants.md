# One tenant's slow gRPC connections got another's small calls refused

**Found by** an independent model that tested the [bound on unsent responses](unsent-grpc-responses.md), which caused it.

**Symptom.** At `--memory 256MiB`, beside 100 connections of 64 KiB/s, 600 of 40,536 calls on another tenant's fast connections got `overloaded`.

**Cause.** Many slow connections leave nothing free, so every connection's limit fell to 64 KiB. About 16 responses that complete together exceed that.

**Fix.** The share also counts by owner, as the connection limits do: a tenant, a token without one, or an address on an unsecured node.
The owners with unsent responses are guaranteed equal parts of a quarter of the share. Equal parts for connections were rejected, because one owner can open hundreds.
Beside 20, 100 and 400 slow connections, none of over 46,000 calls was refused, in one run each. The peak with 400 was 145 MiB.

**Test.** `TestSlowConnectionsOfOneTenantLeaveBacklogToAnother` fails without the fix.

**Cost.** The nth owner can exceed a full share by 1/(4n) of it. A connection's first unsent response takes the connection limiter's mutex, which was not timed.

**Open.** A fast connection of the same owner is still refused: 406 of 45,526 calls beside 100 slow ones. `TestSlowConnectionsLeaveBacklogToAFastOneOfTheirOwner` shows it.
Exempting a backlog for its first moments was rejected, because a slow connection also queues its responses in one burst.
