# New-user trial

## Problem

Each page was written together with its feature, so the product had never been used from the docs alone. A model that had written none of it
did so, as an operator and as a billing engineer, before it read the code. No person took part.

## The trial

Three `node` processes on loopback, secured by the steps of docs/deployment.md. The release archive, systemd and a browser were not used:
the dashboard's login was tried with curl.

| Area | Steps |
| --- | --- |
| Setup | CA, node certificates, `init`, a token of each role, tenants |
| Data | Put, get, scan and history by CLI, curl and grpcurl; conditions; snapshots |
| Copies | Export with `--at` and `--since`, import, full and incremental backup, restore into a cluster with other zones and shards |
| Operation | Revocation, certificate renewal, retention, a rate limit, drain, a fourth node, decommission, a wiped node, `cluster check` |

Every documented step worked, and no answer was wrong. The wiped node had a new ID and all its replicas at the first look, 8 s after its start.
A backup into a directory with a foreign `000001` was refused and deleted nothing.

## What was confusing

| Mistake or step | Before | Change |
| --- | --- | --- |
| HTTP port as an endpoint, no CA, a host that the certificate lacks, no `init` | gRPC's internal error, then one hint that asked for `--ca-file` even when it was given | The hint names the port and `init`, and follows the TLS settings. docs/deployment.md maps each symptom to its cause |
| No token | "the request has 0 Authorization headers" | "the request has no token", and all three ways to give one |
| A Unix time as `--at` | `tenant_not_found` for a tenant that exists | The message shows the date, which is in 1970 |
| `--ttl 30d` | Refused without a reason | The message names the largest unit |
| `cert create-node` without a host | "requires at least 1 arg(s)" | It prints the usage line, as other commands do |
| `driftproof status` | Unknown command | It suggests `cluster` |
| `cluster status` right after `init` | "16 (17 unavailable ...)" | Documented: the count includes the catalog and follows the nodes' reports |
| Restore | Following the deployment page to its end creates a tenant, which blocks a restore | That page says where to stop, and the restore page what to set again |
| Daily billing | The pieces were on three pages | One recipe, run with a read-only token |
| Contradictions | Name lookups without the catalog; `--tenant` on `snapshot delete`; `/readyz` on a secured node | Each is stated once |

A wrong guess: the first new hint said "TLS is off" whenever no CA was given. A rerun showed that a token alone turns TLS on.

Not changed: curl on the gRPC port prints nothing, `node` and `backup` accept a directory that holds unrelated files, and a stopping node
may log a warning that it cannot read the tokens.

## Review of replaced tests

The same model checked tests whose expectations had changed. A mutation is a deliberate bug, built with `go test -overlay`.

| Test | Finding | Change |
| --- | --- | --- |
| `TestLinearizabilityTimeoutFails` | As strict as its predecessor, but both were vacuous: with no key checked, the promise is `UNCHECKED` anyway. Ignoring the timeout passed | A second key passes, and the reason must name the timeout. That mutation fails |
| The two expectations in the router's cache test | Right, but they compare no bounds. Dropping the left remainder passed | A test compares whole routes around a middle part. That mutation fails |
| Lineage in `lease` | Right, and the rollback test had become stricter. Three mutations passed: an unproven frame extends the epoch, the lineage keeps four runs, an intact disk with a truncated lineage is refused | Three tests, one for each mutation |
| Known failure 7 | Weaker: the isolated follower's code was ignored once it rightly stopped answering | It must have swept nothing, and must never answer, isolated or healing |
| Known failure 12 | Weaker: moving a replica back could replace a damaged one before the comparison. It also passed if no kill followed an installation | Replicas are compared before those moves, and one kill must follow an installation |
| `requireContentsOn` | The snapshot loses nothing. But the HTTP scan went to whichever node led by then | Each page is also read on the node itself |

The last three were run once on real processes and passed; no mutation was tried on them. In known failure 7, a follower's check of the
safe point now refuses the old read too, so that test alone no longer shows that the replica checks its own watermark.
