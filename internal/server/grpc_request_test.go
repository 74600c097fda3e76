package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
)

// Only the decoding finds the malformed write, so the code shows whether it has preceded the refusal.
func TestExcessBatchIsRefusedBeforeItIsDecoded(t *testing.T) {
	config := newLargeValueConfig()
	api := pb.NewDriftproofClient(serveGRPC(t, config))
	malformed := &pb.Write{Key: []byte("key"), Delete: true}
	malformed.ProtoReflect().SetUnknown([]byte{0x80}) // This tag is truncated.
	sendBatch := func(tenant string) error {
		_, err := api.WriteBatch(t.Context(), &pb.WriteBatchRequest{Tenant: tenant, Writes: []*pb.Write{malformed}})
		return err
	}
	const decodingError = "the request is not a valid protobuf message"

	release := admissiontest.FillShare(t, config.Account.Small, admission.Owner{TenantName: "t", Class: admission.Requests})
	err := sendBatch("t")
	require.Equal(t, codes.ResourceExhausted, status.Code(err), "%v", err)
	require.ErrorContains(t, sendBatch("other"), decodingError)
	release()
	require.ErrorContains(t, sendBatch("t"), decodingError)
	admissiontest.RequireReleased(t, config.Account)
}
