# An idle shard without a split key was rescanned every second

**Found by** an independent model.

**Cause.** A leader searched for a split key whenever its shard exceeded `--split-size` and it had none. A shard with one key or one key group never yields one, and each search reads all versions twice.

| Option | Result |
| --- | --- |
| Search again after any request | One read a second brings the cost back |
| Back off in time | It delays the split of a shard that fills quickly, and an idle one is still read |
| Search again after the shard has grown by an eighth from its lowest size since | Chosen. The searches form a geometric series, so their cost is proportional to the writes |

**Measured** with a million versions in one key group, on three idle nodes, one run each: 0.39 cores on `b6f5f55` against 0.08 without data, and 0.08 against 0.07 with the fix.

**Cost.** Keys that are added beside such a group stay in its shard until they reach an eighth of its size, unless their load splits them off.

**Test.** `TestShardWithoutASplitKeyIsSearchedAgainOnlyAfterItHasGrown`.
