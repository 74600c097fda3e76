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
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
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
		admissiontest.FillShare(t, config.Account.Small, admission.Owner{})
		stream, err := serveGRPC(t, config).NewStream(ctx, &grpc.StreamDesc{}, pb.Driftproof_Get_FullMethodName)
		require.NoError(t, err)
		require.Equal(t, expected, status.Code(stream.RecvMsg(&pb.GetResponse{})))
	}
}

func TestCallsWithoutATokenLeaveMemoryToOthers(t *testing.T) {
	const capacity = 1 << 20
	config := newUninitializedConfig()
	config.Authenticator, config.Account = auth.NewAuthenticator(auth.Config{}), admission.NewAccount(2*capacity)
	health := healthpb.NewHealthClient(serveGRPC(t, config))
	var lastError error
	for range capacity / admission.GoroutineBytes {
		stream, err := health.Watch(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		_, lastError = stream.Recv()
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(lastError))
	admissiontest.FillShare(t, config.Account.Small, admission.Owner{})
}

func TestIdleWatchesOfAllConnectionsLeaveMemoryToCalls(t *testing.T) {
	const memoryBytes, memoryPerConnection = 64 << 20, 256 << 10
	config := newUninitializedConfig()
	config.Account = admission.NewAccount(admission.MinCapacity)
	health := healthpb.NewHealthClient(serveGRPC(t, config))
	for range memoryBytes / memoryPerConnection {
		stream, err := health.Watch(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	admissiontest.FillShare(t, config.Account.Small, admission.Owner{})
}

func TestPagesOfStalledWatchesLeaveMemoryToTheirTenantsCalls(t *testing.T) {
	const pageBytes = 1 << 20
	account := admission.NewAccount(256 << 20)
	newMemory := func(class admission.Class) *callMemory {
		return newCallMemory(account, &connlimit.Connection{}, nil, "acme", class)
	}
	for err := error(nil); err == nil; {
		polls := &pollMemory{call: newMemory(admission.OpenStreams), pages: map[*admission.Reservation]bool{}}
		_, err = polls.reserve(pageBytes)
	}
	require.NoError(t, newMemory(admission.Requests).Reserve(pageBytes))
}

func TestReflectionRefusesALargeMessage(t *testing.T) {
	stream, err := reflectionpb.NewServerReflectionClient(serveGRPC(t, newUninitializedConfig())).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	_ = stream.Send(&reflectionpb.ServerReflectionRequest{Host: strings.Repeat("h", admission.SmallBytes)}) // Recv returns its error.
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

func TestWaitingLargePutsLeaveMemoryToOtherCalls(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := newLargeValueConfig()
	config.Account = admission.NewAccount(admission.MinCapacity)
	first := serveGRPC(t, config)
	putValue := func(connection *grpc.ClientConn, tenant string, byteCount int) error {
		_, err := pb.NewDriftproofClient(connection).Put(ctx, &pb.PutRequest{Tenant: tenant, Key: []byte("k"), Value: make([]byte, byteCount)})
		return err
	}
	release := admissiontest.FillShare(t, config.Account.Calls, admission.Owner{TenantName: "a"})
	results := make(chan error, 200)
	for range cap(results) {
		go func() { results <- putValue(first, "a", 100_000) }()
	}
	require.Eventually(t, func() bool { return len(results)+int(config.Account.GetWaitCount()) == cap(results) }, time.Minute, time.Millisecond)
	refusedCount := len(results)
	require.Positive(t, refusedCount, "the windows of the waiting calls are unbounded")
	for range refusedCount {
		require.Equal(t, codes.ResourceExhausted, status.Code(<-results))
	}
	require.NoError(t, putValue(first, "a", 100))
	require.NoError(t, putValue(first, "t", 100))
	require.NoError(t, putValue(first, "t", 100_000))
	release()
	for range cap(results) - refusedCount {
		require.NoError(t, <-results)
	}
}
