# A deleted tenant's keys delayed other tenants' expiries

Found by an independent model: after a change of leader, 90,000 due keys of a deleted tenant delayed another tenant's key by 17 s. It now expires 0.1 s late.

**Cause.** Those keys stay due until the purge. Each new leader scheduled them, and charged them to the node's rate.

**Fix.** The scan skips fenced tenants, and entries that were scheduled before the fence are dropped before the charge.

**Test.** `TestDeletedTenantDelaysNoExpiryAfterALeaderChange`.

**Cost.** None.
