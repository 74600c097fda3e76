# Modelling the restart rule

## Problem

With a rolled-back disk and its witness down, a 1 s timer admitted the node and an acknowledged write was lost. The rule that
replaces the timer asks every other member what the replica may have forgotten. Its clauses depend on the order of answers, crashes
and commits, and 106,000 simulator seeds had missed the simpler fault. So it was modelled in Spin, and the model then followed the first draft of the code.

## What was wrong in the design

A is the rolled-back node. The log rule for three fixed voters needed no change. Each row is now a mutant.

| Draft | Failure | Found by | Fix |
| --- | --- | --- | --- |
| L* is over the voters of the newest descriptor | A departing leader commits on A's forgotten acknowledgement, and its log is ignored | Reasoning | See the next row |
| L* is over members that vote in their own descriptor | An outgoing leader commits its own demotion after the others have answered, then answers as a non-voter | Spin | A non-voter reports its last committed entry. Reporting its last entry deadlocks, because it cannot campaign |
| Only replicas on the disk start unconfirmed | A disk from before the replica existed creates it again, without its vote | Reasoning | New replicas need proof too |
| A destroyed learner's answer counts | It was promoted, led and was replaced between two answers | Reasoning | Its destruction orders the queries as a restart does, and does not count together with a checkpoint |
| The floor is the maximum of the answers | The leader answers, then completes its own grant and counts A's old one | Reasoning | It drops the grants of A's older runs first |
| A checkpoint exempts all blocked members | Two of them change the membership by themselves | Reasoning | The exempt members are no majority |
| Block, sync, then record the peers' runs | A peer commits on a later acknowledgement and restarts in between | Reasoning | Read the runs before the sync |
| Removing a checkpoint deletes it | A delayed update creates it again | Reasoning | A removal keeps its sync ID |
| Any read of the checkpoint will do | A stale read and the rewrite undo a removal | Reasoning | A linearizable read |
| The boot record precedes acknowledgements | A run recovers before it writes the record, and the previous disk still matches | Spin | It precedes queries too |
| A learner trusts a leader and a majority in its term | One of that majority is rolled back as well, and hides the leader's successor | Reasoning | Only confirmed members count |

Two things were stronger than needed. A replica can be confirmed once its synced log reaches L*, without applying it, and the
model now allows that. And the log rule for three voters holds even if Raft messages of older runs are delivered, so `DELAY` does not drop them.

## Wrong guesses

- The rewrite of the checkpoint seemed unnecessary: without it, 12.1 million states passed. That model had one machine. With a second machine's
  boot record, the original disk removes the checkpoint and talks to the exempt member, which never saw the copy. A passing mutant shows only that the model lacks the fault.
- `ANSWER_BEFORE_APPLY` passed (7.8 million states) until the search began before the learner was added. A learner that trusts any leader passed
  with two terms (8.7 million) and failed with three.
- Three counterexamples were errors of the model: it cleared a restarted peer's run too late, let a replica outlive its applied removal, and forgot a
  leader's commit index when it stepped down before applying. The last appeared only with `REQUERY` during a replacement.
- `LIVENESS` fails with `SHRUNK`, which removes a voter in one step: the voter is destroyed, and the others lose the commit index of its removal.
  The product demotes a voter first, and the rule depends on that.

## State space

The first model did not finish three voters, three terms and one write in 5.8 million states. Together these changes brought that to 136,259;
they were not measured separately:

- A node that is not rolled back restarts as confirmed, except in `REBOOT_NODES`.
- A set of answers that can no longer be completed is dropped, and the answers are merged into maxima. Later sets are an option.
- No step only raises a term.

Bounding the number of campaigns at two made one case larger (2.86 against 2.52 million), because the counter separates equal states.
Fixing each term's leaders and ending the replacement early cut the search for `NO_LEARNER` from 1,164,853 states to 11,601, which lets the mutants run in CI.

| Passing search | States | In |
| --- | --- | --- |
| Three voters, 3 terms, 2 writes | 838,127 | CI |
| The same with later sets of answers | 3,247,707 | `--full` |
| A delayed message, 2 terms, later sets / 3 terms | 792,190 / 3,427,278 | CI / `--full` |
| Two of three disks, one after the other | 1,028,205 | `--full` |
| All three reboot; an election is possible | 135,306 | CI |
| Checkpoint, 1 rollback / 2 rollbacks and later sets | 546,878 / 7,626,592 | CI / `--full` |
| Five voters, no write / 1 write / two disks at once | 35,670 / 1,606,691 / 6,722,982 | CI / `--full` / `--full` |
| Entering / leaving the joint configuration | 503,093 / 572,565 | CI |
| A replacement in which A stays / leaves / joins | 9,607,287 / 8,035,868 / 9,669,621 | `--full` |
| From the joint configuration on, with a write | 14,631,766 | `--full` |
| Three terms: the new node leads and is destroyed / asks a deposed leader | 19,992,722 / 20,501,233 | `--full` |
| Growth from 2 / 3 voters | 1,153,856 / 2,904,588 | `--full` |
| A checkpoint during half of a replacement, 11 cases | 1.4 to 3.6 million | `--full` |
| `restart_floor.pml`, 3 cases | 184,230 to 292,785 | CI |
| `boot_record.pml`, 7 syncs | 253,943 | CI |
| `checkpoint.pml`, 6 syncs, one / two machines | 3,192,946 / 9,899,946 | CI / `--full` |

Two mutants have bounds at which the correct rule does not fit in `check.sh`. Each was searched once with hash compaction, which can miss states.
At those of `CHECKPOINT_WITH_DESTROYED` it passed with 107 million states. At those of `LEARNER_COUNTS_UNCONFIRMED` it was stopped after
115 million without a counterexample, so that fix is not exhaustively checked with two rollbacks.

The cases for CI took 76 s with two jobs on a busy machine. With those of `--full` they take 23 CPU minutes.
