package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// TenantInfo describes one incarnation of a tenant.
type TenantInfo struct {
	ID        TenantID
	Name      string
	CreatedAt Timestamp
	// IsDeleting is set if a deletion had begun, and not committed, when the catalog was read.
	IsDeleting bool
	// HasRecentPredecessor is set if an earlier tenant of this name was deleted within the retention period. A write whose
	// [IdempotencyKey] was first used before this handle was made may then belong to that tenant. It is never set for a tenant's token.
	HasRecentPredecessor bool
}

// Tenant is a handle on one tenant ID. It never reaches another tenant of the same name: once its own
// is deleted, writes and current reads fail with [ErrTenantNotFound], and reads at earlier timestamps
// work until the watermark passes them. It is safe for concurrent use and needs no closing.
type Tenant struct {
	handle *kvclient.Tenant
	info   TenantInfo
}

// Info describes the tenant as it was when the handle was made.
func (t *Tenant) Info() TenantInfo { return t.info }

// CreateTenant creates a tenant, or fails with [ErrTenantExists]. A name has 1 to 128 characters of A-Za-z0-9._-.
func (c *Client) CreateTenant(ctx context.Context, name string) (*Tenant, error) {
	return c.CreateGroupedTenant(ctx, name, "", 0)
}

// Tenant returns a handle on the tenant that has name now. It reads the catalog, so keep the handle.
func (c *Client) Tenant(ctx context.Context, name string) (*Tenant, error) {
	info, err := c.session.GetTenant(ctx, name)
	if err != nil {
		return nil, wrapError(ctx, err)
	}
	return c.newTenant(info), nil
}

// TenantAt returns a handle on the tenant that had name at timestamp, which may have been deleted since.
func (c *Client) TenantAt(ctx context.Context, name string, timestamp Timestamp) (*Tenant, error) {
	info, err := c.session.GetTenantAt(ctx, name, timestamp)
	if err != nil {
		return nil, wrapError(ctx, err)
	}
	return c.newTenant(info), nil
}

// OpenTenant returns a handle without any I/O. info must come from this cluster,
// through [Client.ListTenants] or the [Tenant.Info] of any client.
func (c *Client) OpenTenant(info TenantInfo) *Tenant { return c.newTenant(kvclient.TenantInfo(info)) }

// OpenTenantID returns a handle on the tenant with this name and id without any I/O, so its Info has only those two fields. Each call checks
// them. Unlike [Client.Tenant], it can repeat a write with an [IdempotencyKey] after the tenant's deletion.
func (c *Client) OpenTenantID(name string, id TenantID) (*Tenant, error) {
	if id == 0 {
		return nil, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "the ID of tenant %.128q is 0, but tenant IDs start at 1", name)
	}
	return &Tenant{handle: c.session.Tenant(name, id), info: TenantInfo{ID: id, Name: name}}, nil
}

func (c *Client) newTenant(info kvclient.TenantInfo) *Tenant {
	return &Tenant{handle: c.session.PinTenant(info), info: TenantInfo(info)}
}

// ListTenants returns all tenants at one timestamp, the current one or that of [At], in name order.
func (c *Client) ListTenants(ctx context.Context, options ...ReadOption) ([]TenantInfo, error) {
	tenants, err := c.session.ListTenantsAt(ctx, mergeReadOptions(options).At)
	return convertSlice(tenants, func(info kvclient.TenantInfo) TenantInfo { return TenantInfo(info) }), wrapError(ctx, err)
}

// DeleteTenant deletes the tenant with this name and id, and returns the timestamp of the deletion.
// The ID keeps a delayed call from deleting a later tenant of the same name.
func (c *Client) DeleteTenant(ctx context.Context, name string, id TenantID) (Timestamp, error) {
	timestamp, err := c.session.DeleteTenant(ctx, name, id)
	return timestamp, wrapError(ctx, err)
}
