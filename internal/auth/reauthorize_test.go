package auth

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

type callerFunction func(context.Context, *wire.Request) *wire.Response

func (f callerFunction) Call(ctx context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	return f(ctx, request), nil
}

func TestRevocationRefusesReadsInProgress(t *testing.T) {
	for operation, expected := range map[wire.Operation]wire.Code{
		wire.Operation_OPERATION_GET: wire.Code_CODE_UNAUTHENTICATED, wire.Operation_OPERATION_SCAN: wire.Code_CODE_UNAUTHENTICATED,
		wire.Operation_OPERATION_HISTORY: wire.Code_CODE_UNAUTHENTICATED, wire.Operation_OPERATION_PUT: wire.Code_CODE_OK,
	} {
		request := &wire.Request{Operation: operation, TenantId: ownTenantID}
		principal := newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_WRITE)
		require.Equal(t, expected, sendGuarded(t, principal, request, func(*wire.Request) *wire.Response {
			principal.revocationSequence.Store(2)
			return &wire.Response{}
		}).Code, "%s on a stream", operation)

		callCount := 0
		caller := GuardedCaller{callerFunction(func(ctx context.Context, _ *wire.Request) *wire.Response {
			callCount++
			GetPrincipal(ctx).revocationSequence.Store(2)
			return &wire.Response{}
		})}
		ctx := WithPrincipal(t.Context(), newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_WRITE))
		for _, expected := range []wire.Code{expected, wire.Code_CODE_UNAUTHENTICATED} {
			response, err := caller.Call(ctx, "", request)
			require.NoError(t, err)
			require.Equal(t, expected, response.Code, "%s through the node's router", operation)
		}
		require.Equal(t, 1, callCount)
	}
}

func TestRevokedAdminCreatesNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		revoker := startAuthenticator(t, catalog)
		config := revoker.config
		config.Send = func(ctx context.Context, request *wire.Request) *wire.Response {
			response, _ := GuardedCaller{callerFunction(catalog.send)}.Call(ctx, "", request) // callerFunction returns no error.
			return response
		}
		outdated := NewAuthenticator(config)
		_, creation := newCreation()
		administrator, err := outdated.createToken(t.Context(), creation)
		require.NoError(t, err)
		_, err = revoker.revokeToken(t.Context(), administrator.token.Id)
		require.NoError(t, err)
		require.NoError(t, administrator.CheckRevocation())

		_, creation = newCreation()
		response := outdated.handleRequest(t.Context(), administrator, &wire.Request{
			Operation: wire.Operation_OPERATION_TOKEN, Value: wire.Marshal(&wire.TokenRequest{Operation: &wire.TokenRequest_Create{Create: creation}}),
		})
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, response.Code)
		require.Len(t, catalog.items, 2)
	})
}
