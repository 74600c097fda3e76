package auth

import (
	"cmp"
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxTokensPerOwner bounds the tokens of one tokenOwner that are not revoked.
	maxTokensPerOwner = 1000
	// maxListLength keeps a list of tokens within one message.
	maxListLength       = 100_000
	maxDescriptionBytes = 256
)

// handleRequest executes OPERATION_TOKEN or OPERATION_TOKEN_SYNC. It blocks until the request's timeout at most.
func (a *Authenticator) handleRequest(ctx context.Context, caller *Principal, request *wire.Request) *wire.Response {
	ctx, cancel := context.WithTimeout(WithPrincipal(ctx, caller), cmp.Or(request.GetTimeout(), wire.DefaultTimeout))
	defer cancel()
	if request.Operation == wire.Operation_OPERATION_TOKEN_SYNC {
		return a.replicator.handleSync(ctx, request.Value)
	}
	decoded := &wire.TokenRequest{}
	if err := decoded.UnmarshalVT(request.Value); err != nil {
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "decode the token request: %v", err)
	}
	return wire.EncodeResult(a.executeRequest(ctx, caller, decoded))
}

func (a *Authenticator) executeRequest(ctx context.Context, caller *Principal, request *wire.TokenRequest) (*wire.TokenResponse, error) {
	switch operation := request.Operation.(type) {
	case *wire.TokenRequest_List:
		return a.ListTokens(ctx, operation.List)
	case *wire.TokenRequest_Create, *wire.TokenRequest_CreateExpiring:
		created, err := a.CreateToken(ctx, caller, cmp.Or(request.GetCreate(), request.GetCreateExpiring()))
		return &wire.TokenResponse{Tokens: []*wire.Token{created}}, err
	case *wire.TokenRequest_RevokeId:
		return a.RevokeAndConfirm(ctx, caller, operation.RevokeId)
	default:
		return nil, wire.InvalidArgumentf("the token request has no operation that this node knows")
	}
}

// CreateToken creates a token for an authorized caller. A repeat returns the same token.
func (a *Authenticator) CreateToken(ctx context.Context, caller *Principal, creation *wire.TokenCreation) (*wire.Token, error) {
	created, err := a.createToken(ctx, creation)
	if err != nil {
		return nil, err
	}
	a.logChange(caller, created)
	return created.token, nil
}

// ListTokens returns one page of the tokens that are neither revoked nor expired.
func (a *Authenticator) ListTokens(ctx context.Context, request *wire.ListTokensRequest) (*wire.TokenResponse, error) {
	if err := a.readLog(ctx); err != nil {
		return nil, err
	}
	limit := int(min(cmp.Or(request.GetLimit(), maxListLength), maxListLength))
	tokens := a.table.listActive(request.GetAfterId(), limit+1)
	response := &wire.TokenResponse{Tokens: tokens[:min(len(tokens), limit)], HasMore: len(tokens) > limit}
	if response.HasMore && request.GetLimit() == 0 {
		return nil, wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED, "more than %d tokens exist; listing them requires a newer client", maxListLength)
	}
	if a.config.VersionGate.IsActive(clusterversion.Guarded) {
		response.EntryCount = new(a.table.countEntries())
	}
	return response, nil
}

// RevokeAndConfirm revokes the token with id for an authorized caller, and asks every node to confirm that. ctx must have a deadline.
func (a *Authenticator) RevokeAndConfirm(ctx context.Context, caller *Principal, id uint64) (*wire.TokenResponse, error) {
	revoked, err := a.revokeToken(ctx, id)
	if err != nil {
		return nil, err
	}
	a.logChange(caller, revoked)
	ctx = WithPrincipal(ctx, nil) // The caller may have revoked its own token.
	nodes, err := a.config.Peers.ListMembers(ctx)
	if err != nil {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "token %d is revoked, but no node has confirmed it: list the nodes: %v", id, err)
	}
	unconfirmed := a.replicator.confirmRevocation(ctx, revoked.revocationSequence.Load(), nodes)
	return &wire.TokenResponse{Tokens: []*wire.Token{revoked.token}, UnconfirmedNodes: unconfirmed}, nil
}

func (a *Authenticator) logChange(caller, changed *Principal) {
	token := changed.token
	a.config.Logger.Info("changed a token", "token_id", token.Id, "revoked", changed.isRevoked(),
		"role", clientauth.FormatRole(token.Role), "tenant_id", token.Tenant.GetId(), "ttl_ms", token.TtlMs, "caller_token_id", caller.token.GetId())
}

func validateCreation(creation *wire.TokenCreation) error {
	token := creation.GetToken()
	role := token.GetRole()
	needsTenant := role == wire.TokenRole_TOKEN_ROLE_READ_WRITE || role == wire.TokenRole_TOKEN_ROLE_READ_ONLY
	switch {
	case len(creation.GetHash()) != len(tokenHash{}):
		return wire.InvalidArgumentf("the hash has %d bytes, expected %d", len(creation.GetHash()), len(tokenHash{}))
	case clientauth.RoleNames[role] == "":
		return wire.InvalidArgumentf("role %d is unknown", role)
	case needsTenant && token.Tenant == nil:
		return wire.InvalidArgumentf("a token with the role %s requires a tenant", clientauth.FormatRole(role))
	case !needsTenant && token.Tenant != nil:
		return wire.InvalidArgumentf("a token with the role %s cannot be limited to a tenant", clientauth.FormatRole(role))
	case len(token.Description) > maxDescriptionBytes:
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the description has %d bytes; the limit is %d", len(token.Description), maxDescriptionBytes)
	case token.TtlMs != 0:
		return clientauth.ValidateTTL(token.TtlMs)
	}
	return nil
}

// checkClusterVersion refuses a token that a node of an earlier build would not understand.
func (a *Authenticator) checkClusterVersion(token *wire.Token) error {
	if (token.TtlMs == 0 && token.Role != wire.TokenRole_TOKEN_ROLE_WRITE_ALL) || a.config.VersionGate.IsActive(clusterversion.Extended) {
		return nil
	}
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "a token with a ttl or the role write-all needs cluster version %d, but version %d is active: "+
		"run 'driftproof cluster upgrade'", clusterversion.Extended, a.config.VersionGate().Active)
}

func (a *Authenticator) createToken(ctx context.Context, creation *wire.TokenCreation) (*Principal, error) {
	if err := validateCreation(creation); err != nil {
		return nil, err
	}
	token := &wire.Token{Role: creation.Token.Role, Description: creation.Token.Description, TtlMs: creation.Token.TtlMs}
	if err := a.checkClusterVersion(token); err != nil {
		return nil, err
	}
	if requested := creation.Token.Tenant; requested != nil {
		tenant, err := a.config.ResolveTenant(ctx, requested.Name)
		if err != nil {
			return nil, err
		}
		if requested.Id != 0 && requested.Id != uint64(tenant.ID) {
			return nil, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q does not have ID %d", requested.Name, requested.Id)
		}
		token.Tenant = &wire.Tenant{Id: uint64(tenant.ID), Name: tenant.Name, CreatedAt: uint64(tenant.CreatedAt)}
	}
	for {
		isRevoked, err := a.revokeExpiredToken(ctx, getOwner(token))
		if err != nil {
			return nil, err
		}
		stored := &wire.TokenCreation{Hash: creation.Hash, Token: token}
		if a.config.VersionGate.IsActive(clusterversion.Guarded) {
			stored.HasCheckedId, stored.AfterSequence = true, creation.AfterSequence
		}
		created, err := a.appendEntry(ctx, &wire.TokenLogEntry{Creation: stored}, func() (*Principal, error) {
			if created, err := a.findCreatedToken(ctx, creation); created != nil || err != nil {
				return created, err
			}
			return nil, a.checkLimit(token)
		})
		// A concurrent creation may have revoked the same token.
		if !isRevoked || wire.CodeOf(err) != wire.Code_CODE_LIMIT_EXCEEDED {
			return created, err
		}
	}
}

// findCreatedToken returns nil and no error only if no entry that was applied before the call is creation.
func (a *Authenticator) findCreatedToken(ctx context.Context, creation *wire.TokenCreation) (*Principal, error) {
	entryCount := a.table.countEntries()
	for a.table.getFingerprintSequence() < entryCount {
		if err := cmp.Or(a.readLogAfter(ctx, a.scanLeader, a.table.getFingerprintSequence), ctx.Err()); err != nil {
			return nil, err
		}
	}
	// The fingerprint is read first, so that a creation that is applied in between does not count as removed.
	// The checkpoint is read last, so that it covers each fingerprint that was dropped.
	wasCreated := a.table.hasFingerprint(creation.Hash)
	switch created, after := a.table.findByHash(tokenHash(creation.Hash)), creation.AfterSequence; {
	case created != nil:
		return created, nil
	case wasCreated:
		return nil, wire.InvalidArgumentf("a token with this hash has been revoked")
	// safeguard: late-token-creation
	case after != nil && (*after < a.table.getCheckpointSequence() || *after > entryCount):
		return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "this creation began at entry %d of the token log, which now covers only entries %d to %d; create a new token",
			*after, a.table.getCheckpointSequence(), entryCount)
	}
	return nil, nil
}

func (a *Authenticator) checkLimit(token *wire.Token) error {
	activeCount := a.table.countActive(getOwner(token))
	if activeCount < maxTokensPerOwner {
		return nil
	}
	owner := "the role " + clientauth.FormatRole(token.Role)
	if token.Tenant != nil {
		owner = fmt.Sprintf("tenant %q", token.Tenant.Name)
	}
	return wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED,
		"%s has %d tokens, and the limit is %d; revoke one that 'driftproof token list' shows", owner, activeCount, maxTokensPerOwner)
}

func (a *Authenticator) revokeToken(ctx context.Context, id uint64) (*Principal, error) {
	sequence := getSequence(id)
	return a.appendEntry(ctx, &wire.TokenLogEntry{RevokedId: sequence}, func() (principal *Principal, err error) {
		if principal = a.table.findByID(sequence); principal == nil && a.table.isRevoked(sequence) {
			principal, err = a.readRemovedToken(ctx, id)
		}
		switch {
		case err != nil:
			return nil, err
		case principal == nil || principal.token.Id != id:
			return nil, wire.InvalidArgumentf("no token has ID %d", id)
		case principal.isRevoked():
			return principal, nil
		}
		return nil, nil
	})
}

// readRemovedToken reads a revoked token that the table no longer has.
// Of one that the catalog has deleted too, nothing shows whether id is right, and a success would hide a mistyped one.
func (a *Authenticator) readRemovedToken(ctx context.Context, id uint64) (*Principal, error) {
	creation, err := a.readCreation(ctx, getSequence(id))
	if err != nil {
		return nil, err
	}
	if creation == nil {
		return nil, wire.InvalidArgumentf("no valid token has ID %d; if the ID is right, its token was revoked long ago", id)
	}
	return a.table.newPrincipal(creation.Token, a.table.lastRevocation.Load()), nil
}

// appendEntry appends entry until findResult, which sees the whole log, returns its effect or an error.
func (a *Authenticator) appendEntry(ctx context.Context, entry *wire.TokenLogEntry, findResult func() (*Principal, error)) (*Principal, error) {
	if err := a.appendLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.appendLock.Release(1)
	if entry.FormatVersion = logFormatVersion; entry.Creation.GetToken().GetTtlMs() != 0 {
		entry.FormatVersion = expiringFormatVersion
	}
	value := wire.Marshal(entry)
	// unknownOutcome replaces any later error, because that attempt may have been applied.
	var unknownOutcome error
	err := a.readLog(ctx)
	for err == nil {
		// The count is read first: the put fails if findResult saw any later entry.
		key := makeLogKey(a.table.countEntries() + 1)
		var result *Principal
		if result, err = findResult(); result != nil {
			return result, nil
		} else if err != nil {
			break
		}
		put := &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Key: key, Value: value, Condition: wire.Condition_CONDITION_ABSENT}
		// safeguard: late-token-append
		switch response := a.commitSteps(ctx, put, makeCheckpointCheck(a.checkpointVersion)); response.Code {
		case wire.Code_CODE_OK:
			err = a.table.applyItem(&wire.Item{Key: key, Value: value, Timestamp: response.Timestamp})
		case wire.Code_CODE_OUTCOME_UNKNOWN:
			unknownOutcome, err = response.Err(), cmp.Or(ctx.Err(), a.readLog(ctx))
		case wire.Code_CODE_CONDITION_FAILED:
			// The log is read after the checkpoint, so the next key is above every entry that this version has deleted.
			if _, a.checkpointVersion, err = a.readCheckpoint(ctx, a.scanLeader); err == nil {
				err = a.readLog(ctx)
			}
		default:
			err = response.Err()
		}
	}
	return nil, cmp.Or(unknownOutcome, err)
}
