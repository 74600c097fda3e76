package batchconn

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/wire"
)

// A node ends a stream with FAILED_PRECONDITION or UNAUTHENTICATED only before it has read any request.

// clusterHeader carries the cluster ID that a stream's opener expects. A saved address may
// now belong to a node of another cluster, whose shard and tenant IDs look the same.
const clusterHeader = "driftproof-router-cluster-id"

// SendClusterID marks each outgoing stream with the result of getClusterID, unless that is empty.
func SendClusterID(getClusterID func() string) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if id := getClusterID(); id != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, clusterHeader, id)
		}
		return open(ctx, description, connection, method, options...)
	})
}

// CheckClusterID refuses a stream that SendClusterID marked with another cluster.
func CheckClusterID(getClusterID func() string) grpc.ServerOption {
	return grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		for _, expected := range metadata.ValueFromIncomingContext(stream.Context(), clusterHeader) {
			if actual := getClusterID(); actual != expected {
				return status.Errorf(codes.FailedPrecondition, "the sender expects cluster ID %.64q, but this node has %q", expected, actual)
			}
		}
		return handle(server, stream)
	})
}

// isStreamRefused reports whether cause ended a stream of which the node read nothing.
func isStreamRefused(cause error) bool {
	code := status.Code(cause)
	return code == codes.FailedPrecondition || code == codes.Unauthenticated
}

// convertCallError turns a refusal of the credentials into a response, because no retry can cure it.
func convertCallError(err error) (*wire.Response, error) {
	var refusal interface{ GRPCStatus() *status.Status }
	if !errors.As(err, &refusal) || refusal.GRPCStatus().Code() != codes.Unauthenticated {
		return nil, err
	}
	const code = wire.Code_CODE_UNAUTHENTICATED
	return &wire.Response{Code: code, Message: strings.TrimPrefix(refusal.GRPCStatus().Message(), code.Name()+": ")}, nil
}
