# The independent check

The product's own checker was written beside the product, so both could share a misreading of a promise.
`test/blackbox` is a second recorder and checker. It is model-written, by a model that wrote none of the product and did
not read `internal/checker`, `internal/history` or `internal/workload`. Its README lists the promises.

## Design

Searching for a linearization was rejected without being built: the store returns a timestamp for every answer, so the
order is known, and a search says nothing about past reads, watermarks or tenants. The checker instead reduces each get,
scan page, history page and successful condition to "this key had this version at this timestamp", and compares that with
all known versions. 420,000 operations take about 5 s.

Unknown outcomes are where such a checker becomes too lenient. Letting any unknown delete excuse any later absence would
hide lost writes, so each excuses one tombstone, and only one observed after it was sent. One tenant is insert-only, and
some keys are never written again, so that no overwrite hides a loss.

Go's HTTP transport silently resends a request that has an `Idempotency-Key` header. A refusal of the second copy would
look like "not applied" for the first, so the recorder spells the header in lower case.

## Runs

Each run had two cores of a busy machine, except the first, which had four. Every run failed, on the findings below.

| Commit | Seed | Nodes | Seconds | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| `1b3dd77` | 1 | 3 | 47 | 117,754 | 2 `safe_point` |
| `1b3dd77` | 2 | 3 | 169 | 419,357 | 14 `safe_point`, 1 `snapshot_hold` |
| `1b3dd77` | 3 | 5 | 153 | 239,389 | 5 `safe_point`, 1 `snapshot_hold` |
| `d11c203` | 1 | 3 | about 30 | 32,088 | 1 `safe_point` |
| `d11c203` | 4 | 3 | about 155 | 177,850 | 5 `safe_point`, 1 `snapshot_hold` |
| `d11c203` | 5 | 4 | 124 | 145,914 | 2 `safe_point`, 1 `snapshot_hold` |
| `4e80a1d` | 1 | 3 | 29 | 48,712 | 2 `safe_point`, 8 `watermark`, 2 `snapshot_release` |
| `4e80a1d` | 6 | 5 | 204 | 231,032 | 9 `safe_point`, 1 `snapshot_hold`, 15 `watermark`, 22 `snapshot_release` |
| `4e80a1d` | 7 | 3 | 178 | 304,128 | 10 `safe_point`, 22 `watermark`, 8 `snapshot_release` |

Splits begin at `d11c203`; follower reads and the `snapshot_release` check at `4e80a1d`. The runs at `d11c203` also
failed `response_encoding` through a wrong guess in the recorder, which sent `consistency=follower` in place of
`allow_follower=true`. At `4e80a1d` every violation was traced to a finding; before that, the first three of each promise.
No run showed a lost write, a timestamp out of order, a wrong value or a write applied twice.

## Findings

1. **A later history page was refused above the safe point**, even under a snapshot. It was read at the cursor, which the
   watermark can pass between pages. This caused the `safe_point` and `snapshot_hold` violations.
2. **A deleted tenant's snapshot could not be released**, by any path or command, and held back the purge until its TTL.
   Found by hand; `snapshot_release` was added for it.
3. **`watermark` describes only the current tenant ID.** After a re-create, a read by name far below it is answered while a
   snapshot holds the predecessor. Found by hand. The checker compares only responses about the same ID.
4. **A follower answered below a watermark that had already been reported**, because it applies later than the leader. The
   data was exact.

## Tried by hand

- The examples of `docs/api.md` (HTTP) and `docs/cli.md`, the size limits, and about 50 malformed or careless requests.
- An old copy, an old copy restored in place, and an empty disk, each restarted with only the replica that had missed the
  last write. Reads were refused until the third node returned, and then showed that write.
- All clocks one hour ahead: a 10-minute snapshot stayed readable. After the clocks returned, writes continued an hour ahead.
- With 2 s of retention and the leader 600 ms behind its peers, versions and idempotency keys lasted at least 2.4 s.
- `local` twice on one directory or port, with fewer nodes, and with new ports: clear refusals, and a working cluster.

A delete that reuses a put's `Idempotency-Key` returns 200 with the put's timestamp and deletes nothing. That follows the
documented scope, but is easy to do by mistake. Just after `cluster split`, `cluster status` counted one shard as
unavailable although `cluster check` passed.
