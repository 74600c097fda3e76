# Revocation without the catalog

The problem: a node learned of revocations only from the catalog. Two tests on real processes failed on 11d02b0. A node with no link to
the catalog's five replicas still accepted a revoked token after 30 s, though it reached a sixth node that knew better. A node that had
refused a token accepted it again after a restart, because it reloaded the log from a replica that had missed the revocation. Reading the code
showed a third case: a starting node accepted a token as soon as it had read the page that creates it, before the page that revokes it.

Every copy of the log is a prefix of the committed one. So any node can extend any other's, and one number says how current a copy is.

## Spreading and confirming

Compared by calculation, for 600 nodes.

| Option | Objection |
| --- | --- |
| The log's length in each heartbeat | It reaches only nodes that share shards, which can form closed groups, and confirms nothing to the caller |
| Membership's exchange | Each carries the whole address book on a new TLS connection, and none runs while peers are reachable |
| The length in each report to the controller | No new packet, but a confirmation takes two report intervals, up to 5 s, and the cut-off node cannot report |
| The revoking node calls all nodes | 600 calls and connections on one node |
| **A tree with a fan-out of 10, and pulls by nodes that cannot read the catalog** | Two mechanisms, though with one message |

The tests in `internal/auth` run the code on a virtual clock, where a silent node costs 400 ms.

| Case | Time of `token revoke` | Most calls by one node |
| --- | --- | --- |
| 30 or 1,000 nodes, no revocation | | 0 |
| 30 or 1,000 nodes, all up | | 10 |
| 600 nodes, one silent | 0.8 s | 30 |
| 600 nodes, 200 silent, interleaved or contiguous | 2.4 s | 214 or 235 |

The cost follows the number of failed nodes, because each must be tried. Trying the nodes of a part in turn would take 24 s for 60 silent ones in a row,
so a sender divides the part again instead. A second round through ten other nodes covers a cut link between a parent and its child.

Pulls go to a fixed set of neighbors. Random ones would, in a long outage, leave every node with a connection to every other.

## Surviving a restart

| On disk | Objection |
| --- | --- |
| The whole log | An append-only file format with torn writes, or 1.8 MB rewritten on each node for each change of 18,000 tokens |
| The revoked IDs | Grows without limit, and is rewritten for each revocation |
| **The sequence number of the last revocation** | A restarted node that reaches only older copies refuses all tokens, not only the revoked ones |

That case needs a restart, no catalog leader, and no reachable neighbor with the revocation. A node that reached no copy refused all tokens before, too.

## The limit on tokens

One limit of 100,000 covered the cluster, so that the list fitted one message. Tokens of deleted tenants filled it. Revoking them with the tenant would
end the exports that may still read it, so the limit is now 1,000 for each tenant ID or role, and the list has pages.

Nothing bounds the total now, and the log is never compacted. Keeping only the encoded entries, which peers need anyway, takes 292 bytes for each token
of 500,000 tenants. The decoded table without them took 350 (`BenchmarkTableMemory`). Authenticating a known token takes 225 ns in both.

## Why the log is not compacted

This is about the catalog's log. Nodes have since come to [compact their copies](../bugs/revoked-tokens-in-memory.md), and the catalog has [a checkpoint](../bugs/revoked-tokens-in-the-catalog.md).

At 50 re-created tenants an hour with two tokens each, it grows by 876,000 tokens a year, or 256 MB on every node. Such a cluster needs compaction within a few years.
Tests that use an `admin` token add nothing. These options were compared by reasoning, and none was built.

| Option | Objection |
| --- | --- |
| Delete each revoked token's two entries | A node that has read the creation and missed the revocation would accept the token permanently. Today it stops at any gap |
| Replace a revoked token's creation with its hash | Safe, but the log still grows. It frees nothing for deleted tenants, whose tokens nobody revokes |
| A checkpoint entry that lists the surviving IDs, after which earlier entries are deleted | Bounded, and the design to build. See below |

A checkpoint changes three things that revocation depends on:

- A copy is no longer a gapless prefix. The reads of the catalog's leader, its replicas and the peers, and the push of a revocation, must each buffer entries
  up to a checkpoint, while a deletion may run between their pages.
- The hash of a revoked token stops a delayed retry of its creation from restoring it. Without the hash, that needs a bound on the delay, or a
  sequence number in the request, which released clients do not send.
- The catalog must revoke a deleted tenant's tokens once no snapshot can read it.

The simulator does not run `auth`, so nothing would search these interleavings. That coverage comes first.
