# The catalog retires a reinstated node

Found by the model that designed [the reinstatement](../decisions/pending-declarations.md), as a limit, and then reproduced in the simulator. On three nodes, the controller alone recorded a loss, committed it to the catalog, and lost its disk. Its own declaration reinstated the named node. The next controller retired that node, which left one voter of three. A write that only those two had would have been lost.

**Cause.** A node's record of a loss can become void, but the catalog's is permanent. The controller stored it after the first report.

**Fix.** It waits until a majority of the catalog's voters have reported the loss. A declaration needs the answers of such a majority, as does a rebuild, so one of them shows the loss, and nothing reinstates the node.
A rank in the catalog was not built: the controller, the address book and the placement all rely on a retirement being permanent.

**Test.** `TestCatalogRetiresNoReinstatedNode`. The model's mutant is `STORE_WITHOUT_MAJORITY`.

**Cost.** The repair of a lost node's replicas starts up to one report interval later.
