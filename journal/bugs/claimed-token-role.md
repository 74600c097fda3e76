# A tenant's token could claim the role `read-all`

Found by an independent model that tested what nodes trust in their callers' requests.

**Symptom.** A `read-only` token sent `delete_snapshot` with `is_read_all_token = true` on the Go client's stream, and released a billing snapshot. Cleanup then passed it.

**Cause.** The node appended the token's own role field to the encoded control request, and kept the other one as the client had sent it.

**Fix.** `internal/auth/permissions.go` lists the access of every operation and the restricted fields, both role fields among them. An operation that it does not list needs a node certificate.
The node encodes a token's control request again from what it has authorized. It drops unknown top-level fields of a relayed request, which a leader of a newer build would take for a node's.

**Tests.** `TestRestrictedFieldsAreRefused` and `TestRelayDropsUnknownFields`. `TestWireProtocolIsClassified` fails for any operation, or field that a token below `admin` can send, that nobody has classified.

**Cost.** One more encoding of each control request of a token. No released client sets a restricted field.
