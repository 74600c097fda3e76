package batchconn

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

// attachHeaders marks a new stream of a node, and adds the result of config.GetClusterID unless that is empty.
func attachHeaders(ctx context.Context, config Config) context.Context {
	if config.Local != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, batchwire.NodeHeader, "1")
	}
	if config.GetClusterID != nil {
		if id := config.GetClusterID(); id != "" {
			return metadata.AppendToOutgoingContext(ctx, batchwire.ClusterHeader, id)
		}
	}
	return ctx
}

// resolveCallError leaves the refusal of a node's own certificate an error, like any failed connection. It says nothing about the
// credentials of the request's sender, and another node may pass the request on.
func (p *Pool) resolveCallError(err error) (*wire.Response, error) {
	if p.config.Local != nil {
		return nil, err
	}
	return convertCallError(err)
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
