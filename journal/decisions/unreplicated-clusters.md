# One node holds all shards until there are three

## Problem

With two nodes, each shard had one voter, on either node. Six bugs in a row came from that, and four were still open, each with a failing test:

| Bug | Cause |
| --- | --- |
| The original of a moved node served alone | Its disk and flags equal those of a node that was only stopped |
| A copy from the last second before a crash contradicted the other node | The witness between the two lagged by up to a second |
| The newest directory was refused after an older copy had run | The older copy replaced the boot memory, although it never served |
| A rebooted node waited for an unused `--join` address | Any silent address might know of a third node |

The first two gave wrong answers. A pair also fails whenever either node does, so it offered capacity and nothing else.

## Options

| Option | Result |
| --- | --- |
| Two voters for each shard | No rollback loses a write, but either node's outage stops the cluster, and so does each rolling restart. Rejected |
| One node never grows; growth is a backup and a restore | Deletes the most. It breaks a documented procedure, and existing pairs could not upgrade. Rejected |
| The second node gets no ID until a third waits too | An existing pair needs a member without replicas anyway, so this adds a state. Rejected |
| The second node is a member without replicas | Chosen |

## Design

**Placement.** The planner already drains *reserved* nodes in large clusters. The second node is reserved, which is both the rule and the migration of an existing pair, in 12 lines.
If the first node is decommissioned, the reservation ends and all shards move to the second. `init` refuses two nodes.

**Deleted.** The file `accepted-moves`, the witness in each announcement, the exchange every second, the check before the store opens, and one of two verdicts on the cluster's size.
A rollback of the first node is now a restore of the whole cluster. One comparison remains. Moving a replica exchanges frames, which leave an ordinary witness,
and a copy from before the migration would bring back sole voters that now live elsewhere. Such a copy exits.

**Cached routes.** A second node without replicas was expected to have no state that a restore contradicts. The first test on real processes failed with `shard 6 has no leader`:
its router had cached an undone split, passed that on, and routers keep the highest generation. A router now takes a sole voter's own redirect whatever its generation, which also covers running clients.

**Moves.** The first plan was a command that retires the source and prints a ticket for the copy. Binding the directory to the new address needs no ticket:
the source and every later copy refuse all other addresses, and an address change in place is the same command. `--source-is-gone` covers a restore from a snapshot.
It does not override a binding, because a flag that stays in a unit file would otherwise revive the source.
The address is in the identity file, because a refused start has already rewritten the address book.

**A silent `--join` address.** The answer of the other member now stands for all addresses. For that it must know of any growth, so a third node joins only while the second is live.
Before, only sole voters had to be live, which would have left an empty second node ignorant.

**The boot memory.** A record that confirms no span is of a run that served nothing, so it refuses no directory. [That was rejected once](../bugs/older-copy-replaces-boot-memory.md),
because a copy without a sole voter would replace the record unchecked. Every copy of the catalog's node has one.

## Costs and limits

- A pair has the capacity of one node. Until an existing pair has migrated, a rollback of one of its disks with a reboot is detected only as far as frames have witnessed it.
- The second node saves the third one's address within about 2 s of the join. If it fails in that time, stays down during the growth, and later is the only node that
  a rebooted copy from before the growth reaches, that copy serves. The earlier rule had this gap whenever `--join` named only the first two nodes, and for a second node that was down at the join.
  This was [fixed later](../bugs/second-node-misses-growth.md).
- A copy that keeps its address, or on which the operator runs `node move` or `--source-is-gone` while the source exists, is not detected.
- A build of cluster version 3 ignored the binding, until [the identity's format prevented that](../bugs/released-build-starts-moved-node.md).

## Tests

`TestInitRefusesTwoNodes`, `TestShardsOfTwoNodesGatherOnOneUntilAThirdJoins`, `TestShardsOfAnExistingPairMoveToOneNode` with the released binary, `TestOriginalOfAMovedNodeDoesNotServeAlone`,
`TestRollbackOfTheFirstOfTwoNodesIsAConsistentRestore`, `TestNodeOfTwoOpensItsNewestDirectoryAfterAnOlderCopyHasRun` and `TestRebootedNodeOfTwoServesWithAFormerAddressAmongItsSeeds`.
