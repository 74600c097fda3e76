# Style review of the changes since 11d02b0

An independent reviewer read the new non-test files, all of `store` and `node`, most of `shard`, `auth` and `backup`, and a sample of the tests. Of the other changed
files it read the new comments and test names. Scripts counted fields, methods and lines, and searched for duplicates and unreachable functions.

No file exceeded 500 lines, and no function was unreachable. The review found no wrong answer. Each restructuring left the trace hashes of simulator seeds 1 to 24
unchanged. The simulator does not run `auth`, `backup`, `cmd` or the real process, so their own tests checked those changes.

## Changed

| Finding | Change |
| --- | --- |
| `store.Store` had 37 fields and 77 methods | Truncation, sweeps, reads, rate limits, heartbeats and ticks own their state. 32 fields and 67 methods remain |
| `node.Run` had 78 lines, and `core.Config` repeated seven options of the engine | `listeners`, `environment`, and one `mvcc.Options` |
| `core` listed its operations twice | `findHandler` |
| `auth.Authenticator` also replicated the log and wrote to disk | `replicator`, `savedRevocation` |
| Copies of: marshaling, a request's timeout, a response's ID, a renewal loop, opening a command's input | One function each |
| Metaphors and everyday words: `Wake`, `symptom`, `prepaid`, `cadence`, `support`, "for good", "in vain" | Technical terms |
| Over 100 statements of the form `if count++; ...`, and about 170 lines above 150 columns | Separate statements, wrapped lines |
| `requireReadable` checked only the first page of a scan, so two safeguards failed later, with another message | It checks every page |

## Left

- `shard.Replica` has 14 fields and 112 methods, and `controller.cluster` 27 and 59. Other work was changing both. The evaluation of writes could move to `leadership`.
- The store's `worker` has 28 fields and 53 methods, many of which implement `shard.Host`. `sim.Cluster` has 13 and 45, and is the scripts' API.
- `mvcc/blob_file.go` recognizes Pebble's blob file rewrite by a name in the stack trace. An upgrade of Pebble must check that name.
- `raftlog` and `node/datadir` each sync and create directories. Sharing that needs a new package below both.
- The health state is a string in the protocol and in the client. The owner of a connection in `connlimit` has the type `any`.
- *Witness*, *holdover*, *quarantine*, *survey*, *victim*, *verdict* and a thread's *wake-up* stay as established or documented terms. The benchmarks keep `rig`.
- Some lines still exceed 150 columns, and no linter limits them.
