# Node identity and discovery

**Problem.** A node that returns without its data under its old ID votes as if it had acknowledged nothing, and
an acknowledged write is lost (S3, S4). A cluster must also start before the catalog exists, and restart when the
catalog cannot be reached at the addresses that it stores. The options below were compared by counterexample, not
by measurement.

## What an ID is bound to

| Option | Counterexample |
| --- | --- |
| The address, or an ID flag | A wiped node runs the same command and gets the same ID and initial replicas |
| A random token in the data directory (chosen) | None for an empty disk. A copy keeps the token: see below |

The bootstrap plan lists tokens. A node takes initial replicas only if its own token is listed.

## Creating and quarantining storage

- Creating `engine/` in place, with a "complete" flag afterwards, makes a restart delete an `engine/` that has no
  flag. An old identity file beside real data looks the same. Chosen: build `*.staging/`, commit the identity, rename.
  Nothing ever deletes `engine/` or `log/` of a committed identity.
- Moving rolled-back data first and changing the identity second leaves, after a crash, an identity without its
  engine, which must be refused. Chosen: commit the new token first, with a flag that makes the next start finish the renames.

The tests clone the file system before every I/O call, with none, half and all of the unsynced data, and recover each clone.

## Copies

Peers detect a rollback by the log sequence number, but only a peer that saw the later state can. With A and C
holding a write, C restored and A down, B and C would form a majority without it. A copy made by any file tool has
another inode number or change time, so the identity records both for one file, and a node that finds others waits for
*all* peers of each shard. False positives (`chown -R`) cost availability only while a peer is down. The first version
recorded the fingerprint whenever it created storage, which missed a copy taken before `init`: that copy adopts
the plan again, with empty replicas. The second trusted storage at once only in the run that made the token.

That version had two faults. Its one file never changed, so a restore that skips unchanged files, as `rsync` does, left it in place and went unnoticed.
And a mere restart before `init` counted as a copy. That was tolerable until a copied sole voter had to stop serving: it cannot know that its shard
has gained voters since, and it answered with old data in 6 of 6 seeds.

| Option | Result |
| --- | --- |
| Document the sole voter as a limit | Shipped for a while, to keep copies of one-node clusters working. It was a wrong answer under default settings |
| Tell "restarted before `init`" from "copied" by a flag | A copy from before `init` looks the same |
| Rewrite the one file at each start | A crash before the identity records it makes the original a copy |
| A marker file with a new name at each start, committed by the identity (92b3979) | Chosen. No crash state of the original counts as a copy, and a restore must create the deleted marker again. It costs three syncs a start |

A fourth review broke that commit three times:

| Fault | Fix |
| --- | --- |
| **A lost write:** a start completed a pending quarantine, and so stored the copy's fingerprint, before it compared fingerprints | It compares first. A test opens a copy of every crash state |
| **A lost write:** a copy had logged the removal of the last other voter, won an election with that voter, and then served alone | A leader checks again before it serves |
| **A lost write:** `rsync` of a running node and back left that run's marker in place | The marker also changes every 10 s and at a stop |

A fifth review found two faults in that last fix. A directory that was restored under a running node got a fresh marker at the stop, and passed as the original;
every change of the identity now compares fingerprints first. And a lack of file descriptors, which idle clients can cause, stopped the node at the next marker; that is now retried.
An `rsync` of `engine/` and `log/` alone stays undetected by the node itself. Directories from before the marker count as copies once, which is safe, and there is no release to migrate.

The price is that a one-node cluster needs `--trust-copied-data` once after a move or a `chown -R`. Its refusals name the flag.

A plain start counter fails for copies too: the restored node announces a lower count than its peers remember, so
they ignore its new address and cannot tell it about the rollback. The count is therefore at least the Unix time in
milliseconds. A wrong clock can only delay an address change.

## Init

| Option | Result |
| --- | --- |
| Each node derives the plan from a static list | A wiped node derives it again |
| Two-phase commit among the founders | Needs a durable prepared state, and a way out of it |
| One node persists the plan, the others pull it (chosen) | One durable write. Two concurrent calls could split the nodes |

For the last case, a node announces that it is initializing before it surveys the others, and commits only after a
survey without such an announcement. Of two concurrent calls at least one sees the other; the higher token gives up.

## Addresses

Periodic gossip costs messages forever, and messages are the scarce resource on small machines. Nodes exchange only at
start and when the transport keeps resolving one peer, with the seeds and three random nodes, backing off to about one round
in 1.5 s. In the test, an idle cluster makes no exchange in a simulated hour.

Accepting any caller's cluster would let a wiped node without seeds be found, but an old cluster that still dials a
reused address would capture a node meant for a new one. A node accepts an unknown caller only if it has no other seed.
