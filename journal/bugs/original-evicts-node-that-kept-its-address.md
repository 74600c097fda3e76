# In a cluster of two, the original evicted a moved node that had kept its address

**Found** by an independent model that tested clusters of two nodes. `457dfda` has it too.

**Symptom.** A new machine took over a node's directory and address. The original, started at another address, returned overwritten values.
At the moved node's next restart the peer accepted the original as a move, and the current directory exited as an outdated copy.

**Cause.** The peer stored a witness only at a change of address.

**Fix.** It stores the first sync of every run that it admits. That witness still counts only against another address.

**Tests.** `TestOriginalIsRefusedAfterTheMovedNodeKeptItsAddress`. `TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync` covers a move after a refused rollback.

**Cost.** One small synced write for each start of the peer. A copy from before a node's last start is refused at a new address, until the peer restarts without `accepted-moves`.

**Limit.** The witness is stored just after the run starts to serve, and only once the two nodes reach each other.

**Later.** [One rule for either node](rolled-back-node-of-two-serves.md) now refuses every witnessed rollback, at any address.
