# The refusals of a long hold and of a long cursor named no cause

**Found by** an independent model that tested the Python and Node.js clients.

| | A watch's `hold` | An HTTP scan's cursor |
| --- | --- | --- |
| Symptom | With a tenant's token, 6 days were refused with an error about a snapshot's `ttl`. The manual gave no upper limit | With 20 shard bounds of 4 KiB, a scan got a bare 431, which the clients reported as `invalid_argument` |
| Cause | The snapshot lasts a quarter longer than the hold, and such a token's snapshots last at most 7 days | The cursor and the page token exceed the 128 KiB of a URL, and `net/http` responds without a handler |
| Fix | The error and the manual name the limit of `134h24m` | The connection replaces that response by a `too_large` error with the remedies, and keeps the status |
| Options that lost | A longer `ttl` for holds would let any snapshot of a leaked token last longer, since the caller sets that flag | A larger limit would cost memory before authentication. Refusing to issue the cursor would break a scan that a watch continues |
| Test | `TestRefusedHoldNamesTheLimitOfATenantToken` | `TestOversizedCursorErrorNamesTheLimitAndTheRemedy` |
| Cost | None | An atomic exchange for each write to an HTTP connection |

**Left.** A proxy with the same limit refuses the URL first, with its own response. An HTTP scan has no form with a body.
