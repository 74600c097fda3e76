# Cluster version

## Problem

At `11d02b0` a node accepted one peer protocol, one membership protocol and one version of each file. Raising any of those numbers
meant stopping all 600 machines. Not raising them was worse: protobuf ignores unknown fields, so two builds that printed the same
numbers could disagree about a log entry, and an unknown mutation kind was applied as a put.

## Who raises the version

| Option | For | Against |
| --- | --- | --- |
| The controller, once every build supports it | No step to forget | The restart of the last node ends the rollback, before the new build has run everywhere for a minute |
| The same after a delay | Some time to roll back | No delay suits every fleet, and the irreversible step happens while nobody watches |
| `driftproof cluster upgrade` (chosen) | Restarts are always reversible | It can be forgotten, so `cluster status` names it once every build is ready |

## Two steps

The first design had one number, spread by the responses to reports. Those take up to 2.5 s, and never reach a node that is cut off from the
catalog. Such a follower can log an entry of version N from a leader that already knows, while its identity file still says N-1. An older
build would then open that directory. So the version is first *required* on every disk, and only then *active*. The cost is that every member must
be up or decommissioned. The command refuses while one is down, because a half-finished upgrade can neither complete nor be undone.

The check of the builds and a node's registration are catalog transactions on the same root record. A rollback that races with the command
therefore either blocks it or is refused.

Peers compare ranges when a stream opens and at each call, not for each frame. That leaves one window: a node that has confirmed step 1 gets
both its old disk and its old build back, and connects to a peer that has not stored step 1 yet. Such a node also has a rolled-back disk.

## Excluding version 1

Its code cannot change, so each refusal uses something that it already checks.

| Path | How version 1 refuses |
| --- | --- |
| Data directory | The identity file, rewritten at each start, has format 2 |
| Peer streams | It quotes 64 characters of the protocol header in its error, so that header's value is now the instruction |
| Announcements | Its version field now carries the lowest usable version |
| Reports and joins | New field numbers. These travel in the client protocol, which must stay compatible. With the old numbers, an old controller would list a new node as live although no peer talks to it, and invite the next restart |

## Mistakes

- Saving the version in a write of its own, and polling for step 2 in a task of its own, changed the simulator's schedule. One scripted scenario
  then no longer reached the state that it tests. A founder now stores the version together with its ID, and step 2 shares the decommission task.
- The test of mixed builds found two keys with one timestamp in 4 of 5 runs. In exactly those runs the load had split the tenant's shard, and
  timestamps are unique only within a shard.
