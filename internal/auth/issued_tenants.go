package auth

// A shard accepts a write to any tenant ID without a fence, and the tenant that later got an unissued ID would inherit the data.
// A tenant's token holds an issued ID, so only the writes of an admin token need this check.

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// appliedRootDelay is how long a lookup waits for the catalog's leader before it asks every replica.
const appliedRootDelay = 500 * time.Millisecond

// issuedTenants caches the catalog's last_tenant_id, which never decreases.
type issuedTenants struct {
	config *Config
	// lastSequence <= last_tenant_id.
	lastSequence atomic.Uint64
	// lookups runs one lookup at a time, however many writes wait.
	lookups singleflight.Group
}

func (t *issuedTenants) contains(tenantID uint64) bool {
	return keyspace.TenantID(tenantID).Sequence() <= t.lastSequence.Load()
}

// checkID fails with CODE_TENANT_NOT_FOUND if tenantID had not been issued before the call, and with CODE_UNAVAILABLE if that is unknown.
func (t *issuedTenants) checkID(ctx context.Context, tenantID uint64) error {
	var err error
	// The first lookup may have begun before the call.
	for lookupCount := 0; lookupCount < 2 && err == nil && !t.contains(tenantID); lookupCount++ {
		if err = ctx.Err(); err != nil {
			break
		}
		select {
		case result := <-t.lookups.DoChan("", func() (any, error) { return nil, t.lookUpSequence() }):
			err = result.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	switch {
	case t.contains(tenantID):
		return nil
	case err != nil:
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "this node cannot confirm that tenant ID %d has been issued: %v", tenantID, err)
	}
	return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant ID %d has not been issued", tenantID)
}

// lookUpSequence raises lastSequence. It fails unless the catalog's leader has answered, because any other replica may lag.
func (t *issuedTenants) lookUpSequence() error {
	err := t.config.CheckReady()
	if err != nil {
		return err
	}
	leaderResult := make(chan error, 1)
	go func() { leaderResult <- t.readCurrentRoot() }()
	select {
	case err = <-leaderResult:
	case <-time.After(appliedRootDelay): // The read continues, so a slow leader's answer admits the write's next attempt.
		err = context.DeadlineExceeded
	}
	if err != nil && t.config.ScanApplied != nil {
		t.readAppliedRoots()
	}
	return err
}

func (t *issuedTenants) readCurrentRoot() error {
	ctx, cancel := context.WithTimeout(context.Background(), wire.DefaultTimeout)
	defer cancel()
	response := t.config.Send(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_GET, TenantId: uint64(keyspace.CatalogTenant), Key: []byte(keyspace.CatalogRootKey), RequireQuorum: true,
	})
	if response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_KEY_NOT_FOUND {
		return response.Err()
	}
	return t.applyRoot(response.Value)
}

func (t *issuedTenants) readAppliedRoots() {
	ctx, cancel := context.WithTimeout(context.Background(), appliedPageTimeout)
	defer cancel()
	for _, page := range t.config.ScanApplied(ctx, []byte(keyspace.CatalogRootKey), []byte(keyspace.CatalogRootKey+"\x00")) {
		for _, item := range page.Items {
			_ = t.applyRoot(item.Value) // The lookup has failed already.
		}
	}
}

func (t *issuedTenants) applyRoot(encoded []byte) error {
	root := &wire.CatalogRoot{}
	if err := root.UnmarshalVT(encoded); err != nil {
		return err
	}
	for known := t.lastSequence.Load(); known < root.LastTenantId; known = t.lastSequence.Load() {
		t.lastSequence.CompareAndSwap(known, root.LastTenantId)
	}
	return nil
}

// needsTenantCheck takes an authorized request.
func (g *guard) needsTenantCheck(request *wire.Request) bool {
	token := g.principal.token
	return token != nil && token.Tenant == nil && request.IsWrite() && !g.authenticator.issuedTenants.contains(request.TenantId)
}

// submitCheckedWrites submits each of writes once its tenant ID is known to be issued. The wait counts toward its timeout.
func (g *guard) submitCheckedWrites(writes []*wire.Request, respond func(*wire.Response)) {
	receivedAt, refusals := time.Now(), map[uint64]error{}
	for _, write := range writes {
		deadline := receivedAt.Add(cmp.Or(write.GetTimeout(), wire.DefaultTimeout))
		ctx, cancel := context.WithDeadline(g.ctx, deadline)
		if refusals[write.TenantId] == nil {
			refusals[write.TenantId] = g.authenticator.issuedTenants.checkID(ctx, write.TenantId)
		}
		err := refusals[write.TenantId]
		if err == nil && ctx.Err() != nil {
			err = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the write ended during the check of tenant ID %d: %v", write.TenantId, ctx.Err())
		}
		cancel()
		if err := cmp.Or(g.principal.CheckRevocation(), err); err != nil {
			respond(wire.ErrorResponse(err).WithID(write.Id))
			continue
		}
		write.TimeoutMs = uint32(max(time.Until(deadline).Milliseconds(), 1))
		g.submit([]*wire.Request{write}, respond)
	}
}
