# The upgrade test raced with a refused node's exit

**Found by** CI, once, under the race detector. The product was right.

**Cause.** `TestRollingUpgrade` starts the earlier build on a disk from before the upgrade, and later requires a clean exit on SIGTERM. On a slow machine an earlier restart takes over 2 s,
so the catalog has a checkpoint that exposes the old disk. The node then quarantines it, is refused as a new member, and exits with 1. The test accepted that exit before its SIGTERM, but not during it.

**Fix.** The test accepts status 1 at that one place, and only with the refusal's message. With 4 s added to the restarts, both builds took that path, and the rest of the test passed.
