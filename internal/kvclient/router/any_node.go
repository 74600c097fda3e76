package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// DoOnAnyNode is Do for a request that every node can execute. It tries the seeds first, and then the other nodes in ID order.
func (r *Router) DoOnAnyNode(ctx context.Context, request *wire.Request) *wire.Response {
	delivery := r.startDelivery(ctx, request, classifyNodeRequest(request))
	addresses := r.refresher.listAddresses()
	for index := 0; len(addresses) > 0 && delivery.canAttempt(ctx); index++ {
		if response, isFinal := delivery.attemptAt(ctx, addresses[index%len(addresses)]); isFinal {
			return delivery.conclude(response)
		}
		delivery.backOff(ctx)
	}
	return delivery.conclude(delivery.describeFailure(ctx))
}

// classifyNodeRequest is classifyOperation, except that a diagnosis which changes the logging is not read-only.
func classifyNodeRequest(request *wire.Request) retryClass {
	diagnosis := &wire.DiagnosisRequest{}
	if request.Operation == wire.Operation_OPERATION_DIAGNOSE && diagnosis.UnmarshalVT(request.Value) == nil && diagnosis.GetSetLogging() != nil {
		return classIdempotent
	}
	return classifyOperation(request.Operation)
}
