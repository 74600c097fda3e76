package batchconn

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/wire"
)

// clusterHeader carries the cluster ID that a stream's opener expects. A saved address may
// now belong to a node of another cluster, whose shard and tenant IDs look the same.
const clusterHeader = "driftproof-router-cluster-id"

// attachClusterID marks a new stream with the result of getClusterID, unless that is empty.
func attachClusterID(ctx context.Context, getClusterID func() string) context.Context {
	if getClusterID != nil {
		if id := getClusterID(); id != "" {
			return metadata.AppendToOutgoingContext(ctx, clusterHeader, id)
		}
	}
	return ctx
}

// CheckClusterID refuses the hello of a stream that is for another cluster than actual.
func CheckClusterID(ctx context.Context, actual string) error {
	for _, expected := range metadata.ValueFromIncomingContext(ctx, clusterHeader) {
		if actual != expected {
			return status.Errorf(codes.FailedPrecondition, "the sender expects cluster ID %.64q, but this node has %q", expected, actual)
		}
	}
	return nil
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
