package auth

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// submitResolvedRead submits a tenant token's read that claims, with resolved, that its tenant existed at request.At.
// The claim lets a read pass the fence, which is below deleted_at (N2), so it counts only if the catalog confirms it.
func (g *guard) submitResolvedRead(request *wire.Request, respond func(*wire.Response)) {
	tenant, err := g.resolveOwnName(request)
	if err != nil {
		respond(wire.ErrorResponse(err).WithID(request.Id))
		return
	}
	request.Resolved = tenant.GetId() == request.TenantId
	g.submit([]*wire.Request{request}, func(response *wire.Response) { respond(g.principal.reauthorizeRead(response)) })
}

// resolveOwnName returns the tenant that had the name of the token's tenant at read.At, or nil.
func (g *guard) resolveOwnName(read *wire.Request) (*wire.Tenant, error) {
	config := &g.authenticator.config
	if err := config.CheckReady(); err != nil {
		return nil, err
	}
	timeout := cmp.Or(time.Duration(read.TimeoutMs)*time.Millisecond, wire.DefaultTimeout)
	ctx, cancel := context.WithTimeout(g.ctx, min(timeout, wire.MaxAttemptTimeout))
	defer cancel()
	resolution := &wire.ResolveTenantRequest{Name: g.view.tenant.GetName(), At: read.At}
	response := config.Send(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_CONTROL, TenantId: uint64(keyspace.CatalogTenant),
		Value: wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ResolveTenant{ResolveTenant: resolution}}),
	})
	result := &wire.ControlResponse{}
	err := response.DecodeResult(result)
	if wire.CodeOf(err) == wire.Code_CODE_OUTCOME_UNKNOWN { // Send cannot tell that this control request only reads.
		err = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "resolving the tenant at timestamp %s: %s", hlc.Timestamp(read.At), response.Message)
	}
	return result.Tenant, err
}
