# A backup used another Amazon host, and one hung mount blocked all others

**Found** by independent models, by reading. Neither was run against Amazon or a network file system.

**Cause.** minio-go replaces an Amazon endpoint by its dual-stack host, which an egress allowlist may block. An omitted `region` became `us-east-1`, even if the endpoint named another.
The limit of 32 blocked file calls was shared by all `file://` URLs.

**Fix.** The region defaults to the endpoint's, and the host is dual-stack only if the endpoint is. Each URL has its own limit.

**Tests.** `TestRegionAndDualStackFollowTheEndpoint`, `TestMountThatDoesNotAnswerBlocksNoOther`.

**Cost.** A node with only IPv6 must name the dual-stack endpoint. `$HTTPS_PROXY` still applies, and the manual now says so.
