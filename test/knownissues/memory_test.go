//go:build linux && !race

package knownissues_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

// These tests run one at a time, because each makes a node take several hundred megabytes.

var securedNode = localcluster.Config{NodeCount: 1, IsSecure: true}

func TestGRPCCallsWithoutATokenStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFixture(t, securedNode)
	connection, err := grpc.NewClient(f.Nodes[0].Address, f.loadAnonymousCredentials().DialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	peakMiB := f.measurePeakMiB(1, func(ctx context.Context, _ int) {
		for range 100_000 { // No call sends its request.
			_, _ = connection.NewStream(ctx, &grpc.StreamDesc{}, pb.Driftproof_Get_FullMethodName)
		}
		<-ctx.Done()
	})
	require.LessOrEqual(t, peakMiB, maxResidentMiB)
}

func TestIncompleteHTTPHeadersStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFixture(t, securedNode)
	request := []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n")
	for index := range 16_000 {
		request = fmt.Appendf(request, "%04x:\r\n", index)
	}
	dialer := tls.Dialer{Config: f.loadAnonymousCredentials().TLS}
	peakMiB := f.measurePeakMiB(500, func(ctx context.Context, _ int) {
		if connection, err := dialer.DialContext(ctx, "tcp", f.Nodes[0].HTTPAddress); err == nil {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			_, _ = connection.Write(request)
			_, _ = io.Copy(io.Discard, connection)
		}
	})
	require.LessOrEqual(t, peakMiB, maxResidentMiB)
}

// measurePeakWithFrame sends frame repeatedly on each of 16 streams of a read-only token, and reads no response.
func (f *fixture) measurePeakWithFrame(frame []byte) (peakMiB int) {
	dialer := f.createReadOnlyCredentials().NewDialer()
	return f.measurePeakMiB(16, func(ctx context.Context, _ int) {
		stream, err := framingtest.Open(ctx, f.t, dialer, f.Nodes[0].Address, batchwire.ServiceName)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if err != nil {
				return
			}
			stream.SendFrame(frame)
		}
	})
}

func TestEmptyRequestsStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	frame := bytes.Repeat(wire.Marshal(&wire.RequestBatch{Requests: []*wire.Request{{}}}), 256<<10)
	require.LessOrEqual(t, startFixture(t, securedNode).measurePeakWithFrame(frame), maxResidentMiB)
}

func TestRefusedControlRequestsStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	reports := &wire.ReportBatch{Reports: slices.Repeat([]*wire.NodeReport{{}}, 524_000)}
	control := wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ReportBatch{ReportBatch: reports}})
	frame := wire.Marshal(&wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Operation: wire.Operation_OPERATION_CONTROL, Value: control}}})
	require.LessOrEqual(t, startFixture(t, securedNode).measurePeakWithFrame(frame), maxResidentMiB)
}

func TestReflectionCallsStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	const sentBytes = 60 << 20
	f := startFixture(t, securedNode)
	credentials := f.createReadOnlyCredentials()
	transport := &http.Transport{TLSClientConfig: credentials.TLS.Clone(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	// The message is one byte shorter than its prefix declares.
	message := append(binary.BigEndian.AppendUint32([]byte{0}, sentBytes+1), make([]byte, sentBytes)...)
	url := "https://" + f.Nodes[0].Address + reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName
	peakMiB := f.measurePeakMiB(10, func(ctx context.Context, _ int) {
		remainder, _ := io.Pipe()
		context.AfterFunc(ctx, func() { _ = remainder.Close() })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, io.MultiReader(bytes.NewReader(message), remainder))
		if assert.NoError(t, err) {
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {"Bearer " + credentials.Token}}
			if response, err := transport.RoundTrip(request); err == nil {
				_ = response.Body.Close()
			}
		}
		time.Sleep(time.Second)
	})
	require.LessOrEqual(t, peakMiB, maxResidentMiB)
}

func TestMultiGetsWithoutAMajorityStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFixture(t, localcluster.Config{})
	var keys [][]byte
	for index := range 256 {
		keys = append(keys, fmt.Append(nil, index))
	}
	body, err := json.Marshal(map[string]any{"keys": keys})
	require.NoError(t, err)
	path := fmt.Sprintf("/v1/tenants/acme/multi-get?timeout=1m&at=%d", f.tenant.Info().CreatedAt)
	sendMultiGet := func(ctx context.Context) (status int) {
		response, err := f.GetNodeCredentials().SendHTTP(ctx, http.MethodPost, f.Nodes[0].HTTPAddress, path, bytes.NewReader(body))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, sendMultiGet(t.Context()))
	f.Nodes[1].Kill()
	f.Nodes[2].Kill()
	peakMiB := f.measurePeakMiB(700, func(ctx context.Context, _ int) {
		sendMultiGet(ctx)
		time.Sleep(100 * time.Millisecond)
	})
	require.LessOrEqual(t, peakMiB, maxResidentMiB)
}
