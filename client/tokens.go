package client

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/security/clientauth"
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
	// RoleReadAll is [RoleReadOnly] for every tenant. It also permits listing them, snapshots of the cluster, and backups.
	RoleReadAll Role = "read-all"
	// RoleWriteAll is [RoleReadAll] with the writes of [RoleReadWrite] to every tenant. It needs cluster version 4.
	RoleWriteAll Role = "write-all"
	// RoleMonitor permits the status, the metrics, the dashboard, the slow requests, and the rankings other than that of keys.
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
	// TTL is the time from the token's creation until it expires: 1 second to 10 years, or 0 for never. It needs cluster version 4.
	TTL time.Duration
}

// TokenInfo describes a token without its secret.
type TokenInfo struct {
	ID uint64
	TokenSpec
	CreatedAt Timestamp
	// ExpiresAt is 0 for a token that never expires.
	ExpiresAt Timestamp
}

func convertToken(token *wire.Token) TokenInfo {
	return TokenInfo{ID: token.GetId(), CreatedAt: Timestamp(token.GetCreatedAt()), ExpiresAt: token.GetExpiry(), TokenSpec: TokenSpec{
		Role: Role(clientauth.FormatRole(token.GetRole())), Description: token.GetDescription(), TTL: time.Duration(token.GetTtlMs()) * time.Millisecond,
		Tenant: token.GetTenant().GetName(), TenantID: TenantID(token.GetTenant().GetId()),
	}}
}

// CreateToken returns a new secret for [WithToken], which every node that reaches the catalog accepts at once.
// Another node returns [ErrUnavailable] until it has learned the token from a peer. The cluster receives
// only its hash, so it cannot be shown again. Managing tokens requires a secured cluster and [RoleAdmin].
// It fails with [ErrLimitExceeded] if the tenant, or a role without a tenant, has 1,000 tokens that are neither revoked nor expired.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (secret string, info TokenInfo, err error) {
	secret, creation, err := clientauth.NewCreation(string(spec.Role), spec.Tenant, uint64(spec.TenantID), spec.Description, spec.TTL)
	if err == nil {
		err = clientauth.SetAfterSequence(ctx, creation, c.listTokenPage)
	}
	if err != nil {
		return "", info, err
	}
	request := &wire.TokenRequest{Operation: &wire.TokenRequest_Create{Create: creation}}
	if spec.TTL != 0 {
		request.Operation = &wire.TokenRequest_CreateExpiring{CreateExpiring: creation}
	}
	response, err := c.changeToken(ctx, request)
	if err != nil {
		return "", info, err
	}
	return secret, convertToken(response.Tokens[0]), nil
}

// Revocation is the result of revoking a token.
type Revocation struct {
	Token TokenInfo
	// UnconfirmedNodes may still accept the token. Every other node refuses it, on open connections and after a restart too.
	UnconfirmedNodes []UnconfirmedNode
}

// UnconfirmedNode is a node that was down, unreachable or too slow to confirm a revocation or the loss of a node.
type UnconfirmedNode struct {
	ID uint64
	// Address is its gRPC address.
	Address string
}

func convertUnconfirmedNode(node *wire.Node) UnconfirmedNode {
	return UnconfirmedNode{ID: node.Id, Address: node.Address}
}

// RevokeTokenAndConfirm revokes a token, and waits at most 4 seconds for the nodes to confirm that.
// An unconfirmed node is not an error. A repeat succeeds, and asks the nodes again. A late repeat may return only the token's ID.
func (c *Client) RevokeTokenAndConfirm(ctx context.Context, id uint64) (Revocation, error) {
	response, err := c.changeToken(ctx, &wire.TokenRequest{Operation: &wire.TokenRequest_RevokeId{RevokeId: id}})
	if err != nil {
		return Revocation{}, err
	}
	return Revocation{Token: convertToken(response.Tokens[0]), UnconfirmedNodes: convertSlice(response.UnconfirmedNodes, convertUnconfirmedNode)}, nil
}

// RevokeToken is [Client.RevokeTokenAndConfirm] that fails with [ErrOutcomeUnknown] unless every node has confirmed.
func (c *Client) RevokeToken(ctx context.Context, id uint64) (TokenInfo, error) {
	revocation, err := c.RevokeTokenAndConfirm(ctx, id)
	if unconfirmed := revocation.UnconfirmedNodes; len(unconfirmed) > 0 {
		err = wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN,
			"token %d is revoked, but may still be accepted by the nodes that have not confirmed it: %+v", id, unconfirmed)
	}
	return revocation.Token, err
}

const tokenPageLength = 10_000

// ListTokens returns the tokens that are neither revoked nor expired, in ID order.
func (c *Client) ListTokens(ctx context.Context) ([]TokenInfo, error) {
	tokens := []TokenInfo{}
	for page := (&wire.ListTokensRequest{Limit: tokenPageLength}); ; page.AfterId = tokens[len(tokens)-1].ID {
		response, err := c.listTokenPage(ctx, page)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, convertSlice(response.Tokens, convertToken)...)
		if !response.HasMore {
			return tokens, nil
		}
	}
}

func (c *Client) listTokenPage(ctx context.Context, page *wire.ListTokensRequest) (*wire.TokenResponse, error) {
	return c.sendTokenRequest(ctx, &wire.TokenRequest{Operation: &wire.TokenRequest_List{List: page}})
}

// changeToken returns a response with exactly one token.
func (c *Client) changeToken(ctx context.Context, request *wire.TokenRequest) (*wire.TokenResponse, error) {
	response, err := c.sendTokenRequest(ctx, request)
	if err == nil && len(response.Tokens) != 1 {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the response has %d tokens, expected 1", len(response.Tokens))
	}
	return response, err
}

func (c *Client) sendTokenRequest(ctx context.Context, request *wire.TokenRequest) (*wire.TokenResponse, error) {
	response := c.router.Do(ctx, &wire.Request{Operation: wire.Operation_OPERATION_TOKEN, Value: wire.Marshal(request)})
	decoded := &wire.TokenResponse{}
	if err := response.DecodeResult(decoded); err != nil {
		return nil, wrapError(ctx, err)
	}
	return decoded, nil
}
