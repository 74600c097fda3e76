# A returning zone connects to every node at once

**Open.** Found in [a run on 432 machines](../measurements/fleet-tail.md#what-stands-in-the-way).

**Symptom.** When a cut-off zone returned, its 144 nodes opened 41,000 connections in 2 s. In the next seconds 18,900 requests failed with `overloaded`. The log's backlog arrived at the same time, so this may be only a part of the cause.

**Cause.** A clock check asks 12 nodes. If too few answer, it asks all nodes until most do, and the transport keeps dialing each of them.

**Options, none built.** A verified clock whose sample was only silent could draw new samples, and widen only on a disagreement. That changes when a drifting clock in a partition is stopped, so it needs a model first.
The transport could instead limit its new connections a second, with the peers of its shards first. That leaves the protocol alone, and only spreads the cost.

**Test.** `TestCutOffZoneAsksFewNodesAtOnce`, which is expected to fail.
