package server

import (
	"io"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/wire"
)

// failedStream is a messageReader whose reads fail with err.
type failedStream struct{ err error }

func (s failedStream) ReadMessageHeader([]byte) error { return s.err }

func TestTransferThatTimesOutIsUnavailable(t *testing.T) {
	_, err := readMessage(failedStream{status.Error(codes.DeadlineExceeded, "context deadline exceeded")}, 1)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err))
	_, err = readMessage(failedStream{io.ErrUnexpectedEOF}, 1)
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, wire.CodeOf(err))

	recorder := httptest.NewRecorder()
	NewHTTPHandler(newUninitializedConfig()).ServeHTTP(recorder, httptest.NewRequest("PUT", "/v1/tenants/t/keys/k", iotest.ErrReader(os.ErrDeadlineExceeded)))
	requireError(t, recorder, 503, "unavailable")
	require.Contains(t, recorder.Body.String(), "transfer")
}

func TestOversizedGRPCRequestIsTooLarge(t *testing.T) {
	api := pb.NewDriftproofClient(serveGRPC(t, newUninitializedConfig()))
	_, err := api.Put(t.Context(), &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, wire.MaxMessageBytes)})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.Regexp(t, "^too_large: ", status.Convert(err).Message())
}

func TestIdempotencyKeyIsRefusedWhereItHasNoEffect(t *testing.T) {
	handler := NewHTTPHandler(newUninitializedConfig())
	for _, test := range []struct{ method, target, body string }{
		{"POST", "/v1/tokens", `{"role": "admin"}`}, {"POST", "/v1/tenants/t/delete-range", `{"prefix": "YQ=="}`},
		{"POST", "/v1/snapshots", `{"ttl": "1h"}`}, {"POST", "/v1/tenants/t/snapshots", `{"ttl": "1h"}`}, {"DELETE", "/v1/snapshots/1", ""},
	} {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(test.method, test.target, strings.NewReader(test.body))
		request.Header.Set(idempotencyHeader, "once")
		handler.ServeHTTP(recorder, request)
		requireError(t, recorder, 400, "invalid_argument")
		require.Contains(t, recorder.Body.String(), idempotencyHeader)
	}
}
