package kv

import (
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// checkScope fails if a name was resolved to another tenant than that of the caller's token.
func (s *Session) checkScope(resolution *wire.ControlResponse) error {
	scope := s.scope
	switch {
	case resolution.TokenTenant != nil: // Only the node knows the tenant of a Go client's token.
		scope = decodeTenant(resolution.TokenTenant)
	case scope.ID == 0 || resolution.Tenant == nil || resolution.Tenant.Id == uint64(scope.ID):
		return nil
	}
	if hlc.Timestamp(resolution.Timestamp) < scope.CreatedAt {
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"the token is for tenant %q with ID %d, which was created after timestamp %d; it cannot reach an earlier tenant of that name",
			scope.Name, scope.ID, resolution.Timestamp)
	}
	return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
		"the token is for tenant %q with ID %d, which was deleted; the tenant that was re-created under that name needs a new token", scope.Name, scope.ID)
}
