# Design review

A language model that wrote none of the code reviewed it at `007ca4e`. No person did. It read the checker's tenant and snapshot rules in full.
For the rest it used tools and read what they found, so this is a review of structure and not an audit of the protocol.

## The checker's exemption for early snapshots

A tenant's snapshot at a timestamp before its creation holds the tenant that had the name then (N3). `e570793` and `da098c2` stopped
comparing such a snapshot with the new tenant. That was right, but they compared it with nothing instead, and four errors passed:

- a refused read of the predecessor while the snapshot held it;
- a refused second snapshot at the held timestamp;
- a snapshot created below the predecessor's observed watermark;
- a refused read at a *cluster* snapshot with the same timestamp, because the search stopped at the exempt snapshot. This one was caught before `e570793`.

The checker now finds the tenant that each snapshot holds, and applies both rules to that one. `TestSnapshotBeforeCreationRules` has a history
for each error, and all four passed the old checker. The stricter one found no violation in the simulator's default seeds or in seeds 300001 to 301000.
An early snapshot is still exempt if no acknowledged deletion shows who had the name.

## Structure

| Check | Found | Done |
| --- | --- | --- |
| Repeated lines and function bodies | Three copies of the constructor of `invalid_argument` errors, three of a cancellable sleep, two of a test's gRPC server | Merged |
| `deadcode -test` | Three functions, all in the public client API | Kept |
| Hand-written files over 400 lines | The checker's rule tests, and the public `.proto` | Split the tests. The `.proto` is one service |
| Layers | No upward import, but the linter had no rule, or a partial one, for the client, server and tool packages | Every library package but the test support has a rule. Seven deliberate violations were all reported |
| Vocabulary | A few metaphors in names, such as `abdicate`, `isSyncDoomed` and `getQuietRate` | Renamed |
| Unit tests | One test of `kv` had failed since the router began to repeat an `overloaded` refusal | It injects `disk_full` instead, with the same assertions |

## Left as it is

- `client` repeats the query and page types of `kv`, so that the public API documents its own types.
- `test/blackbox` repeats parts of `test/harness`, because it is meant to be independent.
- `datadir` and `raftlog` each create directories durably, and differ. Only `raftlog` syncs a directory that a killed process may have left unsynced.
  That covers the data directory's own entry, but not those of its ancestors. Merging them changes the I/O of a start, which this review did not do.
