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
| Files over 400 lines, other than generated ones | The checker's rule tests, and the public `.proto` | Split the tests. The `.proto` is one service |
| Layers | No upward import, but the linter had no rule, or a partial one, for the client, server and tool packages | Every library package but the test support has a rule. Seven deliberate violations were all reported |
| Vocabulary | A few metaphors in names, such as `abdicate`, `isSyncDoomed` and `getQuietRate` | Renamed |
| Unit tests | One test of `kv` had failed since the router began to repeat an `overloaded` refusal | It injects `disk_full` instead, with the same assertions |

## Left as it is

- `client` repeats the query and page types of `kv`, so that the public API documents its own types.
- `test/blackbox` repeats parts of `test/harness`, because it is meant to be independent.
- `datadir` and `raftlog` each create directories durably, and differ. Only `raftlog` syncs a directory that a killed process may have left unsynced.
  That covers the data directory's own entry, but not those of its ancestors. Merging them changes the I/O of a start, which this review did not do.

## Second review: `efaefcf` to `ad66396`

Another language model that wrote none of the code read `framing`, `transport`, `batchconn` and the socket faults in full. It read the
other changes as diffs, without their tests, `sim` or the models. It ran the duplicate search and `deadcode` on the whole tree.

| Check | Found | Done |
| --- | --- | --- |
| Framed TCP against the gRPC streams: buffer ownership, partial writes, goroutines, authentication, size limits, "not sent" | No difference that matters, by reading | |
| Shutdown | gRPC's `Stop` waits for every handshake, by default for two minutes. With one silent connection, a node was still running 25 s after SIGTERM | A handshake has 5 s, as on the dialing side. The node then exited after 4.7 s |
| Layers | `framing` was allowed to the whole I/O layer, so deterministic packages could import sockets. The client links it, but the rule against server code omitted it | A rule of its own for `transport` and `faults`. Two deliberate violations were reported |
| One job a file | `transport/options.go` and `sender.go`, the batch encoding, the pause detector, the benchmark's client interface | Split or moved |
| Logic twice | The test for a tenant that is not dominant; two names for the peer protocol's version. The search itself found no new copy | Merged |
| `deadcode -test`, leftovers of the gRPC streams | No function or option; one comment | Corrected |
| Vocabulary | `trustsSilence`, `isSpared`, `loneCallCount`, `WriteBytes` and a few bare verbs | Renamed |
| Docs | The package table, and the report interval beyond 250 nodes | Corrected |

Left as it is:

- `framing` uses gRPC's credentials, metadata and status types. That is what lets both protocols share one authentication.
- `bench`, `chaos` and `workload` each compute quantiles: of sorted durations, of unsorted numbers and of histogram buckets. Each takes a few lines.
- `bench` has three implementations of one interface, which look alike because they call three different APIs.
- `mvcc`'s `visitValues` takes a nil page to mean "no bound", and tests that four times. Its two callers otherwise share the loop.

## Third review: `9f1cd90` to `c60dfdf`

A third language model that wrote none of the code read the changes as diffs, without most tests and the performance figures.
It read the catalog's transactions, the safe point and the authenticator in full. The first two rows rest on reading, not on new tests.

| Check | Found | Done |
| --- | --- | --- |
| Safe point (G1, G2) | No way to advance early or past a snapshot. Running time never rises faster than the monotonic clock. The snapshot cache is valid for one root version, which is also the commit's condition. A relayed confirmation still counts from when the node asked | |
| Revocation | From 100 nodes on it takes one report interval, up to 2.5 s, and 7 s if reports are delayed and then lost: 1 s for the sample, 3 s for the response and 3 s without polling. The manual said about a second | Corrected the manual, not the behaviour |
| Layers, switches | No upward import by the linter's rules, and no dead switch | |
| One job a file | Three tables in the safeguards' file; fixture and scenarios in `copied_disk_test.go`; a test file of `lease` without a source file | Split or merged |
| Logic twice | Two searches for an unapplied split, two checks of demand before a redial, one safeguard edit and three scenario steps. The duplicate search found no copy in product code | Merged |
| Clarity | Timestamp 0 meant a wait for a split-off shard. Two conditions hid a side effect | A named field, and separate statements |
| Vocabulary | `maxScore`, `windowCallCount`, and `adjustThrottle`, which had gained a second job | Renamed |
| Docs | Placement from 100 nodes on, the reserve in `--memory`, one metric's help text and a few comments | Corrected |

Left as it is:

- `registry.destroyed` repeats `slot.minReplica != 0`. A slot belongs to one worker and other workers ask, so merging them would put a lock around every use of the slot's field.
- Three one-line saturating counters in `batchconn`, `store` and `pacing` differ in type and bounds.
- `balancer.mayAddPeers` is a field that serves as a parameter of `considerMove`.
