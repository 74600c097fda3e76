# The certificate alert missed an issuer's expiry

Found by an independent model that operated a cluster from the manual.

**Symptom.** With an intermediate CA that expired before the nodes' certificates, the metric gave 364 days while every node became unreachable.

**Cause.** The metric was the leaf's `NotAfter`.

**Fix.** It is the earliest `NotAfter` of the verified chain, the root included. If several chains verify, as during a change of the CA, the longest-lived one counts.

**Test.** `TestExpiryIsTheEarliestInTheChain`.

**Cost.** None.
