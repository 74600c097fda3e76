# Modelling the lease protocol

## The problem

The implementation departs from the first design in three ways that no model had covered: a release is asked for instead of
retransmitted, ended epochs leave one floor per node, and a membership entry carries only the high-water mark while the leader keeps
serving. A wrong answer here needs a partition, a restart and a membership change in one exact order, which random tests rarely reach.

## Verdicts

- **Membership without a pause is safe** within the bounds below. It depends on four things, each with a mutant: the high-water mark in
  the entry, support from the applied configuration, both halves of a joint one, and the logged floor of a leader that continues the change.
  It also assumes that a Raft candidate is at most one configuration behind its log.
- **One floor per node is safe.** Other peers' epochs can only raise it. That is an argument, and the model relies on it.
- **Asking for a release is safe, but was not live.** It is safe only because a frame from a new boot ends the epoch before its answer,
  which has floor 0, is read. But nobody asked when the former leader could not campaign, so followers that missed the release stayed
  bound for good. That leader now repeats its release, and a follower also asks when it redirects a request. If the former leader's
  replica is destroyed as well, the shard has no leader until a request reaches a follower.
- **Adjacent merges could seal a shard for good.** With B locked for C and A locked for B, B refused A by raising its generation, which
  also cleared its own lock. B now waits.

Reading the code found both bugs, not Spin. The mutants `NO_REPEATED_RELEASE` and `ABORT_WHILE_LOCKED` reproduce them. The same review
found a pre-candidate that could accept a binding and then win, which `CAMPAIGN_WHILE_BOUND` shows to break both properties.

## Completed searches

All are exhaustive, without hash compaction, and found no violation. All 30 mutants have a counterexample.

| Model | Bounds | States | In CI |
| --- | --- | --- | --- |
| Ceiling | 3 voters, 4 terms | 10,805 | Yes |
| Ceiling | Leader replaced, 2 terms | 94,197 | Yes |
| Ceiling | Follower replaced, 2 terms | 454,763 | Yes |
| Ceiling | Leader replaced, 3 terms | 11,135,719 | No |
| Ceiling | Follower replaced, 3 terms | 32,433,879 | No |
| Lease | 3 voters, 4 terms | 947 | Yes |
| Lease | Leader replaced, 3 terms | 326,461 | Yes |
| Lease | Follower replaced, 3 terms | 678,929 | Yes |
| Release | 4 lost messages | 253 | Yes |
| Merge | 3 shards, 2 nodes, 2 requests | 403,419 | Yes |
| Merge | The same, 3 requests | 9,061,581 | No |

## Making it fit

Message channels were never tried. A sent message is a flag that stays set, which covers loss, delay and duplication at once, and a
timestamp is one bit. That was enough for three voters, but not for four nodes. For the ceiling, with a follower replaced and two terms:

| Step | Result |
| --- | --- |
| First version | Not finished in 30 s |
| No grant or binding once T is used | Not finished in 100 s |
| One candidate in the last term, and no separate states for a crashed leader's release | 14,183,535 states, 54 s |
| No grant that the leader cannot count, its own sync merged into the use of T, and a stop once the last candidate cannot win below T | 454,763 states, 1.2 s |

Each reduction omits only steps that raise a floor or prevent a vote. That is reasoning and not proof, so the mutants run on the reduced
model: a reduction that hid one of their counterexamples would fail the check.
