package auth

// These tables state what a token may send on the Go client's stream. An operation that they do not list requires a node
// certificate. TestWireProtocolIsClassified fails until a new operation or request field is listed.

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// operationAccess applies to the tenant in Request.tenant_id. findRequestAccess restricts the catalog further.
var operationAccess = map[wire.Operation]Access{
	wire.Operation_OPERATION_PING:      AccessAuthenticated,
	wire.Operation_OPERATION_DIRECTORY: AccessAuthenticated,
	wire.Operation_OPERATION_CONTROL:   AccessAuthenticated, // controlAccess applies too.

	wire.Operation_OPERATION_GET:            AccessRead,
	wire.Operation_OPERATION_SCAN:           AccessRead,
	wire.Operation_OPERATION_HISTORY:        AccessRead,
	wire.Operation_OPERATION_READ_TIMESTAMP: AccessRead,
	wire.Operation_OPERATION_POLL:           AccessRead,

	wire.Operation_OPERATION_PUT:          AccessWrite,
	wire.Operation_OPERATION_DELETE:       AccessWrite,
	wire.Operation_OPERATION_ATOMIC_BATCH: AccessWrite,
	wire.Operation_OPERATION_BULK_WRITE:   AccessWrite,
	wire.Operation_OPERATION_TRANSACT:     AccessWrite,

	wire.Operation_OPERATION_SURVEY_STATUS: AccessMonitor,

	wire.Operation_OPERATION_CHECKSUM:             AccessAdmin,
	wire.Operation_OPERATION_FENCE_ROLLBACKS:      AccessAdmin,
	wire.Operation_OPERATION_TOKEN:                AccessAdmin,
	wire.Operation_OPERATION_SCAN_APPLIED_CATALOG: AccessAdmin,
	wire.Operation_OPERATION_DECLARE_LOST:         AccessAdmin,
	wire.Operation_OPERATION_REBUILD:              AccessAdmin,
	wire.Operation_OPERATION_DIAGNOSE:             AccessAdmin, // findDiagnosisAccess permits some requests to other roles.

	wire.Operation_OPERATION_UNSPECIFIED:     AccessNode,
	wire.Operation_OPERATION_TRANSACTION:     AccessNode,
	wire.Operation_OPERATION_FENCE:           AccessNode,
	wire.Operation_OPERATION_CHANGE_REPLICAS: AccessNode,
	wire.Operation_OPERATION_TRANSFER_LEADER: AccessNode,
	wire.Operation_OPERATION_SPLIT:           AccessNode,
	wire.Operation_OPERATION_MERGE:           AccessNode,
	wire.Operation_OPERATION_UPLOAD:          AccessNode,
	wire.Operation_OPERATION_TOKEN_SYNC:      AccessNode,
	wire.Operation_OPERATION_INSPECT_NODE:    AccessNode,
	wire.Operation_OPERATION_RESTORE_TASK:    AccessNode,
	wire.Operation_OPERATION_REBUILD_STEP:    AccessNode,
	wire.Operation_OPERATION_PREPARE:         AccessNode,
	wire.Operation_OPERATION_ADMIT:           AccessNode,
	wire.Operation_OPERATION_DECIDE:          AccessNode,
	wire.Operation_OPERATION_RESOLVE:         AccessNode,
	wire.Operation_OPERATION_GET_DECISION:    AccessNode,
	wire.Operation_OPERATION_REMOVE_DECISION: AccessNode,
}

// controlAccess is by the field of ControlRequest.operation. AccessRead applies to the tenant that isOwnTenant finds.
var controlAccess = map[protoreflect.Name]Access{
	"resolve_tenant":  AccessRead,
	"create_snapshot": AccessRead,
	"delete_snapshot": AccessRead,
	"list_snapshots":  AccessRead,
	"get_safe_point":  AccessRead,
	"get_tenant_rate": AccessRead,

	"list_tenants":     AccessReadAll,
	"get_catalog_info": AccessReadAll,
	"get_settings":     AccessReadAll,

	"get_status": AccessMonitor,

	"create_tenant":      AccessAdmin,
	"delete_tenant":      AccessAdmin,
	"tenant_reservation": AccessAdmin,
	"list_shards":        AccessAdmin,
	"split_shard":        AccessAdmin,
	"set_node_mode":      AccessAdmin,
	"upgrade":            AccessAdmin,
	"start_restore":      AccessAdmin,
	"list_restores":      AccessAdmin,
	"cancel_restore":     AccessAdmin,
	"restore":            AccessAdmin,
	"change_backup":      AccessAdmin,
	"get_backup":         AccessAdmin,
	"change_settings":    AccessAdmin,

	"join":            AccessNode,
	"report":          AccessNode,
	"report_batch":    AccessNode,
	"checkpoint":      AccessNode,
	"prepare_rebuild": AccessNode,
}

// fieldRule requires access of a request that sets the field with name, beside the access of its operation.
type fieldRule[Message any] struct {
	name   protoreflect.Name
	access Access
	isSet  func(Message) bool
}

var requestFieldRules = []fieldRule[*wire.Request]{
	{"ignores_group_limit", AccessAdmin, func(r *wire.Request) bool { return r.IgnoresGroupLimit }},
	{"skips_changed_keys", AccessAdmin, func(r *wire.Request) bool { return r.SkipsChangedKeys }},
	{"steps", AccessNode, func(r *wire.Request) bool {
		return len(r.Steps) > 0 && r.Operation != wire.Operation_OPERATION_ATOMIC_BATCH && r.Operation != wire.Operation_OPERATION_BULK_WRITE &&
			r.Operation != wire.Operation_OPERATION_TRANSACT
	}},
	{"attempt", AccessNode, func(r *wire.Request) bool { return r.Attempt != nil }},
	{"deleted_at", AccessNode, func(r *wire.Request) bool { return r.DeletedAt != 0 }},
	{"generation", AccessNode, func(r *wire.Request) bool { return r.Generation != 0 }},
	{"add_node_id", AccessNode, func(r *wire.Request) bool { return r.AddNodeId != 0 }},
	{"is_optional", AccessNode, func(r *wire.Request) bool { return r.IsOptional }},
	{"remove_node_id", AccessNode, func(r *wire.Request) bool { return r.RemoveNodeId != 0 }},
	{"other_shard_id", AccessNode, func(r *wire.Request) bool { return r.OtherShardId != 0 }},
}

var controlFieldRules = []fieldRule[*wire.ControlRequest]{
	{"is_tenant_token", AccessNode, (*wire.ControlRequest).GetIsTenantToken},
	{"is_read_all_token", AccessNode, (*wire.ControlRequest).GetIsReadAllToken},
}

func authorizeFields[Message any](principal *Principal, rules []fieldRule[Message], message Message) error {
	for _, rule := range rules {
		if rule.isSet(message) && !principal.permits(rule.access, false) {
			return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED, "token %d has the role %s, which does not permit the field %s",
				principal.token.Id, clientauth.FormatRole(principal.token.Role), rule.name)
		}
	}
	return nil
}

func findRequestAccess(request *wire.Request) Access {
	access, isListed := operationAccess[request.Operation]
	isCatalog := request.TenantId == uint64(keyspace.CatalogTenant)
	switch {
	case !isListed, isCatalog && access == AccessWrite:
		return AccessNode
	case request.Operation == wire.Operation_OPERATION_DIAGNOSE:
		return findDiagnosisAccess(request.Value)
	case request.PollsTenantIndex(), !isCatalog && request.Poll.GetSpansTenants() && access == AccessRead:
		return AccessReadAll
	case isCatalog && access == AccessRead && request.Operation != wire.Operation_OPERATION_READ_TIMESTAMP:
		return AccessAdmin // The catalog holds the tokens' hashes.
	}
	return access
}

// findControlAccess returns AccessAdmin for a request without an operation, which the controller refuses as invalid.
func findControlAccess(request *wire.ControlRequest) Access {
	message := request.ProtoReflect()
	operation := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))
	if operation == nil {
		return AccessAdmin
	}
	if access, isListed := controlAccess[operation.Name()]; isListed {
		return access
	}
	return AccessNode
}

// isOwnTenant reports whether request addresses only tenant, which may be nil.
func isOwnTenant(request *wire.ControlRequest, tenant *wire.Tenant) bool {
	switch operation := request.Operation.(type) {
	case *wire.ControlRequest_ResolveTenant:
		return operation.ResolveTenant.GetName() == tenant.GetName()
	case *wire.ControlRequest_CreateSnapshot:
		return operation.CreateSnapshot.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_DeleteSnapshot:
		return operation.DeleteSnapshot.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_ListSnapshots:
		return operation.ListSnapshots.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_GetTenantRate:
		return operation.GetTenantRate.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_GetSafePoint:
		return operation.GetSafePoint.GetTenantId() == tenant.GetId()
	}
	return false
}
