# Only builds of cluster version 3 and later run beside this one

**Problem.** Eleven places in the status, catch-up, drains, decommissions, splits, address checks, the client and the alerts had a second path for a peer of cluster version 1 or 2.
Some weakened a check: a stream without the sender's address skipped its verification, and one path recognized an old peer by the text of its error.
Each redesign had to carry these paths, although a rolling upgrade can go through `b6f5f55`.

| Option | Result |
| --- | --- |
| Raise the build's range to 3-4, and read a stored version 2 as 3 | Rejected. A controller of `b6f5f55` whose active version is still 2 refuses a node whose range lacks 2, which would break that rolling upgrade. It would also activate version 3 without the two steps |
| Keep the range 2-4, and require version 3 of every peer | Chosen. It is one more term in `Range.Restrict` |

An old node sees a minimum of 3 in each handshake, and refuses by its own check too. Version 2 can still be the active one, so the gates on stored formats remain.

**Cost.** Leaving `457dfda` takes a full stop, or two rolling upgrades.

**Test.** `TestUpgradeWithAFullStop` replaces the tests of mixed clusters with those builds.
