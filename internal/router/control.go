package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Control sends request to the controller and retries until ctx's deadline. A request that changes
// state gets a random request_id for the duration of the call if it has none, and fails with
// CODE_OUTCOME_UNKNOWN if an attempt stays unresolved. Every error is a *wire.Error.
func (r *Router) Control(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	class := classifyControl(request)
	if class == classIdempotent && len(request.RequestId) == 0 {
		request.RequestId = r.newRequestID()
		defer func() { request.RequestId = nil }()
	}
	payload, err := request.MarshalVT()
	if err != nil {
		return nil, wire.InvalidArgumentf("encoding the control request: %v", err)
	}
	response := r.deliverToLeader(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_CONTROL,
		TenantId:  uint64(keyspace.CatalogTenant),
		Value:     payload,
	}, class)
	if err := response.Err(); err != nil {
		return nil, err
	}
	result := &wire.ControlResponse{}
	if err := result.UnmarshalVT(response.Value); err != nil {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "decoding the control response: %v", err)
	}
	return result, nil
}

func classifyControl(request *wire.ControlRequest) retryClass {
	switch request.Operation.(type) {
	case *wire.ControlRequest_ResolveTenant, *wire.ControlRequest_ListTenants, *wire.ControlRequest_ListSnapshots,
		*wire.ControlRequest_GetSafePoint, *wire.ControlRequest_GetStatus, *wire.ControlRequest_ListShards,
		*wire.ControlRequest_GetCatalogInfo, *wire.ControlRequest_GetSettings, *wire.ControlRequest_Report:
		return classReadOnly
	default:
		return classIdempotent
	}
}
