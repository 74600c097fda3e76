package kvclient

import (
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// deletedTenantError is the CODE_TENANT_NOT_FOUND for a token whose tenant was deleted.
type deletedTenantError struct {
	error
	tenant TenantInfo
}

func (e deletedTenantError) Unwrap() error { return e.error }

// checkScope fails unless a name was resolved to the tenant of the caller's token. The error does not show whether another tenant has the name.
func (s *Session) checkScope(resolution *wire.ControlResponse) error {
	scope := s.scope
	switch {
	case resolution.TokenTenant != nil: // Only the node knows the tenant of a Go client's token.
		scope = decodeTenant(resolution.TokenTenant)
	case scope.ID == 0 || resolution.Tenant.GetId() == uint64(scope.ID):
		return nil
	}
	if hlc.Timestamp(resolution.Timestamp) < scope.CreatedAt {
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"the token is for tenant %q with ID %d, which was created after timestamp %d; it cannot reach an earlier tenant of that name",
			scope.Name, scope.ID, resolution.Timestamp)
	}
	return deletedTenantError{tenant: scope, error: wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
		"the token is for tenant %q with ID %d, which was deleted; a tenant that is re-created under that name needs a new token", scope.Name, scope.ID)}
}
