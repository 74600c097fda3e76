package auth

// A deleted tenant's tokens still read its earlier timestamps. Nobody revokes them, so the nodes do once no such timestamp is readable.

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// revokeUnusableTokens stops early if anyone else appends to the log, so that it competes with neither an operator nor another node.
func (a *Authenticator) revokeUnusableTokens(ctx context.Context) error {
	tenantIDs := a.table.listTenantIDs()
	if len(tenantIDs) == 0 {
		return nil
	}
	isReadable, readAt, err := a.listReadableTenants(ctx)
	if err != nil {
		return err
	}
	for _, tenantID := range slices.DeleteFunc(tenantIDs, func(id uint64) bool { return isReadable[id] }) {
		for _, token := range a.table.listTenantTokens(tenantID) {
			if token.CreatedAt >= readAt { // Its tenant may not have existed yet.
				break
			}
			entryCount := a.table.countEntries()
			if err := a.revokeIfTenantIsDeleted(ctx, token); err != nil || a.table.countEntries() > entryCount+1 {
				return err
			}
		}
	}
	return nil
}

// revokeIfTenantIsDeleted checks the tenant's name too, because a revocation cannot be undone.
func (a *Authenticator) revokeIfTenantIsDeleted(ctx context.Context, token *wire.Token) error {
	ctx, cancel := context.WithTimeout(ctx, wire.DefaultTimeout)
	defer cancel()
	current, err := a.config.ResolveTenant(ctx, token.Tenant.Name)
	if wire.CodeOf(err) != wire.Code_CODE_TENANT_NOT_FOUND && (err != nil || uint64(current.ID) == token.Tenant.Id) {
		return err
	}
	if _, err = a.revokeToken(ctx, token.Id); err == nil {
		a.config.Logger.Info("revoked a token of a deleted tenant, of which nothing is readable any more", "token_id", token.Id, "tenant_id", token.Tenant.Id)
	}
	return err
}

// listReadableTenants returns the tenants that have a hold, or that existed at readAt or at an exact snapshot of the cluster. No other tenant is readable below readAt, now or later (G1).
func (a *Authenticator) listReadableTenants(ctx context.Context) (isReadable map[uint64]bool, readAt uint64, err error) {
	pages, err := a.scanLeader(ctx, []byte(keyspace.SafePointKey), []byte(keyspace.SafePointKey+"\x00"))
	if err != nil || len(pages[0].Items) == 0 {
		return nil, 0, err
	}
	safePoint := &wire.SafePoint{}
	if err := safePoint.UnmarshalVT(pages[0].Items[0].Value); err != nil {
		return nil, 0, fmt.Errorf("decode the safe point: %w", err)
	}
	isReadable, readAt = map[uint64]bool{}, safePoint.Timestamp
	for _, hold := range slices.Concat(safePoint.Holds, safePoint.RetentionHolds) {
		if isReadable[hold.TenantId] = true; hold.TenantId == uint64(keyspace.CatalogTenant) {
			readAt = min(readAt, hold.Timestamp)
		}
	}
	for _, hold := range safePoint.ExactHolds {
		if isReadable[hold.TenantId] = true; hold.TenantId == uint64(keyspace.CatalogTenant) && err == nil {
			err = a.addExistingTenants(ctx, hold.Timestamp, isReadable)
		}
	}
	return isReadable, readAt, cmp.Or(err, a.addExistingTenants(ctx, readAt, isReadable))
}

func (a *Authenticator) addExistingTenants(ctx context.Context, at uint64, isReadable map[uint64]bool) error {
	index := keyspace.TenantIndexSpan()
	for start := index.Start.UserKey(); len(start) > 0; {
		page, err := a.scanLeaderAt(ctx, start, index.End.UserKey(), at)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			isReadable[binary.BigEndian.Uint64(item.Key[len(keyspace.TenantIndexPrefix):])] = true
		}
		start = page.ResumeKey
	}
	return nil
}

// listTenantIDs returns the tenants with a token that is not revoked.
func (t *table) listTenantIDs() (ids []uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for owner := range t.activeIDs {
		if owner.tenantID != 0 {
			ids = append(ids, owner.tenantID)
		}
	}
	return ids
}

// listTenantTokens returns those that are not revoked, the oldest first.
func (t *table) listTenantTokens(tenantID uint64) (tokens []*wire.Token) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, sequence := range t.activeIDs[tokenOwner{tenantID: tenantID}] {
		tokens = append(tokens, t.findEntry(sequence).decodeCreation().Token)
	}
	return tokens
}
