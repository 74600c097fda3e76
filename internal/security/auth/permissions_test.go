package auth

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// unrestrictedFields lists, by message, the fields to which any caller that may send the operation may give any value.
var unrestrictedFields = map[protoreflect.Name]string{
	"Request": `
		id operation shard_id tenant_id key value timeout_ms after at relay_to_node_id reserved_bytes reservation_id continues_batch
		request_id first_attempt is_first_attempt has_idempotency_key condition expected_timestamp checks_fence_first
		require_quorum allow_lease allow_follower max_value_bytes requires_version_at history_before
		omit_other_nodes end_key limit since reverse keys_only usage_only with_checksums with_all_deletes
		checked_keys reader_id hold_ms drains_locks poll evidence ignores_watermark expiry accepts_expiries keeps_later_writes describes_leader read_timestamp ranges tenant_created_at import_id
		rollback_id resolved`, // Only an admin operation reads rollback_id. authorizeRequest clears resolved for a tenant's token.
	"TransactionStep":       "operation key value condition expected_timestamp expiry is_read addition",
	"Addition":              "amount floor",
	"KeyRange":              "start end",
	"Attempt":               "id primary_key commit_timestamp is_out_of_order has_locks failed_step", // Only a node may set Request.attempt.
	"Expiry":                "ttl_ms timestamp",
	"Poll":                  "wait_ms max_bytes is_initial_scan spans_tenants is_short_page", // findRequestAccess restricts spans_tenants.
	"Evidence":              "lineage_id applied_timestamp timestamp",
	"CheckedKey":            "key since",
	"ControlRequest":        "after request_id first_attempt",
	"ResolveTenantRequest":  "name at",
	"CreateSnapshotRequest": "tenant_id ttl_ms at after_is_fresh exact is_watch_hold",
	"DeleteSnapshotRequest": "id tenant_id",
	"ListSnapshotsRequest":  "tenant_id",
	"GetSafePointRequest":   "tenant_id",
	"GetTenantRateRequest":  "tenant_id",
	"ListTenantsRequest":    "start_name at",
	"GetCatalogInfoRequest": "at",
	"GetStatusRequest":      "include_history history_seconds",
}

func hasRule[Message any](rules []fieldRule[Message], name protoreflect.Name) bool {
	return slices.ContainsFunc(rules, func(rule fieldRule[Message]) bool { return rule.name == name })
}

// checkFields visits message and every message that a token below admin can nest in it.
func checkFields(t *testing.T, message protoreflect.MessageDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		name, isControl := field.Name(), message.Name() == "ControlRequest"
		if oneof := field.ContainingOneof(); isControl && oneof != nil && oneof.Name() == "operation" {
			access, isListed := controlAccess[name]
			assert.True(t, isListed, "add %q to controlAccess in internal/security/auth/permissions.go, with AccessNode unless a client sends it, "+
				"and to namedAudiences in test/security/matrix_test.go unless it has AccessAdmin", name)
			if access == AccessAdmin || access == AccessNode {
				continue
			}
		} else {
			isRestricted := (message.Name() == "Request" && hasRule(requestFieldRules, name)) || (isControl && hasRule(controlFieldRules, name))
			assert.NotEqual(t, isRestricted, slices.Contains(strings.Fields(unrestrictedFields[message.Name()]), string(name)),
				"classify %[1]s.%[2]s exactly once. If any value from a tenant's token can affect only that tenant, add %[2]q to "+
					"unrestrictedFields[%[1]q] in internal/security/auth/permissions_test.go. Otherwise add a rule to requestFieldRules or "+
					"controlFieldRules in internal/security/auth/permissions.go", message.Name(), name)
		}
		if field.Message() != nil {
			checkFields(t, field.Message())
		}
	}
}

func TestWireProtocolIsClassified(t *testing.T) {
	for number, name := range wire.Operation_name {
		_, isListed := operationAccess[wire.Operation(number)]
		assert.True(t, isListed, "add %s to operationAccess in internal/security/auth/permissions.go, with AccessNode unless a client sends it, "+
			"and to namedAudiences in test/security/matrix_test.go unless it has AccessAdmin", name)
	}
	checkFields(t, (&wire.Request{}).ProtoReflect().Descriptor())
	checkFields(t, (&wire.ControlRequest{}).ProtoReflect().Descriptor())
}

const ownTenantID = 1

func newTokenPrincipal(role wire.TokenRole) *Principal {
	token := &wire.Token{Id: 1, Role: role}
	if role == wire.TokenRole_TOKEN_ROLE_READ_WRITE || role == wire.TokenRole_TOKEN_ROLE_READ_ONLY {
		token.Tenant = &wire.Tenant{Id: ownTenantID, Name: "own"}
	}
	return newTable().newPrincipal(token, 0)
}

// sendGuarded returns the response that principal gets for request, if the node answers it with handle.
func sendGuarded(t *testing.T, principal *Principal, request *wire.Request, handle func(*wire.Request) *wire.Response) (result *wire.Response) {
	submit := NewAuthenticator(Config{}).GuardStream(t.Context(), principal, func(requests []*wire.Request, respond func(*wire.Response)) {
		respond(handle(requests[0]))
	})
	submit([]*wire.Request{request}, func(response *wire.Response) { result = response })
	return result
}

func acceptRequest(*wire.Request) *wire.Response { return &wire.Response{} }

// setField gives the field with name a value other than its default.
func setField[Message proto.Message](message Message, name protoreflect.Name) Message {
	reflection := message.ProtoReflect()
	switch field := reflection.Descriptor().Fields().ByName(name); {
	case field.IsList():
		list := reflection.Mutable(field).List()
		list.Append(list.NewElement())
	case field.Message() != nil:
		reflection.Mutable(field)
	default:
		reflection.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1),
			protoreflect.Int64Kind: int64(1), protoreflect.BytesKind: []byte{1}, protoreflect.StringKind: "1",
		}[field.Kind()]))
	}
	return message
}

func TestRestrictedFieldsAreRefused(t *testing.T) {
	for role := range clientauth.RoleNames {
		principal := newTokenPrincipal(role)
		checkCode := func(name protoreflect.Name, access Access, request *wire.Request) {
			expected := wire.Code_CODE_PERMISSION_DENIED
			if principal.permits(access, false) {
				expected = wire.Code_CODE_OK
			}
			assert.Equal(t, expected, sendGuarded(t, principal, request, acceptRequest).Code, "%s with %s", role, name)
		}
		for _, rule := range requestFieldRules {
			checkCode(rule.name, rule.access, setField(&wire.Request{Operation: wire.Operation_OPERATION_PING}, rule.name))
		}
		for _, rule := range controlFieldRules {
			control := &wire.ControlRequest{Operation: &wire.ControlRequest_DeleteSnapshot{DeleteSnapshot: &wire.DeleteSnapshotRequest{TenantId: ownTenantID}}}
			checkCode(rule.name, rule.access, &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, Value: wire.Marshal(setField(control, rule.name))})
		}
	}
}

func TestRelayDropsUnknownFields(t *testing.T) {
	unknownField := protoreflect.RawFields{0xf8, 0x7f, 1} // Field 2047 with the value 1.
	control := &wire.ControlRequest{Operation: &wire.ControlRequest_ListSnapshots{ListSnapshots: &wire.ListSnapshotsRequest{TenantId: ownTenantID}}}
	request := &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, RelayToNodeId: 2, Value: append(wire.Marshal(control), unknownField...)}
	request.ProtoReflect().SetUnknown(unknownField)
	response := sendGuarded(t, newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_ONLY), request, func(relayed *wire.Request) *wire.Response {
		return &wire.Response{Value: wire.Marshal(relayed)}
	})
	require.Equal(t, wire.Code_CODE_OK, response.Code)
	require.NotContains(t, string(response.Value), string(unknownField))
}

func TestOnlyReadersOfATenantReceiveItsKeys(t *testing.T) {
	route := &wire.Route{Shard: &wire.Descriptor{ShardId: 2, StartKey: keyspace.MakeKey(ownTenantID+1, []byte("confidential"))}}
	handle := func(*wire.Request) *wire.Response {
		return &wire.Response{Route: route, Value: wire.Marshal(&wire.Directory{Routes: []*wire.Route{route}})}
	}
	for role := range clientauth.RoleNames {
		mayRead := role == wire.TokenRole_TOKEN_ROLE_ADMIN || role == wire.TokenRole_TOKEN_ROLE_READ_ALL || role == wire.TokenRole_TOKEN_ROLE_WRITE_ALL
		directory := sendGuarded(t, newTokenPrincipal(role), &wire.Request{Operation: wire.Operation_OPERATION_DIRECTORY}, handle)
		assert.Equal(t, mayRead, strings.Contains(directory.String(), "confidential"), "directory of %s", role)
		redirect := sendGuarded(t, newTokenPrincipal(role), &wire.Request{Operation: wire.Operation_OPERATION_PING, RelayToNodeId: 2}, handle)
		assert.Equal(t, mayRead, strings.Contains(redirect.Route.String(), "confidential"), "route of %s", role)
	}
}
