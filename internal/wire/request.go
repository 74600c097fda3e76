package wire

import "github.com/driftproof/driftproof/internal/keyspace"

// IsSheddable reports whether an overloaded node may refuse the request. The catalog's and
// administrative requests are exempt, because cleanup and rebalancing must continue under overload.
func (r *Request) IsSheddable() bool {
	return r.TenantId != uint64(keyspace.CatalogTenant) && r.Operation <= Operation_OPERATION_READ_TIMESTAMP
}

// IsRateLimited reports whether the request counts toward its tenant's rate limit. A timestamp read
// only names the first tenant of its span, and may be part of a snapshot of the whole cluster.
func (r *Request) IsRateLimited() bool {
	return r.IsSheddable() && r.Operation != Operation_OPERATION_READ_TIMESTAMP
}
