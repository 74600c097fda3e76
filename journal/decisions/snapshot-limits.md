# Limits and lifetime of snapshots

## Problem

The cluster had one limit of 16,384 snapshots. One read-only token could reach it, and so could two snapshots for each of 9,000 tenants. A token's snapshot could last ten years,
and could hold its tenant's predecessor. A deleted tenant could get no new snapshot, so a long export lost its hold.

## Count

Measured once each on three local nodes with 9,000 tenants, on a machine whose 32 cores were overloaded by other work.

| Snapshots for each tenant | Total | List one tenant's | First snapshot after a restart of all nodes |
| --- | --- | --- | --- |
| 2 | 18,000 | 4 ms | 0.8 s |
| 16 | 144,000 | 11 ms | 1.6 s |
| 64 | 576,000 | 271 ms | 11 s |

The first design had a flat limit of 64. It was too high in total, as the table shows, and too low for one tenant: the black-box test, which follows the manual, exceeded it.
The limit is now 1,024, and 16 while the total is 65,536 or more. A tenant's tokens are counted apart from other callers, so they cannot block an administrator's export.

The old limit also bounded two transactions. Expiry now continues in the next advance when its transaction is full, and a limit of 100,000 held tenants bounds the safe point's record.
The controller's cache became a copy-on-write tree of decoded records, because the old one was copied by every change and decoded by every advance.

## Lifetime

The rejected options were reasoned about and not built.

| Option | Result |
| --- | --- |
| Release a tenant's snapshots at its deletion | Ends a running export, and the billing of its last day |
| Release a token's snapshots at its revocation | A routine rotation would lose the base of the next `export --since` for good |
| Let a snapshot by a tenant's token end within 7 days of its creation and of the tenant's deletion (chosen) | Bounds both. The daily recipe needs 49 hours |
| A request that renews a snapshot | Released clients renew by creating another, which now works for a deleted tenant too |

A `read-all` token shares the administrators' limits. At first it could also release any snapshot, such as the one that holds a tenant deleted by mistake,
so a read-only role could destroy history. It now releases only those of its role. Ownership by token ID would have left a backup's base behind at each rotation.

## A token and other tenants of its name

The node that authenticates a tenant's token marks its control requests, so old clients are covered. Beside creating a snapshot of the predecessor, the token could list and release one
that an administrator had created through the name. Reads, page tokens and name resolution were already limited to its ID.

Allowing deleted tenants removed the check that the tenant still exists at the commit. That check had also stopped a snapshot from holding a successor that was created
between the two reads of its preparation. 1,500 seeds missed this, and one of `TestUnobservedCopySeeds` found it.

## Results of requests

Each creation and deletion stores its result for retries. Those records expired ten minutes behind the safe point, so one snapshot of the cluster, or a long retention,
kept all of them, and the controller loaded them all every minute. They now expire by their own age, after at most 70 minutes, one page at a time.
A loop of creations and deletions holds that many minutes of records, so [its rate is limited](../bugs/snapshot-result-growth.md).
