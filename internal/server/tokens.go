package server

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

const defaultTokenPageLength, maxTokenPageLength = 1000, 10_000

var errNotSecured = wire.InvalidArgumentf("only a secured cluster has tokens")

func describeToken(token *wire.Token, secret string) apijson.Token {
	return apijson.Token{
		ID: token.GetId(), Role: clientauth.FormatRole(token.GetRole()), Tenant: token.GetTenant().GetName(), TenantID: keyspace.TenantID(token.GetTenant().GetId()),
		Description: replaceInvalidUTF8(token.GetDescription()), CreatedAt: hlc.Timestamp(token.GetCreatedAt()), ExpiresAt: token.GetExpiry(), Secret: secret,
	}
}

func encodeToken(token apijson.Token) *pb.Token {
	return &pb.Token{
		Id: token.ID, Role: token.Role, Tenant: token.Tenant, TenantId: uint64(token.TenantID),
		Description: token.Description, CreatedAt: uint64(token.CreatedAt), ExpiresAt: uint64(token.ExpiresAt), Token: token.Secret,
	}
}

// createToken generates the secret on this node, which neither stores nor logs it.
func (c *Config) createToken(ctx context.Context, request *pb.CreateTokenRequest) (apijson.Token, error) {
	if c.Authenticator == nil {
		return apijson.Token{}, errNotSecured
	}
	var ttl time.Duration
	if err := parseOptionalDuration("ttl", request.Ttl, &ttl); err != nil {
		return apijson.Token{}, err
	}
	secret, creation, err := clientauth.NewCreation(request.Role, request.Tenant, request.TenantId, request.Description, ttl)
	if err == nil {
		err = clientauth.SetAfterSequence(ctx, creation, c.Authenticator.ListTokens)
	}
	if err != nil {
		return apijson.Token{}, err
	}
	token, err := c.Authenticator.CreateToken(ctx, auth.GetPrincipal(ctx), creation)
	return describeToken(token, secret), err
}

func (c *Config) decodeCreateToken(in *input) operation {
	var body struct {
		Role        string                `json:"role"`
		Tenant      string                `json:"tenant"`
		TenantID    optionalField[string] `json:"tenant_id"`
		TTL         optionalField[string] `json:"ttl"`
		Description string                `json:"description"`
	}
	in.decodeBody(&body)
	request := &pb.CreateTokenRequest{Role: body.Role, Tenant: body.Tenant, Ttl: body.TTL.getPointer(), Description: body.Description}
	if body.TenantID.IsSet {
		request.TenantId = uint64(in.parseTenantID("tenant_id", body.TenantID.Value))
	}
	return func(ctx context.Context, _ *kvclient.Session) (response, error) {
		token, err := c.createToken(ctx, request)
		return response{status: http.StatusCreated, document: token}, err
	}
}

func (s *grpcService) CreateToken(ctx context.Context, request *pb.CreateTokenRequest) (*pb.Token, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, _ *kvclient.Session) (*pb.Token, error) {
		token, err := s.config.createToken(ctx, request)
		return encodeToken(token), err
	})
}

// listTokens uses the last ID of a page as the token of the next one.
func (c *Config) listTokens(ctx context.Context, limit int, pageToken string) (apijson.TokenPage, error) {
	page := apijson.TokenPage{Tokens: []apijson.Token{}}
	if c.Authenticator == nil {
		return page, errNotSecured
	}
	afterID, err := strconv.ParseUint(cmp.Or(pageToken, "0"), 10, 64)
	if err != nil {
		return page, wire.InvalidArgumentf("page_token is not the next_page_token of a list of tokens")
	}
	listed, err := c.Authenticator.ListTokens(ctx, &wire.ListTokensRequest{AfterId: afterID, Limit: uint32(min(cmp.Or(limit, defaultTokenPageLength), maxTokenPageLength))})
	for _, token := range listed.GetTokens() {
		page.Tokens = append(page.Tokens, describeToken(token, ""))
	}
	if listed.GetHasMore() {
		page.NextPageToken = strconv.FormatUint(page.Tokens[len(page.Tokens)-1].ID, 10)
	}
	return page, err
}

func (c *Config) decodeListTokens(in *input) operation {
	limit := in.getLimit()
	return func(ctx context.Context, _ *kvclient.Session) (response, error) {
		page, err := c.listTokens(ctx, limit, in.query.Get("page_token"))
		return response{document: page}, err
	}
}

func (s *grpcService) ListTokens(ctx context.Context, request *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, _ *kvclient.Session) (*pb.ListTokensResponse, error) {
		page, err := s.config.listTokens(ctx, decodeLimit(request.Limit), request.PageToken)
		response := &pb.ListTokensResponse{NextPageToken: page.NextPageToken}
		for _, token := range page.Tokens {
			response.Tokens = append(response.Tokens, encodeToken(token))
		}
		return response, err
	})
}

// revokeToken returns the nodes that have not confirmed the revocation.
func (c *Config) revokeToken(ctx context.Context, id uint64) ([]*wire.Node, error) {
	if c.Authenticator == nil {
		return nil, errNotSecured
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
