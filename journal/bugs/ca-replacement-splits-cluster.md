# The documented replacement of the CA split the cluster

**Found by** an independent model, on real processes.

**Symptom.** After one renewal and one restart, two nodes could not connect, and 205 of 329 puts with a valid token got 401.

**Causes.** `cert create-node` replaced the node's bundle of both CAs by the new one. A peer's refusal of a node's certificate was passed on as the response to the client.

**Fix.** The command keeps a `ca.crt` that has its CA. It does not merge two files, which would keep a leaked CA trusted without a trace. Between nodes, a refusal is a failed connection.

**Cost.** A renewal no longer removes a former CA from a node's bundle.

**Tests.** `TestRenewalKeepsABundleThatHasItsCA` and `TestRefusalOfANodesCertificateIsNoResponse`.
