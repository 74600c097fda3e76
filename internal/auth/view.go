package auth

import (
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// tenantView removes other tenants from the responses to a tenant's token.
type tenantView struct {
	tenant keyspace.TenantID
	span   keyspace.Span
}

// clipRoute returns the tenant's part of route, or nil if there is none. A shard's bounds may be keys
// of other tenants. The catalog's are not, and the client needs its route.
func (v *tenantView) clipRoute(route *wire.Route) *wire.Route {
	if route.GetShard() == nil {
		return nil
	}
	if route.Shard.ID() == keyspace.CatalogShard {
		return route
	}
	span := route.Shard.Span().Intersect(v.span)
	if span.IsEmpty() {
		return nil
	}
	clipped := route.CloneVT() // The original is shared.
	clipped.Shard.StartKey, clipped.Shard.EndKey = span.Start, span.End
	return clipped
}

func (v *tenantView) filterRoutes(respond func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		response.Route = v.clipRoute(response.Route)
		respond(response)
	}
}

// filterValue replaces each successful response with the result of filter on its value.
func filterValue(respond func(*wire.Response), filter func(value []byte) *wire.Response) func(*wire.Response) {
	return func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK {
			response = setRequestID(filter(response.Value), response.Id)
		}
		respond(response)
	}
}

func (v *tenantView) filterDirectory(value []byte) *wire.Response {
	directory := &wire.Directory{}
	if err := directory.UnmarshalVT(value); err != nil {
		return wire.ErrorResponse(err)
	}
	visible := &wire.Directory{ClusterId: directory.ClusterId}
	for _, route := range directory.Routes {
		if clipped := v.clipRoute(route); clipped != nil {
			visible.Routes = append(visible.Routes, clipped)
		}
	}
	for _, node := range directory.Nodes {
		visible.Nodes = append(visible.Nodes, &wire.Node{Id: node.Id, Address: node.Address, Zone: node.Zone, StartCount: node.StartCount})
	}
	return encodeResponse(visible)
}

// filterControl hides the earlier and later tenants of the same name.
func (v *tenantView) filterControl(value []byte) *wire.Response {
	response := &wire.ControlResponse{}
	if err := response.UnmarshalVT(value); err != nil {
		return wire.ErrorResponse(err)
	}
	if response.Tenant.GetId() != uint64(v.tenant) {
		response.Tenant, response.TenantHidden = nil, response.Tenant != nil
	}
	return encodeResponse(response)
}
