# Restarting on a disk that may be old

## Problem

11d02b0 guessed from inode numbers whether a directory was a copy, and otherwise admitted a node after 1 s. A volume snapshot with its
witness down lost an acknowledged write, while `chown -R` counted as a copy. The simulator rolled a disk back only when every other node
had witnessed a later state, so no seed could find that.

## Who judges

| Option | Verdict |
| --- | --- |
| Candidates and leaders judge each member (11d02b0) | Needed lists of confirming nodes in heartbeats, withheld votes and a log entry. Six predicates |
| An election needs a majority of confirmed voters, or all voters | Changes Raft's counting, and a deposed leader still counts the member |
| **The restarted member judges itself, from all other members' answers** | Chosen. Raft's quorums are untouched, and `election.mayVote` is the one predicate |

Wrong first guesses, found by reasoning or by [the model](restart-model.md):

- A majority of answers suffices. Not with four or five members: a leader that has not answered still counts a forgotten acknowledgement.
- Any answers after the restart suffice. A leader can commit between two answers and lose the unsynced entry. Queries must follow every member's last start.
- The longest log among the newest descriptor's voters is the bound. An incoming voter that has not applied its promotion cannot campaign, which deadlocks. Leaving out those that do not vote by their own descriptor loses the entry by which an outgoing leader demoted itself. They report their last committed entry.
- A learner can trust a leader with a lease. That made durability depend on clock rates.
- The bound is fixed. If it was an unsynced entry that its holder then lost, nobody can be elected. Later rounds may lower it.

The simulator then found two waits that named no node (reshape seeds 35 and 6): a bounded member whose bound came from a node that was
wiped afterwards, and that node's old answer keeping the set complete.

## Proofs that avoid the wait

"Every restart is unconfirmed" alone makes a process restart wait whenever one peer is down.

**Boot memory.** One `pwrite` to a file in `/dev/shm` for each sync. Confirmation is kept by key span: by shard it needed rules for
splits, replayed splits, skipped splits and snapshots, and by node it could not cover shards that the old disk has never heard of. The spans
are valid only together with the record, so they are not on disk at all.

**A silent third node.**

| Option | Verdict |
| --- | --- |
| An entry in each shard that excludes it | Readmission needs both other voters, so the shard would not survive "C down, B dies, C returns" |
| The catalog excludes it, and the other voters enforce that | Needs a step for each shard to show that the remaining voter has caught up |
| **The catalog witnesses the node's own sync in the silent peer's place** | Chosen. Only that node enforces anything, and there is one record for each node |

The price: two nodes that were apart for over 2 s need the catalog before they work together again. No sound proof avoids that, since
someone outside the pair must learn of it. Two scenarios that cut such a pair off from the catalog now connect it a second earlier.

**Going back to an original after its copy ran on another machine** matches that machine's boot memory. Members therefore answer a
query only after they have stored the asker's run, and a promotion records the members' runs for the voter that joins.

## Left as limits

A sole voter has no witness. It trusts its disk only in a cluster that is known to have fewer than three nodes.

## The independent review

| Finding | Fix |
| --- | --- |
| A rollback of only `engine/`, with a reboot and a checkpoint, revived a removed replica and lost a write | The check moved from boot memory into the log, as a sum of the tombstones |
| A peer with a hung disk never answers, and was not named | It is named |
| A second run of a node ended the first run's epoch, although a copy can run beside its original (reasoned) | The old epoch binds until its leases expire |
| A one-node cluster that moved and then grew leaves an original that matches its boot memory (reasoned) | Documented. Refusing it would stop every one-node cluster that restarts with `--join` before the others run |
