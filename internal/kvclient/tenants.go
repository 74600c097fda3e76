package kvclient

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// TenantInfo describes one incarnation of a tenant. The zero value is no tenant.
type TenantInfo struct {
	ID        keyspace.TenantID
	Name      string
	CreatedAt hlc.Timestamp
	// IsDeleting is set if a deletion had begun, and not committed, when the catalog was read.
	IsDeleting bool
	// HasRecentPredecessor is set if the safe point had not passed the deletion of an earlier tenant of this name when the catalog was read.
	HasRecentPredecessor bool
}

// CheckIdempotencyKeyByName refuses a write that has an idempotency key and no tenant ID, if a predecessor may have applied its first attempt (N3).
// idParameter is the caller's name for the tenant ID.
func (i TenantInfo) CheckIdempotencyKeyByName(idParameter string) error {
	if !i.HasRecentPredecessor {
		return nil
	}
	return wire.InvalidArgumentf("tenant %q was re-created within the retention period, so a write with an idempotency key needs %s: "+
		"pass %d for a new write, or the deleted tenant's ID to repeat a write to that tenant", i.Name, idParameter, i.ID)
}

func decodeTenant(tenant *wire.Tenant) TenantInfo {
	return TenantInfo{
		ID:         keyspace.TenantID(tenant.GetId()),
		Name:       tenant.GetName(),
		CreatedAt:  hlc.Timestamp(tenant.GetCreatedAt()),
		IsDeleting: tenant.GetDeleting(),

		// safeguard: N3-recent-predecessor
		HasRecentPredecessor: tenant.GetPredecessorDeletedAt() != 0,
	}
}

// Tenant addresses a tenant's data within a session. It is immutable and safe for concurrent use.
type Tenant struct {
	session *Session
	name    string
	// pinnedID is the only tenant that the handle may reach, or 0 for whichever has the name.
	pinnedID keyspace.TenantID
	// info is the pinned tenant if the catalog has confirmed its name, else zero.
	info TenantInfo
	// absence is set within one WriteBatch, if the catalog has answered that the pinned tenant does not have the name.
	absence error
}

// Tenant returns a handle for name without any I/O. If id is not 0, operations fail
// with CODE_TENANT_NOT_FOUND rather than reach another tenant of that name.
func (s *Session) Tenant(name string, id keyspace.TenantID) *Tenant {
	if s.scope.ID != 0 {
		id = s.scope.ID
		if name == s.scope.Name {
			return s.PinTenant(s.scope)
		}
	}
	return &Tenant{session: s, name: name, pinnedID: id}
}

// PinTenant returns a handle for a tenant that the catalog has returned. It uses no name cache.
func (s *Session) PinTenant(info TenantInfo) *Tenant {
	return &Tenant{session: s, name: info.Name, pinnedID: info.ID, info: info}
}

// GetSessionTimestamp returns the highest timestamp that the handle's session has seen.
func (t *Tenant) GetSessionTimestamp() hlc.Timestamp { return t.session.Timestamp() }

// CreateTenant creates a tenant with a new ID, or fails with CODE_TENANT_EXISTS.
func (s *Session) CreateTenant(ctx context.Context, name string) (TenantInfo, error) {
	return s.CreateGroupedTenant(ctx, name, "", 0)
}

// CreateGroupedTenant is CreateTenant with a key group rule, as wire.ParseGroupRule takes it.
func (s *Session) CreateGroupedTenant(ctx context.Context, name, delimiter string, depth int64) (TenantInfo, error) {
	_, err := wire.ParseGroupRule(delimiter, depth)
	if err := cmp.Or(wire.ValidateTenantName(name), err); err != nil {
		return TenantInfo{}, err
	}
	response, err := s.changeCatalog(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_CreateTenant{CreateTenant: &wire.CreateTenantRequest{Name: name, GroupDelimiter: delimiter, GroupDepth: depth}},
	})
	if err != nil {
		return TenantInfo{}, err
	}
	info := decodeTenant(response.Tenant)
	s.db.names.insert(info)
	return info, nil
}

// GetTenant returns the tenant that has name now, by a current catalog read.
func (s *Session) GetTenant(ctx context.Context, name string) (TenantInfo, error) {
	info, timestamp, err := s.Tenant(name, 0).resolveName(ctx, 0, s.Timestamp())
	s.Observe(timestamp)
	return info, err
}

// GetTenantAt returns the tenant that had name at timestamp.
func (s *Session) GetTenantAt(ctx context.Context, name string, timestamp hlc.Timestamp) (TenantInfo, error) {
	info, _, err := s.Tenant(name, 0).resolveName(ctx, Explicit(timestamp).Encode(), 0)
	return info, Explicit(timestamp).CorrectError(err)
}

// ListTenants returns all tenants at one timestamp, in name order.
func (s *Session) ListTenants(ctx context.Context) ([]TenantInfo, error) {
	return s.ListTenantsAt(ctx, OptionalTimestamp{})
}

// ListTenantsAt is ListTenants at timestamp at, if that is set.
func (s *Session) ListTenantsAt(ctx context.Context, at OptionalTimestamp) ([]TenantInfo, error) {
	var tenants []TenantInfo
	reservedCount := 0
	for page := (&wire.ListTenantsRequest{At: uint64(at.Encode())}); ; {
		response, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ListTenants{ListTenants: page}})
		if err != nil {
			return nil, at.CorrectError(err)
		}
		// The later pages are reserved in advance, because a list that is refused memory starts again from the first.
		readCount, estimatedCount := len(tenants)+len(response.Tenants), int(s.db.estimatedTenantCount.Load())
		neededCount := max(readCount, reservedCount)
		if response.ResumeName != "" {
			neededCount = max(neededCount, estimatedCount)
		}
		if err := reserveBytes(ctx, (neededCount-reservedCount)*listEntryBytes); err != nil {
			if readCount > estimatedCount {
				s.db.estimatedTenantCount.Store(2 * int64(readCount))
			}
			return nil, err
		}
		reservedCount = neededCount
		for _, tenant := range response.Tenants {
			tenants = append(tenants, decodeTenant(tenant))
		}
		if response.ResumeName == "" {
			s.db.estimatedTenantCount.Store(int64(readCount))
			return tenants, nil
		}
		page = &wire.ListTenantsRequest{StartName: response.ResumeName, At: response.Timestamp}
	}
}

// DeleteTenant deletes the tenant with this name and id (N1), and returns its deleted_at.
func (s *Session) DeleteTenant(ctx context.Context, name string, id keyspace.TenantID) (hlc.Timestamp, error) {
	if err := wire.ValidateTenantName(name); err != nil {
		return 0, err
	}
	if id == 0 {
		return 0, wire.InvalidArgumentf("deleting tenant %q requires its id, which is at least 1", name)
	}
	request := &wire.ControlRequest{Operation: &wire.ControlRequest_DeleteTenant{DeleteTenant: &wire.DeleteTenantRequest{Id: uint64(id), Name: name}}}
	request.RequestId = s.makeChangeID(ctx, request)
	response, err := s.callController(ctx, request)
	if err != nil {
		return 0, err
	}
	s.db.names.remove(name, id)
	return hlc.Timestamp(response.Timestamp), nil
}

// findKnown returns a tenant that has or had the name and matches the pin, or zero. It performs no I/O.
func (t *Tenant) findKnown() TenantInfo {
	if t.info.ID != 0 {
		return t.info
	}
	if info := t.session.db.names.find(t.name); t.matchesPin(info.ID) {
		return info
	}
	return TenantInfo{}
}

// awaitKnown is findKnown after waiting for a resolution of the name that is in progress, so that a burst of requests
// for one name reads the catalog once. It shares only the cache entry: that read may be older than the caller's request.
func (t *Tenant) awaitKnown(ctx context.Context) TenantInfo {
	if info := t.findKnown(); info.ID != 0 {
		return info
	}
	db := t.session.db
	if finished := db.resolutions.find(t.name); finished != nil {
		ctx, cancel := db.runtime.WithTimeout(ctx, maxResolutionWait)
		defer cancel()
		_ = finished.Wait(ctx) // Without a cache entry the caller resolves the name itself.
	}
	if db.listPastTenants != nil && t.findKnown().ID == 0 {
		t.loadName(ctx)
	}
	return t.findKnown()
}

// loadName fills the name cache from the catalog or, if that does not answer in time, from the fallback.
// A stale entry is as safe as any cached one: the fences of a deleted tenant are permanent (N2, N3).
func (t *Tenant) loadName(ctx context.Context) {
	db, timeout, cachedID := t.session.db, maxResolutionWait, t.findKnown().ID
	if db.listPastTenants == nil {
		_, _, _ = t.resolveName(ctx, 0, 0) // It fills the cache.
		return
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(db.runtime.Now())/3)
	}
	catalogContext, cancel := db.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	_, _, err := t.resolveName(catalogContext, 0, 0)
	code := wire.CodeOf(err)
	if err == nil || code == wire.Code_CODE_TENANT_NOT_FOUND || code == wire.Code_CODE_INVALID_ARGUMENT || t.findKnown().ID != cachedID {
		return
	}
	fallbackContext, cancel := db.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	for _, tenant := range db.listPastTenants(fallbackContext, t.name) {
		db.names.insert(decodeTenant(tenant))
	}
}

func (t *Tenant) matchesPin(id keyspace.TenantID) bool { return t.pinnedID == 0 || t.pinnedID == id }

// resolveName reads the catalog at timestamp at or, if that is 0, by a current read above after.
// It also returns the timestamp of that read, even if no tenant matches. The session observes a current absence.
func (t *Tenant) resolveName(ctx context.Context, at, after hlc.Timestamp) (TenantInfo, hlc.Timestamp, error) {
	info, timestamp, err := t.readName(ctx, at, after)
	if err != nil && at == 0 {
		t.session.Observe(timestamp)
	}
	return info, timestamp, err
}

func (t *Tenant) readName(ctx context.Context, at, after hlc.Timestamp) (TenantInfo, hlc.Timestamp, error) {
	if err := wire.ValidateTenantName(t.name); err != nil {
		return TenantInfo{}, 0, err
	}
	db := t.session.db
	cachedID := db.names.find(t.name).ID
	if cachedID == 0 && at == 0 && db.resolutions.begin(t.name, db.runtime) {
		defer db.resolutions.finish(t.name)
	}
	response, err := db.router.Control(ctx, &wire.ControlRequest{
		After:     uint64(after),
		Operation: &wire.ControlRequest_ResolveTenant{ResolveTenant: &wire.ResolveTenantRequest{Name: t.name, At: uint64(at)}},
	})
	if err != nil {
		return TenantInfo{}, 0, err
	}
	info, timestamp := decodeTenant(response.Tenant), hlc.Timestamp(response.Timestamp)
	if err := t.session.checkScope(response); err != nil {
		return TenantInfo{}, timestamp, err
	}
	if info.ID == 0 {
		if at == 0 {
			db.names.remove(t.name, cachedID)
		}
		return TenantInfo{}, timestamp, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"no tenant is named %q at timestamp %d (%s)", t.name, timestamp, timestamp.Time().Format(time.RFC3339Nano))
	}
	db.names.insert(info)
	if !t.matchesPin(info.ID) {
		return TenantInfo{}, timestamp, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"tenant %q does not have ID %d at timestamp %d", t.name, t.pinnedID, timestamp)
	}
	return info, timestamp, nil
}

// resolveID returns the tenant for a request that meets no fence, and so cannot trust the name cache.
func (t *Tenant) resolveID(ctx context.Context) (keyspace.TenantID, error) {
	if t.info.ID != 0 {
		return t.info.ID, nil
	}
	info, _, err := t.resolveName(ctx, 0, t.session.Timestamp())
	return info.ID, err
}
