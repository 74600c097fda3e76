# IDs after a rollback of all disks

## Problem

An independent model inferred that a rollback of all disks issues tenant IDs again. `TestIDsAreNotIssuedAgainAfterARollback` reproduced it on three real nodes:
a Go handle on a tenant from the undone period read the value of a new tenant with another name, because a handle sends only the ID.

| ID | Harm of a reuse | Verdict |
| --- | --- | --- |
| Tenant | A handle with an admin token, or on an unsecured cluster, reads and writes another tenant. Over HTTP and gRPC the name must match too. A tenant's token is undone with its tenant | Fixed |
| Snapshot | A job releases another job's snapshot, and cleanup removes its versions | Fixed |
| Token | None to access: a request is authenticated by the secret's hash, which the rollback has removed. `token revoke` with a remembered ID revokes another token, and prints which | Kept at first, and [fixed later](../bugs/token-id-is-reused.md) |

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Detect the rollback | Nothing on the disks distinguishes it from a restart |
| Send `created_at` with each request | Shards do not know it, and released clients would not send it |
| Random IDs | 40 bits collide, and consecutive IDs are what spreads tenants evenly over the shards |
| An ID from the clock for every tenant | The same loss of the even spread, and long IDs from the first tenant on |
| Skip to a floor from the clock after each restart (chosen) | IDs stay consecutive between restarts |

## Design

A controller whose node has restarted, and the first step of a restore, set the floor to 2^32 plus the milliseconds since 2026. The time is the catalog's read timestamp, which a majority has accepted.
After a rollback of all disks the first controller is such a node. A failover between nodes that have never restarted skips nothing.

Two readers relied on consecutive IDs: a rebuild fences every ID that was ever issued, and a secured node refuses an admin's write to an unissued one.
Both already read a permanent record for each ID with a key group rule. IDs after the first skip now get that record too, and the root remembers where the consecutive ones end.

## Limits

- Clocks that were set back with the disks can issue IDs again. So could [a burst](../bugs/tenant-id-is-reused-after-a-burst.md), until commits waited for the floor.
- A rollback of running virtual machines with their memory restarts no node, and is not covered.
- The floor stops rising in 2060, when the 40 bits are nearly used.
- On an unsecured cluster the handle of an undone tenant still writes under its own ID, which has no name. No other tenant sees that.
