# One health state

The dashboard computed its verdict in JavaScript from dead nodes and shards. It stayed "Healthy" with half of the requests refused, with a p99 of 2 s,
and with clocks at -450 and +450 ms, each of which is within the bound of the median. The controller now derives the state.

| Choice | Reason |
| --- | --- |
| 250 ms and 5% | They are the thresholds of the alert rules, so an alert and the page agree. The workload's limits of 10 and 20 ms are performance targets: nine local nodes on a shared machine had a write p99 of 40 ms without a failed operation |
| Samples in a window, not consecutive ones | With a few clients and a latency of seconds, most samples have no response at all |
| At least four samples | On 600 nodes one report covers up to three, so a single slow request on an idle cluster would start a warning |
| No measured values in a warning | Each change of the text is logged |
| `/readyz` and the rolling restart ignore the state | A tenant at its rate limit would stop an upgrade |

## Signing in

A browser hides the body of a 401 behind its dialog, and keeps the credentials after a 403. A form with a cookie would send the token to every port of the host.
A form with `sessionStorage` would need public assets, and would leave the link to `/metrics` without credentials. Basic stays. A refused page load gets a 403
with the cause, and a link that holds a keyed digest of the refused credentials. Only that link, with the same credentials, gets the 401.
