# Progress and late requests in the simulator

**Problem.** The random seeds required progress only after every fault had healed. They lost requests, but delivered none after its sender had stopped waiting, and no limit refused one. Testers had found many bugs of both kinds on real processes.

## Late requests

`TestLateRequestSeeds` delays 2 to 30% of the clients' and the nodes' changes by up to 10 s, which is beyond the retention. A small memory, rate limits and a quota refuse others.
Ten kinds of write each go to keys that nothing overwrites, so the read-back shows the checker a refused write that was applied, or a counter that rose twice.

A request arrives up to three times only if its sender could repeat it unchanged. A first attempt tells the shard that it has no copy, and the nodes' protocol makes none.

## Progress

`TestProgressSeeds` gives one node one of 13 faults, and ends neither it nor the load until every check has ended. The measurements are of 130 fresh seeds.

| Check | Bound | Checks | Slowest |
| --- | --- | --- | --- |
| A write of a random kind commits | 10 s | 5,804 | Under 4 s |
| A transaction on contended keys of three shards commits | 10 s | 5,592 | Under 4 s |
| A key expires while transactions keep locking it | 10 s after its TTL | 1,898 | Under 3 s |
| A watch resolves an acknowledged write | 10 s | 3,906 | Under 3 s |
| A failed node's replicas move | 30 s after the repair delay | 84 | Under 8 s, with that delay |

Two first forms were wrong:

- The repair's check required the catalog to move a voter although its zone had no other node.
- With one pair of nodes cut, transactions starved at two seeds, because each simulated call waited for its own silence while it held locks. A real connection refuses calls at once after its first silence, which `Config.RemembersSilence` now models. The other seeds keep the slower calls.

## Each check can fail

| Change of the product | Result | 40 seeds of `TestSeeds` |
| --- | --- | --- |
| A first attempt below the watermark is accepted | 7 of 8 seeds of late requests fail, mostly by a counter that rose twice | Pass |
| A first attempt is never looked up | 8 of 8 | Pass |
| `overloaded` after an unresolved attempt counts as not applied | 3 of 8 | Pass |
| The expiry of a locked key is dropped | The expiry's bound fails | Not run |
| A watch keeps its first resolved timestamp | The watch's bound fails | Not run |
| No follower relays a request | The transaction's bound fails, with one pair cut | Not run |
| A silent node never counts as dead | The repair's bound fails | Not run |
| A transaction is exempt from the rate limits | `TestEveryKindOfWriteMeetsTheRateLimits` fails | Not run |
| A prepare counts as storing nothing | `TestEveryKindOfWriteMeetsEveryLimit` fails | Not run |

Those two tests run every pair of a kind of write and a limit, instead of drawing one. The older scenarios keep their plain puts. No kind is an import's bulk write, which the history does not record.

The late requests found [one bug](../bugs/repeated-join-displaces-a-returning-node.md).
Of 650 further seeds, two failed by an error of the simulator's own check of T4: after a merge, a late first attempt rightly returns the timestamp that another shard gave its retry. That check now omits such an attempt, and the checker still judges its write. 78 further seeds of progress passed.
