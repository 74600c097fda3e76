# A copy from before a cluster's growth served alone at a new address

**Found by** an independent model that tested the refusal of copies, in 2 of 8 runs. The copy answered with an overwritten value, and acknowledged writes that the cluster never received.

**Cause.** That refusal discards the address book of a peer that lists this node at another address. The check of the cluster's size still counted the answer, saw no new node, and let the sole voter trust its disk.

**Fix.** An answer of this cluster counts only if it was admitted.

**Test.** `TestCopyThatItsPeerDoesNotAdmitConfirmsNoSmallCluster` fails without the fix.

**Cost.** A sole voter that moves serves only once its peer has accepted the new address.
