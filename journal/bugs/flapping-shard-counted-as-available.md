# `unavailable_shards` omitted a shard whose leaders flap

**Symptom.** With two wrong clocks, a shard elected and lost a leader every few seconds. The metric stayed 0, and its alert never fired.

**Cause.** Each loss of a leader began a new exemption of 5 s, meant for a handover.

| Option | Result |
| --- | --- |
| Do not renew a running exemption | The metric drops to 0 with each leader, which resets the alert's minute |
| Count a shard until one leader has lasted 5 s | A rolling restart, with a short handover every few seconds, counts as an outage |
| Add up the gaps until a leader has lasted 5 s, and count the shard once they reach 5 s | Chosen. After several gaps it also counts between them. A single outage ends with the first leader |

**Tests.** `TestShardThatLosesEachLeaderAtOnceIsCountedAsUnavailable` now requires the count in every second, not just once.
`TestUnavailableCountOmitsShortLeadershipTransfersAndEndsWithASingleOutage` covers the other side.
