# The nodes of a local cluster inherited another cluster's certificates

**Found by** an independent model that read the code.

**Cause.** `demo` and `chaos` remove the client's credential variables from their nodes' environment, but kept `DRIFTPROOF_NODE_CERT_DIR`. A cluster without TLS passes no flag that overrides it.

**Fix.** That variable is removed too. Flags already override the addresses, the seeds and the directory. The tuning variables still apply, on purpose.

**Test.** `TestNodesInheritNoCertificatesOfAnotherCluster`.
