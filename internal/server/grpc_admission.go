package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/security/auth"
)

const (
	// headerOverheadBytes is the memory of a header beside its name and value.
	headerOverheadBytes = 128
	// unreadCallBytes is the cost of a call whose flow-control window can fill without being read.
	unreadCallBytes = callOverheadBytes + membudget.SmallBytes
)

// callAdmission counts each gRPC call from before its first read until its handler returns.
type callAdmission struct {
	config *Config
	// Calls without a known token have their own budgets, so that they displace no others: publicBudget
	// for methods that need none, and lookupBudget while the node looks for the token in the catalog.
	publicBudget, lookupBudget *membudget.Budget
	// streamBudget is for the other callers' health watches and reflection streams, which never have to end.
	streamBudget *membudget.Budget
	// publicBacklog has the responses to the calls in publicBudget, and backlog the others.
	backlog, publicBacklog *responseBacklog
}

func newCallAdmission(config *Config) *callAdmission {
	capacity := config.Budget.GetCapacity()
	return &callAdmission{
		config: config, publicBudget: membudget.New(capacity), lookupBudget: membudget.New(capacity), streamBudget: membudget.New(capacity),
		backlog: newResponseBacklog(capacity), publicBacklog: newResponseBacklog(capacity),
	}
}

// admitCall reserves the call's headers and callOverheadBytes, in knownBudget if its caller is known.
// Unless it fails, the caller takes further memory from budget, and calls release.
func (a *callAdmission) admitCall(ctx context.Context, knownBudget *membudget.Budget) (budget *membudget.Budget, release func(), err error) {
	if a.config.Authenticator != nil && !a.hasKnownCaller(ctx) {
		if method, _ := grpc.Method(ctx); findMethodAccess(method) == auth.AccessPublic {
			release, err = reserveCall(ctx, a.publicBudget, callOverheadBytes)
			return a.publicBudget, release, err
		}
		releaseLookup, err := reserveCall(ctx, a.lookupBudget, unreadCallBytes)
		if err != nil {
			return nil, nil, err
		}
		defer releaseLookup()
		if err := a.authenticateCaller(ctx); err != nil {
			return nil, nil, err
		}
	}
	release, err = reserveCall(ctx, knownBudget, callOverheadBytes)
	return knownBudget, release, err
}

// hasKnownCaller is authenticateCaller without the wait for the catalog.
func (a *callAdmission) hasKnownCaller(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return a.authenticateCaller(ctx) == nil
}

func (a *callAdmission) authenticateCaller(ctx context.Context) error {
	_, err := grpcGuard{a.config.Authenticator}.authorize(ctx, auth.AccessAuthenticated, nil)
	return err
}

func reserveCall(ctx context.Context, budget *membudget.Budget, byteCount int64) (release func(), err error) {
	headers, _ := metadata.FromIncomingContext(ctx)
	for name, values := range headers {
		for _, value := range values {
			byteCount += int64(headerOverheadBytes + len(name) + len(value))
		}
	}
	if !budget.TryAcquireSmall(byteCount) {
		return nil, convertToGRPCError(budget.DescribeShortage(byteCount))
	}
	return func() { budget.ReleaseSmall(byteCount) }, nil
}
