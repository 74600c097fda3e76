package auth

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// tenantView removes the tenants that a token cannot read from its responses.
type tenantView struct {
	// tenant is nil for a token that reads no tenant. span is then unused.
	tenant *wire.Tenant
	span   keyspace.Span
}

func newTenantView(tenant *wire.Tenant) *tenantView {
	return &tenantView{tenant: tenant, span: keyspace.TenantSpan(keyspace.TenantID(tenant.GetId()))}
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
	if v.tenant == nil || span.IsEmpty() {
		return nil
	}
	clipped := route.CloneVT() // The original is shared.
	clipped.Shard.StartKey, clipped.Shard.EndKey = span.Start, span.End
	return clipped
}

// makePlaceholderRoutes sends the keys of all other tenants to the catalog's nodes, under shard ID 0. A request
// for one then gets CODE_PERMISSION_DENIED at once, where it would time out without a route.
func (v *tenantView) makePlaceholderRoutes(catalog *wire.Descriptor) []*wire.Route {
	if v.tenant == nil {
		return []*wire.Route{{Shard: &wire.Descriptor{StartKey: catalog.EndKey, Replicas: catalog.Replicas}}}
	}
	routes := []*wire.Route{{Shard: &wire.Descriptor{StartKey: catalog.EndKey, EndKey: v.span.Start, Replicas: catalog.Replicas}}}
	if len(v.span.End) > 0 {
		routes = append(routes, &wire.Route{Shard: &wire.Descriptor{StartKey: v.span.End, Replicas: catalog.Replicas}})
	}
	return routes
}

func (v *tenantView) filterRoutes(respond func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		if response.Route != nil {
			response.Route = v.clipRoute(response.Route)
		}
		respond(response)
	}
}

// filterValue replaces each successful response with the result of filter.
func filterValue(respond func(*wire.Response), filter func(*wire.Response) *wire.Response) func(*wire.Response) {
	return func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK {
			response = filter(response).WithID(response.Id)
		}
		respond(response)
	}
}

// restrictDirectoryRequest selects the tenant's keys, so that the page's resume key is one of them.
func (v *tenantView) restrictDirectoryRequest(request *wire.Request) {
	span := v.span.Intersect(keyspace.Span{Start: request.Key, End: request.EndKey})
	if v.tenant == nil || span.IsEmpty() {
		span = keyspace.TenantSpan(keyspace.CatalogTenant)
	}
	request.Key, request.EndKey = span.Start, span.End
}

func (v *tenantView) filterDirectory(page *wire.Response) *wire.Response {
	directory := &wire.Directory{}
	if err := directory.UnmarshalVT(page.Value); err != nil {
		return wire.ErrorResponse(err)
	}
	visible := &wire.Directory{ClusterId: directory.ClusterId, RemovedNodeIds: directory.RemovedNodeIds}
	for _, route := range directory.Routes {
		if clipped := v.clipRoute(route); clipped != nil {
			visible.Routes = append(visible.Routes, clipped)
		}
		if route.GetShard().GetShardId() == uint64(keyspace.CatalogShard) {
			visible.Routes = append(visible.Routes, v.makePlaceholderRoutes(route.Shard)...)
		}
	}
	for _, node := range directory.Nodes {
		visible.Nodes = append(visible.Nodes, &wire.Node{Id: node.Id, Address: node.Address, Zone: node.Zone, StartCount: node.StartCount})
	}
	return &wire.Response{Value: wire.Marshal(visible), ResumeKey: page.ResumeKey}
}

// filterResolution hides whether an earlier or a later tenant has the same name.
func (v *tenantView) filterResolution(encoded *wire.Response) *wire.Response {
	response := &wire.ControlResponse{}
	if err := response.UnmarshalVT(encoded.Value); err != nil {
		return wire.ErrorResponse(err)
	}
	if response.Tenant.GetId() != v.tenant.Id {
		response.Tenant, response.TenantHidden, response.TokenTenant = nil, true, v.tenant
	}
	return wire.EncodeResult(response, nil)
}
