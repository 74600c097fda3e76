# A node in a container

**Problem.** An independent model found that a node saturated at a quota of one CPU reported 50%, and that `--memory` defaulted to 2GiB under any limit.
It also asked what a decommissioned pod does, whether a `preStop` hook is missing, and whether the observer works under PID 1. No container engine was available.

## Limits

Go takes `GOMAXPROCS` from the quota, but rounds it up, and to at least 2. The CPU meter divided by it. Placement therefore never saw such a node as busy,
and the node took the lateness of its own work for starvation. The meter now divides by the exact quota. `GOMAXPROCS` stays as it is, because a second thread shortens pauses.

The default of `--memory` is half of the limit, since the page cache counts toward it and large values are read through that cache. A limit above the machine's memory is none.
The nodes of `driftproof local` share a cgroup, and keep 2GiB.

`automemlimit` reads only the memory limit, and `automaxprocs` reveals a fractional quota only to a rounding callback while it sets `GOMAXPROCS`. One reader on `procfs`, which was
a dependency already, gives both. It is tested on copies of the files of both cgroup versions, and has not run under a real limit.

## PID 1

When PID 1 exits, the kernel kills the rest of its namespace. In a new PID namespace, the peers of a killed node received no notice.

| Option | Result |
| --- | --- |
| `docker run --init`, or `shareProcessNamespace` | The container ends with its main process, so the observer races with that. Each deployment must also remember the setting |
| PID 1 runs the node as a child, and reaps the observer before it exits | Chosen. It costs one idle process |

`TestCrashInAContainerIsReportedToThePeers` fails without it. A kill of the whole cgroup, as for lack of memory under `memory.oom.group`, still costs the lease.

## Kubernetes

- A StatefulSet allows only the restart policy `Always`. Started twice on its directory, a decommissioned node exited with 0 within a second each time, and did not rejoin.
  Its pod therefore restarts until it is scaled away, and meanwhile counts against the disruption budget. An idle, unready process would block the same things, so the manual has the steps instead.
  `whenScaled: Delete` would remove the volume claim, but also all data after a mistaken scale to 0.
- [The pod's endpoint is removed while it terminates](https://kubernetes.io/docs/tutorials/services/pods-and-endpoint-termination-flow), not before. The node's [shutdown delay](graceful-stop.md) covers that, so there is no `preStop` hook.
- The only Service published unready pods, as peers need. Clients had no way to avoid a starting or stopping node, so they now have their own.
