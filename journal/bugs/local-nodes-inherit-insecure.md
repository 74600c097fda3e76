# `DRIFTPROOF_NODE_INSECURE=true` stopped `local --secure`

**Found** by an independent model that tested the environment of local clusters.

**Cause.** The nodes inherited the variable, which conflicts with their `--cert-dir`.

**Fix.** They no longer inherit it. They listen on loopback, so none needs it.

**Test.** `TestNodesDoNotInheritInsecure`.
