package node

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// routerClusterHeader carries the cluster ID on the streams of a node's router. A saved address may
// now belong to a node of another cluster, whose shard and tenant IDs look the same.
const routerClusterHeader = "driftproof-router-cluster-id"

// sendClusterID marks each outgoing stream with this node's cluster.
func sendClusterID(getClusterID func() string) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		return open(metadata.AppendToOutgoingContext(ctx, routerClusterHeader, getClusterID()), description, connection, method, options...)
	})
}

// checkClusterID refuses a stream that sendClusterID marked with another cluster.
func checkClusterID(getClusterID func() string) grpc.ServerOption {
	return grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		for _, expected := range metadata.ValueFromIncomingContext(stream.Context(), routerClusterHeader) {
			if actual := getClusterID(); actual != expected {
				return status.Errorf(codes.FailedPrecondition, "the sender expects cluster ID %.64q, but this node has %q", expected, actual)
			}
		}
		return handle(server, stream)
	})
}
