# A returning zone connected to every node at once

Found in [a run on 432 machines](../measurements/fleet-tail.md#what-stands-in-the-way).

**Symptom.** When a cut-off zone returned, its 144 nodes opened 41,000 connections in 2 s. In the next seconds 18,900 requests failed with `overloaded`. The log's backlog arrived at the same time, so this may be only a part of the cause.

**Cause.** A clock check asks 12 nodes. If too few answer, it asks all nodes until most do, and the transport keeps dialing each of them.

**Fix.** Silence alone no longer widens the check of a verified clock that has not moved. Such a clock kept its result anyway while too few nodes answered. It asks its sample for 5 s, and then draws another.
Any answer that differs, a step, and a holdover still go to all nodes. A cut-off node of 90 now asks 11 nodes at once, instead of 89. The fleet's run was not repeated.

**Rejected.** Ending the check after a second of silence, which would discard every slow answer. Limiting the transport's new connections a second, which only spreads the cost.

**Tests.** `TestCutOffZoneAsksFewNodesAtOnce` and `TestDriftIsDetectedBesideASilentSample`.

**Cost.** If a node's whole sample is down, it finds its own drift one check later.
