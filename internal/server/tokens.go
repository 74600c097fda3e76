package server

import (
	"context"
	"strconv"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// revokeToken returns the nodes that have not confirmed the revocation.
func (c *Config) revokeToken(ctx context.Context, id uint64) ([]*wire.Node, error) {
	if c.Authenticator == nil {
		return nil, wire.InvalidArgumentf("only a secured cluster has tokens")
	}
	revocation, err := c.Authenticator.RevokeAndConfirm(ctx, auth.GetPrincipal(ctx), id)
	return revocation.GetUnconfirmedNodes(), err
}

func (c *Config) decodeRevokeToken(in *input) operation {
	id, err := strconv.ParseUint(in.variables.id, 10, 64)
	if err != nil { // The text is not quoted, because it may be the token itself.
		in.failf("the token ID is not a number; 'driftproof token list' shows the IDs")
	}
	return func(ctx context.Context, _ *kvclient.Session) (response, error) {
		unconfirmed, err := c.revokeToken(ctx, id)
		return response{document: apijson.NewRevocation(unconfirmed)}, err
	}
}

func (s *grpcService) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, _ *kvclient.Session) (*pb.RevokeTokenResponse, error) {
		unconfirmed, err := s.config.revokeToken(ctx, request.Id)
		response := &pb.RevokeTokenResponse{}
		for _, node := range unconfirmed {
			response.UnconfirmedNodes = append(response.UnconfirmedNodes, &pb.RevokeTokenResponse_UnconfirmedNode{Id: node.Id, Address: node.Address})
		}
		return response, err
	})
}
