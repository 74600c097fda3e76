package auth

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/wire"
)

// taskLimits bounds one kind of request in progress, for one tenant's tokens and for all tokens but admin. totalCount is below the node's own limit.
type taskLimits struct {
	kind                    string
	tenantCount, totalCount int
}

var (
	controlLimits   = taskLimits{"catalog", 1 << 12, 1 << 15}
	directoryLimits = taskLimits{"directory", 1 << 10, 1 << 13}
	relayLimits     = taskLimits{"relayed", 1 << 11, 7 << 9}
)

// taskLimiter keeps tasks free for other tenants, nodes and administrators. Its zero value is valid.
type taskLimiter struct {
	mutex      sync.Mutex
	totalCount int
	// tenantCounts has no zero value. The tokens without a tenant share ID 0.
	tenantCounts map[uint64]int
}

func (l *taskLimiter) beginRequest(tenantID uint64, limits taskLimits) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := l.tenantCounts[tenantID]; count >= min(limits.tenantCount, limits.totalCount-l.totalCount) {
		return wire.Errorf(wire.Code_CODE_OVERLOADED, "the caller has %d %s requests in progress, and all tokens %d; the limits are %d and %d",
			count, limits.kind, l.totalCount, limits.tenantCount, limits.totalCount)
	}
	if l.tenantCounts == nil {
		l.tenantCounts = map[uint64]int{}
	}
	l.tenantCounts[tenantID]++
	l.totalCount++
	return nil
}

func (l *taskLimiter) endRequest(tenantID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	l.tenantCounts[tenantID]--
	if l.tenantCounts[tenantID] == 0 {
		delete(l.tenantCounts, tenantID)
	}
}

// admitControl counts a token's request that needs a control task until countedRespond is called, or else refuses it.
func (g *guard) admitControl(request *wire.Request, respond func(*wire.Response)) (countedRespond func(*wire.Response), isAdmitted bool) {
	return g.admitTask(&g.authenticator.controlLimiter, controlLimits, request, respond)
}

// findTaskLimiter returns nil unless request is a relay or a directory request that admitTask would count.
func (g *guard) findTaskLimiter(request *wire.Request) (*taskLimiter, taskLimits) {
	switch {
	case (request.RelayToNodeId == 0 && request.Operation != wire.Operation_OPERATION_DIRECTORY) || g.principal.permits(AccessAdmin, false):
		return nil, taskLimits{}
	case request.RelayToNodeId != 0:
		return &g.authenticator.relayLimiter, relayLimits
	}
	return &g.authenticator.directoryLimiter, directoryLimits
}

func (g *guard) admitTask(limiter *taskLimiter, limits taskLimits, request *wire.Request, respond func(*wire.Response)) (countedRespond func(*wire.Response), isAdmitted bool) {
	if g.principal.permits(AccessAdmin, false) {
		return respond, true
	}
	tenantID := g.principal.token.Tenant.GetId()
	if err := limiter.beginRequest(tenantID, limits); err != nil {
		respond(wire.ErrorResponse(err).WithID(request.Id))
		return nil, false
	}
	return func(response *wire.Response) {
		limiter.endRequest(tenantID)
		respond(response)
	}, true
}

// authorizeEncodedControl refuses an operation that the role never permits, because decoding one can take a hundred times its size.
func (p *Principal) authorizeEncodedControl(encoded []byte) error {
	operations := (&wire.ControlRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return wire.InvalidArgumentf("decode the control request: %v", protowire.ParseError(length))
		}
		if operation := operations.ByNumber(number); operation != nil {
			if access := controlAccess[operation.Name()]; !p.permits(access, true) {
				return p.describeDenial(access)
			}
		}
		encoded = encoded[length:]
	}
	return nil
}
