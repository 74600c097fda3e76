package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/security/auth"
)

func TestCallIsRefusedBeforeItsRequestArrives(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for expected, authenticator := range map[codes.Code]*auth.Authenticator{
		codes.ResourceExhausted: nil, codes.Unauthenticated: auth.NewAuthenticator(auth.Config{}),
	} {
		config := newUninitializedConfig()
		config.Authenticator = authenticator
		require.True(t, config.Budget.TryAcquireSmall(budgetBytes))
		stream, err := serveGRPC(t, config).NewStream(ctx, &grpc.StreamDesc{}, pb.Driftproof_Get_FullMethodName)
		require.NoError(t, err)
		require.Equal(t, expected, status.Code(stream.RecvMsg(&pb.GetResponse{})))
	}
}

func TestCallsWithoutATokenHaveTheirOwnBudget(t *testing.T) {
	const capacity = 1 << 20
	config := newUninitializedConfig()
	config.Authenticator, config.Budget = auth.NewAuthenticator(auth.Config{}), membudget.New(capacity)
	health := healthpb.NewHealthClient(serveGRPC(t, config))
	var lastError error
	for range capacity / callOverheadBytes {
		stream, err := health.Watch(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		_, lastError = stream.Recv()
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(lastError))
	require.True(t, config.Budget.TryAcquireSmall(capacity))
}

func TestIdleWatchesOfAllConnectionsLeaveTheBudgetOfCalls(t *testing.T) {
	const memoryBytes, memoryPerConnection = 64 << 20, 256 << 10
	config := newUninitializedConfig()
	config.Budget = membudget.New(memoryBytes / 15)
	health := healthpb.NewHealthClient(serveGRPC(t, config))
	for range memoryBytes / memoryPerConnection {
		stream, err := health.Watch(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	require.True(t, config.Budget.TryAcquireSmall(config.Budget.GetCapacity()))
}

func TestReflectionRefusesALargeMessage(t *testing.T) {
	stream, err := reflectionpb.NewServerReflectionClient(serveGRPC(t, newUninitializedConfig())).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	_ = stream.Send(&reflectionpb.ServerReflectionRequest{Host: strings.Repeat("h", membudget.SmallBytes)}) // Recv returns its error.
	_, err = stream.Recv()
	require.ErrorContains(t, err, "the limit is 65536")
}

func TestHeaderLinesAreLimitedForEachRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := newLargeValueConfig()
	config.Logger = slog.New(slog.DiscardHandler)
	server := NewHTTPServer(config)
	go func() { _ = ServeHTTP(server, listener) }() // Close ends it.
	defer server.Close()
	isAccepted := func(headerCount int) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
			"http://"+listener.Addr().String()+"/v1/tenants/t/keys/k", strings.NewReader(strings.Repeat("\n", 20_000)))
		require.NoError(t, err)
		for index := range headerCount {
			request.Header.Set(fmt.Sprint("X-", index), "v")
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	}
	for range 3 {
		require.True(t, isAccepted(150))
	}
	require.False(t, isAccepted(2000))
}

func TestWaitingLargePutsOfOneTenantLeaveSmallBytesToOthers(t *testing.T) {
	const capacity = membudget.MinCapacity
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := newLargeValueConfig()
	config.Budget = membudget.New(capacity)
	api := pb.NewDriftproofClient(serveGRPC(t, config))
	putValue := func(tenant string, byteCount int) error {
		_, err := api.Put(ctx, &pb.PutRequest{Tenant: tenant, Key: []byte("k"), Value: make([]byte, byteCount)})
		return err
	}
	grant, err := config.Budget.AdmitRequest(ctx, "a", capacity/5, time.Minute) // It takes the tenant's whole share.
	require.NoError(t, err)
	require.True(t, config.Budget.TryAcquireSmall(capacity*7/8))
	results := make(chan error, (capacity/32+membudget.SmallBytes-1)/membudget.SmallBytes)
	for range cap(results) {
		go func() { results <- putValue("a", 100_000) }()
	}
	require.Eventually(t, func() bool { return config.Budget.IsTenantQueueFull("a") }, time.Minute, time.Millisecond)

	require.Equal(t, codes.ResourceExhausted, status.Code(putValue("a", 100_000)))
	require.Zero(t, config.Budget.GetWaitCount(), "the next put must be refused without a wait")
	require.NoError(t, putValue("t", 100))
	require.NoError(t, putValue("t", 100_000))

	config.Budget.ReleaseSmall(capacity / 8)
	require.False(t, config.Budget.IsTenantQueueFull("a"))
	grant.Release()
	for range cap(results) {
		require.NoError(t, <-results)
	}
}
