package auth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestForbiddenControlRequestIsNotDecoded(t *testing.T) {
	const reportCount = 100_000
	reports := &wire.ReportBatch{Reports: slices.Repeat([]*wire.NodeReport{{}}, reportCount)}
	request := &wire.Request{
		Operation: wire.Operation_OPERATION_CONTROL,
		Value:     wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ReportBatch{ReportBatch: reports}}),
	}
	require.Less(t, testing.AllocsPerRun(1, func() {
		response := sendGuarded(t, newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_ONLY), request, acceptRequest)
		require.Equal(t, wire.Code_CODE_PERMISSION_DENIED, response.Code)
	}), float64(reportCount))
}

func TestDeferredListIsAuthorizedAgain(t *testing.T) {
	value := wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ListSnapshots{ListSnapshots: &wire.ListSnapshotsRequest{TenantId: ownTenantID}}})
	request := &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, Value: value}
	for range 2 {
		require.NoError(t, sendGuarded(t, newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_ONLY), request, acceptRequest).Err())
	}
}

func TestControlRequestsOfATenantAreLimitedOverAllStreams(t *testing.T) {
	authenticator := NewAuthenticator(Config{})
	value := wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ListSnapshots{ListSnapshots: &wire.ListSnapshotsRequest{TenantId: ownTenantID}}})
	var finishLast func(*wire.Response)
	sendControl := func(role wire.TokenRole) wire.Code {
		submit := authenticator.GuardStream(t.Context(), newTokenPrincipal(role), func(_ []*wire.Request, respond func(*wire.Response)) { finishLast = respond })
		var code wire.Code
		submit([]*wire.Request{{Operation: wire.Operation_OPERATION_CONTROL, Value: value}}, func(response *wire.Response) { code = response.Code })
		return code
	}
	for range 4096 {
		require.Equal(t, wire.Code_CODE_OK, sendControl(wire.TokenRole_TOKEN_ROLE_READ_ONLY))
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, sendControl(wire.TokenRole_TOKEN_ROLE_READ_WRITE))
	finishLast(&wire.Response{})
	require.Equal(t, wire.Code_CODE_OK, sendControl(wire.TokenRole_TOKEN_ROLE_READ_ONLY))
	require.Equal(t, wire.Code_CODE_OK, sendControl(wire.TokenRole_TOKEN_ROLE_ADMIN))
}

func TestOneTenantLeavesRelaysAndDirectoryRequestsToOthers(t *testing.T) {
	// The counts are the node's own limits.
	for nodeLimit, request := range map[int]*wire.Request{
		1 << 12: {Operation: wire.Operation_OPERATION_PING, RelayToNodeId: 2}, 1 << 14: {Operation: wire.Operation_OPERATION_DIRECTORY},
	} {
		authenticator, pendingCount := NewAuthenticator(Config{}), 0
		sendRequests := func(principal *Principal, count int) {
			submit := authenticator.GuardStream(t.Context(), principal, func(requests []*wire.Request, _ func(*wire.Response)) { pendingCount += len(requests) })
			for range count {
				submit([]*wire.Request{request.CloneVT()}, func(response *wire.Response) { require.Equal(t, wire.Code_CODE_OVERLOADED, response.Code) })
			}
		}
		sendRequests(newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_ONLY), nodeLimit)
		require.LessOrEqual(t, pendingCount, nodeLimit/2)
		other := newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_ONLY)
		other.token.Tenant, pendingCount = &wire.Tenant{Id: ownTenantID + 1}, 0
		sendRequests(other, 100)
		require.Equal(t, 100, pendingCount)
	}
}
