# `init --nodes` created two clusters from one `--join` list

**Found** by an independent model that followed leads from the code.

**Symptom.** Six nodes were partitioned three to three, and `init --nodes 3` succeeded on both sides. A key that one node had acknowledged was missing on three.

**Cause.** With `--nodes`, `init` ignored the `--join` addresses that did not answer.

**Fix.** It also waits for a majority of them. Two calls with one list then reach a common node, and the later one finds it initialized.

**Test.** `TestInitNeedsAMajorityOfTheSeeds`. The first script waits for two clusters, and now times out because both calls do.

**Cost.** A cluster cannot be created while half of the `--join` list is absent.

**Simultaneous calls.** Two calls that reached a common node, but not each other, still both succeeded. That node now names its earlier callers, and the later call must reach them.
See `TestConcurrentInitsThatShareOneNodeCreateAtMostOneCluster`. After a failed `init`, one on another node thus needs the first node to run, or the others to restart.

**Limit.** The list of callers is in memory. It is lost if the common node restarts before it has learned of the first cluster.

**Later.** Reproduced: with the common node unable to fetch the plan, and restarted, both calls succeeded (`TestSecondInitIsRefusedAfterTheCommonNodeHasRestarted`).
A node now stores its callers in its identity file, and answers with the stored list. `init` commits only once every node's answer names it, which costs one sync and one more survey.
A restart no longer clears the list, so if a failed caller is gone for good, the uninitialized directories must be emptied.
