package auth

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxControlBytes bounds the control request of a token.
const maxControlBytes = 1 << 20

// guard authorizes the requests of one stream of package batchconn.
type guard struct {
	// ctx ends with the stream.
	ctx           context.Context
	authenticator *Authenticator
	principal     *Principal
	submit        batchwire.SubmitFunction
	// view is nil if the principal may read every tenant.
	view *tenantView
}

// GuardStream returns submit, limited to what principal may do. It executes the token operations itself.
// A revocation refuses every later request and the reads in progress. It leaves the stream open, so that writes get their outcomes.
func (a *Authenticator) GuardStream(ctx context.Context, principal *Principal, submit batchwire.SubmitFunction) batchwire.SubmitFunction {
	g := &guard{ctx: ctx, authenticator: a, principal: principal, submit: submit}
	if principal.token != nil {
		g.submit = principal.trackWrites(submit)
	}
	if !principal.permits(AccessRead, false) {
		g.view = newTenantView(principal.token.Tenant)
	}
	return g.submitRequests
}

func (g *guard) submitRequests(requests []*wire.Request, respond func(*wire.Response)) {
	if g.view != nil {
		respond = g.view.filterRoutes(respond)
	}
	uncounted := requests[:0]
	for _, request := range requests {
		if limiter, limits := g.findTaskLimiter(request); limiter == nil {
			uncounted = append(uncounted, request)
		} else if respond, isAdmitted := g.admitTask(limiter, limits, request, respond); isAdmitted {
			g.submitAdmitted([]*wire.Request{request}, respond)
		}
	}
	g.submitAdmitted(uncounted, respond)
}

func (g *guard) submitAdmitted(requests []*wire.Request, respond func(*wire.Response)) {
	revocation, permitted := g.principal.CheckValidity(), requests[:0]
	var reads, uncheckedWrites []*wire.Request
	for index, request := range requests {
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
			g.view.restrictDirectoryRequest(request)
			g.submit([]*wire.Request{request}, filterValue(respond, g.view.filterDirectory))
		case g.principal.token != nil && request.Operation == wire.Operation_OPERATION_CONTROL:
			if respond, isAdmitted := g.admitControl(request, respond); isAdmitted {
				g.submitControl(request, respond)
			}
		case g.view != nil && request.Resolved:
			if respond, isAdmitted := g.admitControl(request, respond); isAdmitted {
				go g.submitResolvedRead(request, respond)
			}
		case g.principal.token != nil && router.IsReadOnly(request):
			reads = append(slices.Grow(reads, len(requests)-index), request)
		case g.needsTenantCheck(request):
			uncheckedWrites = append(uncheckedWrites, request)
		default:
			permitted = append(permitted, request)
		}
	}
	if len(permitted) > 0 {
		g.submit(permitted, respond)
	}
	if len(uncheckedWrites) > 0 {
		go g.submitCheckedWrites(uncheckedWrites, respond)
	}
	if len(reads) > 0 {
		g.submit(reads, g.reauthorizeResponses(respond))
	}
}

// reauthorizeResponses returns respond for read-only requests, which a revocation refuses until they return.
func (g *guard) reauthorizeResponses(respond func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) { respond(g.principal.reauthorizeRead(response)) }
}

func (g *guard) authorizeRequest(request *wire.Request) error {
	token := g.principal.token
	if token == nil {
		return nil
	}
	if g.view != nil && (request.At == 0 || !isRead(request)) {
		request.Resolved = false // submitResolvedRead checks the other claims.
	}
	if request.RelayToNodeId != 0 { // A leader of a newer build would accept these fields as a node's.
		request.ProtoReflect().SetUnknown(nil)
	}
	if access := findRequestAccess(request); !g.principal.permits(access, request.TenantId == token.Tenant.GetId()) {
		return g.principal.describeDenial(access)
	}
	return authorizeFields(g.principal, requestFieldRules, request)
}

// submitControl authorizes a token's control request, and adds the token's role to it.
func (g *guard) submitControl(request *wire.Request, respond func(*wire.Response)) {
	control, err := g.authorizeControl(request.Value)
	if err != nil {
		respond(wire.ErrorResponse(err).WithID(request.Id))
		return
	}
	control.IsTenantToken, control.IsReadAllToken = g.principal.token.Tenant != nil, g.principal.isReadAll()
	if request.RelayToNodeId != 0 { // As in authorizeRequest.
		control.ProtoReflect().SetUnknown(nil)
	}
	request = request.CloneVT() // The stream may submit the original again, which must not claim a role.
	request.Value = wire.Marshal(control)
	if router.IsReadOnly(request) {
		respond = g.reauthorizeResponses(respond)
	}
	if control.IsTenantToken && control.GetResolveTenant() != nil {
		respond = filterValue(respond, g.view.filterResolution)
	}
	g.submit([]*wire.Request{request}, respond)
}

func (g *guard) authorizeControl(value []byte) (*wire.ControlRequest, error) {
	if len(value) > maxControlBytes {
		return nil, wire.Errorf(wire.Code_CODE_TOO_LARGE, "the control request has %d bytes; the limit is %d", len(value), maxControlBytes)
	}
	if err := g.principal.authorizeEncodedControl(value); err != nil {
		return nil, err
	}
	request := &wire.ControlRequest{}
	if err := request.UnmarshalVT(value); err != nil {
		return nil, wire.InvalidArgumentf("decode the control request: %v", err)
	}
	if access := findControlAccess(request); !g.principal.permits(access, isOwnTenant(request, g.principal.token.Tenant)) {
		return nil, g.principal.describeDenial(access)
	}
	return request, authorizeFields(g.principal, controlFieldRules, request)
}
