# A round of the backup may write partial manifests

**Problem.** A round had one manifest, written after every shard had reached its timestamp. That manifest grew with the backlog, a catch-up recorded nothing until its end, and one unavailable shard stopped all tenants. Options marked "reasoned" were not built.

| Option | Verdict |
| --- | --- |
| Rounds of a bounded interval of timestamps (reasoned) | No change of format. But no interval bounds the bytes: a burst can write 64 MiB in a second. A clone would compute the same timestamps, which defeats P5. It does nothing for an unavailable shard |
| End each round at a timeout, and start the next with a fresh timestamp (reasoned) | With a store that is always slower than the timeout, the positions are never level, so no full backup could complete |
| Keep the round's timestamp, and write what it has reached so far (chosen) | A manifest had a position for each span already. The new field `round_until` marks it as partial, and names its round for P5 |

A round writes a partial manifest after 2 MiB of section records, for which its uploads wait, or after 1 to 10 s with an upload. It ends without a shard only if the shard cannot be read when the next round is due.
A shard whose voters are mostly down is skipped without a poll, because each failed poll takes 5 s of its node's sequence.

A generation begins and completes only in a manifest that is not partial. Otherwise its full backup could hold versions above its window, and pruning could take an object of a running round for one of the previous generation.

## The hold

`max_lag` counted from the last complete round. Counting each version's age instead (reasoned) still loses a burst that takes longer to upload than the outage has left. It now counts from the last progress of the lowest position.
That needs only two manifests, and no judgement of which shard has failed. When it expires, the hold moves to the next position, so the other tenants keep theirs.

**A wrong guess:** that this suffices for an outage of 29 s with a `max_lag` of 30 s. The simulation got a gap: the last progress precedes the outage by up to a flush interval, and a retry waits up to 3 s. The hold now lasts that interval and 5 s longer, and an outage of 29.9 s passes.

## What remains

- A store that is always slower than the writes keeps the hold until a disk is low. The status shows the lag.
- When a shard returns without its history, all tenants have a gap from then until the next full backup is complete. The first round after a gap or a start needs every shard.
- The status shows only the window of all keys.
