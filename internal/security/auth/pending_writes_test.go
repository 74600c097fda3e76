package auth

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// writePaths start a write of principal, which ends with the result of handle.
var writePaths = map[string]func(*Authenticator, *Principal, *wire.Request, func() *wire.Response){
	"stream": func(a *Authenticator, principal *Principal, write *wire.Request, handle func() *wire.Response) {
		a.GuardStream(context.Background(), principal, func(_ []*wire.Request, respond func(*wire.Response)) { respond(handle()) })([]*wire.Request{write}, func(*wire.Response) {})
	},
	"router": func(_ *Authenticator, principal *Principal, write *wire.Request, handle func() *wire.Response) {
		caller := GuardedCaller{callerFunction(func(context.Context, *wire.Request) *wire.Response { return handle() })}
		_, _ = caller.Call(WithPrincipal(context.Background(), principal), "", write)
	},
}

func TestRevocationIsConfirmedOnlyAfterTheWritesOfItsToken(t *testing.T) {
	checkRevocationWaits(t, wire.TokenRole_TOKEN_ROLE_READ_WRITE, &wire.Tenant{Id: ownTenantID}, &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: ownTenantID})
}

func TestRevocationIsConfirmedOnlyAfterTheControlChangesOfItsToken(t *testing.T) {
	deletion := &wire.ControlRequest{Operation: &wire.ControlRequest_DeleteTenant{DeleteTenant: &wire.DeleteTenantRequest{}}}
	checkRevocationWaits(t, wire.TokenRole_TOKEN_ROLE_ADMIN, nil, &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, Value: wire.Marshal(deletion)})
}

func checkRevocationWaits(t *testing.T, role wire.TokenRole, tenant *wire.Tenant, write *wire.Request) {
	const timeout = 20 * time.Second
	write.TimeoutMs = uint32(timeout.Milliseconds())
	for name, sendWrite := range writePaths {
		for nodeIndex := range 2 {
			for _, test := range []struct {
				code                 wire.Code
				duration, stampedFor time.Duration
			}{
				{wire.Code_CODE_OK, 3500 * time.Millisecond, 3500 * time.Millisecond},
				{wire.Code_CODE_OK, 10 * time.Second, 10 * time.Second},
				{wire.Code_CODE_OUTCOME_UNKNOWN, 0, timeout},
			} {
				synctest.Test(t, func(t *testing.T) {
					f := startRevocationFixture(t, 3)
					node := f.nodes[nodeIndex]
					authenticator := node.authenticator.Load()
					principal, err := authenticator.Authenticate(t.Context(), nil, []string{"Bearer " + f.revokedSecret})
					require.NoError(t, err)
					principal.token.Role, principal.token.Tenant = role, tenant
					startedAt := time.Now()
					go sendWrite(authenticator, principal, write.CloneVT(), func() *wire.Response {
						time.Sleep(test.duration)
						return &wire.Response{Code: test.code}
					})
					synctest.Wait()
					for unconfirmedIDs := f.revokeToken(); len(unconfirmedIDs) > 0; unconfirmedIDs = f.revokeToken() {
						require.Equal(t, []uint64{node.id}, unconfirmedIDs)
						require.Less(t, time.Since(startedAt), test.stampedFor+time.Second/2, "%s: node %d has not confirmed", name, node.id)
					}
					require.GreaterOrEqual(t, time.Since(startedAt), test.stampedFor, "%s: node %d has confirmed early", name, node.id)
				})
			}
		}
	}
}

// delayedCaller responds after its delay, unless the call is canceled.
type delayedCaller time.Duration

func (c delayedCaller) Call(ctx context.Context, _ string, _ *wire.Request) (*wire.Response, error) {
	if !sleep(ctx, time.Duration(c), nil) {
		return nil, ctx.Err()
	}
	return &wire.Response{}, nil
}

// A revocation ends the token's watches, which cancels the renewals of their holds.
func TestCanceledControlChangeIsPendingOnlyUntilItsResponse(t *testing.T) {
	const cancelDelay, timeout = 100 * time.Millisecond, 20 * time.Second
	creation := &wire.ControlRequest{Operation: &wire.ControlRequest_CreateSnapshot{CreateSnapshot: &wire.CreateSnapshotRequest{}}}
	for _, responseDelay := range []time.Duration{time.Second, 10 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := startRevocationFixture(t, 3)
			principal, err := f.nodes[1].authenticator.Load().Authenticate(t.Context(), nil, []string{"Bearer " + f.revokedSecret})
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(WithPrincipal(t.Context(), principal))
			time.AfterFunc(cancelDelay, cancel)
			startedAt := time.Now()
			request := &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, Value: wire.Marshal(creation), TimeoutMs: uint32(timeout.Milliseconds())}
			_, err = GuardedCaller{delayedCaller(responseDelay)}.Call(ctx, "", request)
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, cancelDelay, time.Since(startedAt))

			expected := min(responseDelay, timeout)
			for len(f.revokeToken()) > 0 {
				require.Less(t, time.Since(startedAt), expected+time.Second/2, "the node has not confirmed")
			}
			require.GreaterOrEqual(t, time.Since(startedAt), expected, "the node has confirmed early")
		})
	}
}
