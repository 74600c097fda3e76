# A leader reads old entries on another task

## Problem

Workers stalled for 100 to 800 ms while Raft read evicted entries for a lagging follower ([the trace](../measurements/read-tails.md)).

## Options

| Option | Verdict |
| --- | --- |
| Keep a shard's entries in memory during a snapshot | Not built. It does not cover a node's return, and needs a bound of its own |
| Read the backlog before the follower's response reaches Raft | Not built. Proposals and acknowledgements also make Raft read |
| Return no entries to Raft, read them on another task, and then resume the appends | Kept. It covers every caller |

Raft treats an empty result as a reason to send less. It has no call that resumes a follower, so the leader steps a response to a heartbeat, which carries no context and confirms no read.
Entries above the applied index are still read in place, because Raft cannot postpone an apply. Only a restart evicts those.

The log keeps newly applied entries during a fetch, for at most 200 ms. Otherwise the follower of a busy shard would always be one fetch behind.

## Result

Before, most runs of six nodes had a p99.9 of hundreds of milliseconds. Afterwards four runs at 12,500 a core on a host with little steal time had 30 to 67 ms. Two with much more had 152 and 795 ms.
The change was not timed alone against its parent. The scripted tests of `consensus` now fail if a member reads an evicted entry on its own task.

## A mistake

The first version sent Raft's empty append and then the fetched one. A follower that keeps rejecting, as under the mutation of the safeguard `R1-log-sequence`, doubled the messages with each round trip, and that simulation never ended.
The empty append is now dropped.
