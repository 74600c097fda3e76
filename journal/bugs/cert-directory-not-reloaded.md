# A command with `--cert-dir` did not follow a replacement of the CA

**Found by** an independent model that tested secured clusters.

**Symptom.** An export across a CA replacement and a rolling restart ended with "certificate signed by unknown authority", after 2,084 of 60,000 records.

**Cause.** The CLI loaded the directory once, and passed a fixed configuration to the client. It also kept the old node certificate.

**Fix.** The dialer loads the directory for each handshake, as it does a CA file, and keeps the last valid content. The CLI passes the path with the new `client.WithCertDirectory`,
because `tls.Config` has no callback for a client's CAs. The same export now completes.

**Test.** `TestCommandWithCertDirectoryFollowsCAReplacement` fails without the fix.

**Cost.** Each new connection reads three files and verifies the certificate.

**Elsewhere.** Nodes already reload both. `workload` reads its files once, as documented, and so does `init`, which ends with its one request.
