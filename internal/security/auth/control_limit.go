package auth

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/wire"
)

// The control requests in progress of one tenant's tokens, and of all tokens but admin, which get half of a node's control tasks.
const maxTenantControlCount, maxTotalControlCount = 1 << 12, 1 << 15

// controlLimiter keeps control tasks free for nodes and administrators. Its zero value is valid.
type controlLimiter struct {
	mutex      sync.Mutex
	totalCount int
	// tenantCounts has no zero value. The tokens without a tenant share ID 0.
	tenantCounts map[uint64]int
}

func (l *controlLimiter) beginRequest(tenantID uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := l.tenantCounts[tenantID]; count >= maxTenantControlCount || l.totalCount >= maxTotalControlCount {
		return wire.Errorf(wire.Code_CODE_OVERLOADED, "the caller has %d catalog requests in progress, and all tokens %d; the limits are %d and %d",
			count, l.totalCount, maxTenantControlCount, maxTotalControlCount)
	}
	if l.tenantCounts == nil {
		l.tenantCounts = map[uint64]int{}
	}
	l.tenantCounts[tenantID]++
	l.totalCount++
	return nil
}

func (l *controlLimiter) endRequest(tenantID uint64) {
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
	if g.principal.permits(AccessAdmin, false) {
		return respond, true
	}
	limiter, tenantID := &g.authenticator.controlLimiter, g.principal.token.Tenant.GetId()
	if err := limiter.beginRequest(tenantID); err != nil {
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
