// Package auth authenticates the callers of a secured node and decides what each may do.
//
// A caller is a node, by its certificate, or the holder of a bearer token. The catalog stores the
// hashes of the tokens, and every node keeps a copy, so that no request with a known token waits
// for the catalog. docs/security.md is the manual, and journal/decisions/security.md has the reasons.
package auth

import (
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// Access is what an endpoint or an operation requires of its caller.
type Access uint8

const (
	// AccessAdmin is the zero value, so that an endpoint is restricted unless it declares otherwise.
	AccessAdmin Access = iota
	// AccessNode requires a node certificate.
	AccessNode
	// AccessMonitor shows the state of the cluster, and no tenant's data.
	AccessMonitor
	// AccessReadAll reads what all tenants share: their list, the settings and the snapshots of the cluster, which it also manages.
	AccessReadAll
	// AccessWrite changes one tenant's keys.
	AccessWrite
	// AccessRead reads one tenant, and manages its snapshots.
	AccessRead
	// AccessAuthenticated requires any valid credential.
	AccessAuthenticated
	// AccessPublic requires no credential.
	AccessPublic
)

// Principal is an authenticated caller.
type Principal struct {
	// token is immutable. It is nil for a node, which may do everything.
	token *wire.Token
	// revocationSequence is at or above the sequence number of the entry that revoked the token, or 0. It never returns to 0.
	revocationSequence atomic.Uint64
	// table is nil for a node.
	table  *table
	writes pendingWrites
}

var nodePrincipal = &Principal{}

// ErrNodeOnly refuses the node protocol to a caller without a node certificate.
var ErrNodeOnly = wire.Errorf(wire.Code_CODE_PERMISSION_DENIED, "the request requires a node certificate of this cluster (--cert-dir)")

type principalKey struct{}

// WithPrincipal returns a context for the requests of principal.
func WithPrincipal(ctx context.Context, principal *Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns nil on an unsecured node, and for a public endpoint.
func GetPrincipal(ctx context.Context) *Principal {
	principal, _ := ctx.Value(principalKey{}).(*Principal)
	return principal
}

// GetTenant returns the only tenant that the principal may reach, or the zero value if it has no such limit.
func (p *Principal) GetTenant() kvclient.TenantInfo {
	tenant := p.token.GetTenant()
	return kvclient.TenantInfo{ID: keyspace.TenantID(tenant.GetId()), Name: tenant.GetName(), CreatedAt: hlc.Timestamp(tenant.GetCreatedAt())}
}

// GetMemoryOwner returns whom the principal's requests count toward, whichever tenant they name, because large
// ones are authorized only once they have arrived. It is nil if p is nil, a node or an administrator.
func (p *Principal) GetMemoryOwner() *admission.Owner {
	switch {
	case p == nil || p.permits(AccessAdmin, false):
		return nil
	case p.token.Tenant != nil:
		return &admission.Owner{TenantID: p.token.Tenant.Id}
	}
	return &admission.Owner{TokenID: p.token.Id}
}

// isReadAll reports whether the principal reads every tenant without being an administrator, which limits the snapshots that it releases.
func (p *Principal) isReadAll() bool {
	return p.permits(AccessReadAll, false) && !p.permits(AccessAdmin, false)
}

// NewSession returns a session of db with the principal's limits. p may be nil.
func (p *Principal) NewSession(db *kvclient.DB, after hlc.Timestamp) *kvclient.Session {
	if p == nil {
		return db.NewSession(after)
	}
	return db.NewScopedSession(after, p.GetTenant(), p.isReadAll())
}

// IsNode reports whether the caller has proved a node certificate. p may be nil.
func (p *Principal) IsNode() bool { return p == nodePrincipal }

func (p *Principal) isRevoked() bool { return p.revocationSequence.Load() != 0 }

func (p *Principal) isSuspended() bool {
	ids := p.table.suspendedIDs.Load()
	return ids != nil && ids.Bit(int(getSequence(p.token.Id))) == 1
}

// CheckValidity fails once the principal's token is revoked or has expired, and while this node cannot tell whether it is.
func (p *Principal) CheckValidity() error {
	if p.token == nil {
		return nil
	}
	if err := p.checkExpiry(); err != nil {
		return err
	}
	if p.isRevoked() {
		return wire.Errorf(wire.Code_CODE_UNAUTHENTICATED, "token %d has been revoked", p.token.Id)
	}
	if p.isSuspended() {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "another node reports token %d as revoked, and this node cannot read the catalog", p.token.Id)
	}
	if cause := p.table.refusalCause.Load(); cause != nil {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
			"this node %s, so it cannot check whether token %d is revoked; use another node, or a node certificate (--cert-dir)", *cause, p.token.Id)
	}
	return nil
}

// Authorize checks a request that addresses the tenant with name and, unless it is 0, id. name is empty for the cluster.
func (p *Principal) Authorize(access Access, name string, id keyspace.TenantID) error {
	tenant := p.GetTenant()
	if !p.permits(access, name == tenant.Name && (id == 0 || id == tenant.ID)) {
		return p.describeDenial(access)
	}
	return nil
}

// permits denies everything to a role that this version does not know.
func (p *Principal) permits(access Access, isOwnTenant bool) bool {
	if p.token == nil || access == AccessPublic || access == AccessAuthenticated {
		return true
	}
	switch p.token.Role {
	case wire.TokenRole_TOKEN_ROLE_ADMIN:
		return access != AccessNode
	case wire.TokenRole_TOKEN_ROLE_MONITOR:
		return access == AccessMonitor
	case wire.TokenRole_TOKEN_ROLE_READ_ALL:
		return access == AccessRead || access == AccessReadAll
	case wire.TokenRole_TOKEN_ROLE_WRITE_ALL:
		return access == AccessRead || access == AccessReadAll || access == AccessWrite
	case wire.TokenRole_TOKEN_ROLE_READ_WRITE:
		return isOwnTenant && (access == AccessRead || access == AccessWrite)
	case wire.TokenRole_TOKEN_ROLE_READ_ONLY:
		return isOwnTenant && access == AccessRead
	default:
		return false
	}
}

func (p *Principal) describeDenial(access Access) error {
	switch tenant := p.token.Tenant; {
	case access == AccessNode:
		return ErrNodeOnly
	case tenant != nil:
		return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED, "token %d permits only %s access to tenant %q with ID %d",
			p.token.Id, clientauth.FormatRole(p.token.Role), tenant.Name, tenant.Id)
	default:
		return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED, "token %d has the role %s, which does not permit the request",
			p.token.Id, clientauth.FormatRole(p.token.Role))
	}
}
