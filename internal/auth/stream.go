package auth

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/batchconn"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxControlBytes bounds the control request of a token, which is decoded before it is authorized.
const maxControlBytes = 1 << 20

// Each of these sets its field when it is appended to an encoded wire.ControlRequest: the last value counts.
var (
	tenantTokenField  = wire.Marshal(&wire.ControlRequest{IsTenantToken: true})
	readAllTokenField = wire.Marshal(&wire.ControlRequest{IsReadAllToken: true})
)

// guard authorizes the requests of one stream of package batchconn.
type guard struct {
	// ctx ends with the stream.
	ctx           context.Context
	authenticator *Authenticator
	principal     *Principal
	submit        batchconn.SubmitFunction
	// view is nil unless the principal has a tenant.
	view *tenantView
}

// GuardStream returns submit, limited to what principal may do. It executes the token operations itself.
// A revocation refuses every later request and leaves the stream open, so that earlier ones get their outcomes.
func (a *Authenticator) GuardStream(ctx context.Context, principal *Principal, submit batchconn.SubmitFunction) batchconn.SubmitFunction {
	g := &guard{ctx: ctx, authenticator: a, principal: principal, submit: submit}
	if tenant := principal.GetTenant().ID; tenant != 0 {
		g.view = &tenantView{tenant: principal.token.Tenant, span: keyspace.TenantSpan(tenant)}
	}
	return g.submitRequests
}

func (g *guard) submitRequests(requests []*wire.Request, respond func(*wire.Response)) {
	if g.view != nil {
		respond = g.view.filterRoutes(respond)
	}
	revocation, permitted := g.principal.CheckRevocation(), requests[:0]
	for _, request := range requests {
		err := revocation
		if err == nil {
			err = g.authorizeRequest(request)
		}
		switch {
		case err != nil:
			respond(wire.ErrorResponse(err).WithID(request.Id))
		case request.Operation == wire.Operation_OPERATION_TOKEN, request.Operation == wire.Operation_OPERATION_TOKEN_SYNC:
			go func() { respond(g.authenticator.handleRequest(g.ctx, g.principal, request).WithID(request.Id)) }()
		case g.view != nil && request.Operation == wire.Operation_OPERATION_DIRECTORY:
			g.submit([]*wire.Request{request}, filterValue(respond, g.view.filterDirectory))
		case g.view != nil && request.Operation == wire.Operation_OPERATION_CONTROL:
			request.Value = slices.Concat(request.Value, tenantTokenField)
			g.submit([]*wire.Request{request}, filterValue(respond, g.view.filterControl))
		case request.Operation == wire.Operation_OPERATION_CONTROL && g.principal.isReadAll():
			request.Value = slices.Concat(request.Value, readAllTokenField)
			permitted = append(permitted, request)
		default:
			permitted = append(permitted, request)
		}
	}
	if len(permitted) > 0 {
		g.submit(permitted, respond)
	}
}

func (g *guard) authorizeRequest(request *wire.Request) error {
	token := g.principal.token
	if token == nil {
		return nil
	}
	if g.view != nil {
		request.Resolved = false // The fence ends a tenant token's access, whatever the client claims.
	}
	access, isOwnTenant := AccessAdmin, request.TenantId == token.Tenant.GetId()
	switch request.Operation {
	case wire.Operation_OPERATION_GET, wire.Operation_OPERATION_SCAN, wire.Operation_OPERATION_HISTORY:
		if request.TenantId != uint64(keyspace.CatalogTenant) { // The catalog holds the tokens' hashes.
			access = AccessRead
		}
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		access = AccessRead
	case wire.Operation_OPERATION_PUT, wire.Operation_OPERATION_DELETE, wire.Operation_OPERATION_ATOMIC_BATCH:
		access = AccessWrite
		if request.TenantId == uint64(keyspace.CatalogTenant) {
			access = AccessNode
		} else if request.IgnoresGroupLimit {
			access = AccessAdmin
		}
	case wire.Operation_OPERATION_TRANSACTION, wire.Operation_OPERATION_FENCE, wire.Operation_OPERATION_TOKEN_SYNC, wire.Operation_OPERATION_INSPECT_NODE,
		wire.Operation_OPERATION_REBUILD_STEP:
		access = AccessNode
	case wire.Operation_OPERATION_SURVEY_STATUS:
		access = AccessMonitor
	case wire.Operation_OPERATION_PING, wire.Operation_OPERATION_DIRECTORY:
		access = AccessAuthenticated
	case wire.Operation_OPERATION_CONTROL:
		return g.authorizeControl(request.Value)
	}
	if len(request.Steps) > 0 && request.Operation != wire.Operation_OPERATION_ATOMIC_BATCH {
		access = AccessNode
	}
	if !g.principal.permits(access, isOwnTenant) {
		return g.principal.describeDenial(access)
	}
	return nil
}

func (g *guard) authorizeControl(value []byte) error {
	if len(value) > maxControlBytes {
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the control request has %d bytes; the limit is %d", len(value), maxControlBytes)
	}
	request := &wire.ControlRequest{}
	if err := request.UnmarshalVT(value); err != nil {
		return wire.InvalidArgumentf("decode the control request: %v", err)
	}
	tenant := g.principal.token.Tenant
	access, isOwnTenant := AccessAdmin, false
	switch operation := request.Operation.(type) {
	case *wire.ControlRequest_ResolveTenant:
		access, isOwnTenant = AccessRead, operation.ResolveTenant.GetName() == tenant.GetName()
	case *wire.ControlRequest_CreateSnapshot:
		access, isOwnTenant = AccessRead, operation.CreateSnapshot.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_DeleteSnapshot:
		access, isOwnTenant = AccessRead, operation.DeleteSnapshot.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_ListSnapshots:
		access, isOwnTenant = AccessRead, operation.ListSnapshots.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_GetTenantRate:
		access, isOwnTenant = AccessRead, operation.GetTenantRate.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_GetSafePoint:
		access, isOwnTenant = AccessRead, operation.GetSafePoint.GetTenantId() == tenant.GetId()
	case *wire.ControlRequest_ListTenants, *wire.ControlRequest_GetCatalogInfo, *wire.ControlRequest_GetSettings:
		access = AccessReadAll
	case *wire.ControlRequest_GetStatus:
		access = AccessMonitor
	case *wire.ControlRequest_Join, *wire.ControlRequest_Report, *wire.ControlRequest_ReportBatch, *wire.ControlRequest_Checkpoint,
		*wire.ControlRequest_PrepareRebuild:
		access = AccessNode
	}
	if !g.principal.permits(access, isOwnTenant) {
		return g.principal.describeDenial(access)
	}
	return nil
}
