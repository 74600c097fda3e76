package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

// Role is what a token permits.
type Role string

const (
	// RoleAdmin permits everything but the protocol between nodes.
	RoleAdmin Role = "admin"
	// RoleReadWrite permits reading and writing one tenant, and managing its snapshots.
	RoleReadWrite Role = "read-write"
	// RoleReadOnly is [RoleReadWrite] without puts and deletes.
	RoleReadOnly Role = "read-only"
	// RoleMonitor permits the status, the metrics and the dashboard.
	RoleMonitor Role = "monitor"
)

// TokenSpec describes what a token is for.
type TokenSpec struct {
	Role Role
	// Tenant is a name. It is required for [RoleReadWrite] and [RoleReadOnly], and empty otherwise.
	Tenant string
	// TenantID is the only tenant that the token reaches. In [Client.CreateToken], 0 selects the one that has the name.
	TenantID TenantID
	// Description has at most 256 bytes.
	Description string
}

// TokenInfo describes a token without its secret.
type TokenInfo struct {
	ID uint64
	TokenSpec
	CreatedAt Timestamp
}

func convertToken(token *wire.Token) TokenInfo {
	return TokenInfo{ID: token.GetId(), CreatedAt: Timestamp(token.GetCreatedAt()), TokenSpec: TokenSpec{
		Role: Role(auth.FormatRole(token.GetRole())), Description: token.GetDescription(),
		Tenant: token.GetTenant().GetName(), TenantID: TenantID(token.GetTenant().GetId()),
	}}
}

// CreateToken returns a new secret for [WithToken], which every node accepts at once. The cluster receives
// only its hash, so it cannot be shown again. Managing tokens requires a secured cluster and [RoleAdmin].
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (secret string, info TokenInfo, err error) {
	token := &wire.Token{Description: spec.Description}
	if token.Role, err = auth.ParseRole(string(spec.Role)); err != nil {
		return "", info, err
	}
	if spec.Tenant != "" || spec.TenantID != 0 {
		token.Tenant = &wire.Tenant{Name: spec.Tenant, Id: uint64(spec.TenantID)}
	}
	secret, hash := auth.GenerateSecret()
	info, err = c.changeToken(ctx, &wire.TokenRequest{Operation: &wire.TokenRequest_Create{Create: &wire.TokenCreation{Hash: hash, Token: token}}})
	if err != nil {
		return "", info, err
	}
	return secret, info, nil
}

// RevokeToken makes each node refuse the token, on open connections too, within about a second of
// being able to read the catalog. A repeat succeeds.
func (c *Client) RevokeToken(ctx context.Context, id uint64) (TokenInfo, error) {
	return c.changeToken(ctx, &wire.TokenRequest{Operation: &wire.TokenRequest_RevokeId{RevokeId: id}})
}

// ListTokens returns the tokens that are not revoked, in ID order.
func (c *Client) ListTokens(ctx context.Context) ([]TokenInfo, error) {
	return c.sendTokenRequest(ctx, &wire.TokenRequest{Operation: &wire.TokenRequest_List{List: &wire.ListTokensRequest{}}})
}

func (c *Client) changeToken(ctx context.Context, request *wire.TokenRequest) (TokenInfo, error) {
	tokens, err := c.sendTokenRequest(ctx, request)
	if err != nil {
		return TokenInfo{}, err
	}
	if len(tokens) != 1 {
		return TokenInfo{}, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the response has %d tokens, expected 1", len(tokens))
	}
	return tokens[0], nil
}

func (c *Client) sendTokenRequest(ctx context.Context, request *wire.TokenRequest) ([]TokenInfo, error) {
	value, _ := request.MarshalVT() // Generated marshalers of proto3 messages never fail.
	response := c.router.Do(ctx, &wire.Request{Operation: wire.Operation_OPERATION_TOKEN, Value: value})
	if err := response.Err(); err != nil {
		return nil, wrapError(ctx, err)
	}
	decoded := &wire.TokenResponse{}
	if err := decoded.UnmarshalVT(response.Value); err != nil {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "decode the token response: %v", err)
	}
	return convertSlice(decoded.Tokens, convertToken), nil
}
