package catalog

import (
	"cmp"
	"context"
	"strings"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// CreateTenant is CreateGroupedTenant without a rule.
func (c *Catalog) CreateTenant(ctx context.Context, origin Origin, name string) (*wire.Tenant, error) {
	return c.CreateGroupedTenant(ctx, origin, name, "", 0)
}

// CreateGroupedTenant gives name a new tenant ID with a key group rule. created_at is the timestamp of the transaction.
func (c *Catalog) CreateGroupedTenant(ctx context.Context, origin Origin, name, delimiter string, depth int64) (*wire.Tenant, error) {
	rule, err := wire.ParseGroupRule(delimiter, depth)
	if err := cmp.Or(wire.ValidateTenantName(name), err); err != nil {
		return nil, err
	}
	nameKey, resultKey, changed := namePrefix+name, makeResultKey(resultCreateTenant, origin.Request), makeNameSubject(name)
	var result *wire.ResultRecord
	var resultVersion hlc.Timestamp
	committedAt, err := c.submit(ctx, origin.After, func(t *transaction) error {
		if result, resultVersion = getRecord[wire.ResultRecord](t, resultKey); result != nil {
			return nil
		}
		if err := c.config.CheckSpace(); err != nil {
			return err
		}
		// A request for a taken name undoes nothing, so concurrent ones need not refuse each other.
		if err := t.admitChangeIf(t.isNameFree(name), origin, changed); err != nil {
			return err
		}
		if t.root.IsRestoring() {
			return errRestoring
		}
		// A refusal is stored too: a delayed attempt must not create the tenant once the name is free.
		result = &wire.ResultRecord{}
		if t.isNameFree(name) {
			result.Tenant = &wire.Tenant{Id: t.issueTenantID(rule), Name: name}
			result.Tenant.PredecessorDeletedAt = t.findPredecessorDeletion(name)
			t.putTenant(result.Tenant)
		}
		t.putResult(resultKey, result)
		return nil
	}, nameKey, resultKey, changed.makeKey())
	switch {
	case err != nil:
		return nil, err
	case result.Tenant == nil:
		return nil, describeExistingTenant(name)
	}
	result.Tenant.CreatedAt = uint64(cmp.Or(resultVersion, committedAt))
	return result.Tenant, nil
}

// isNameFree is false for a name that this transaction frees, so that created_at > the predecessor's deleted_at.
func (t *transaction) isNameFree(name string) bool {
	return t.getCommittedItem(namePrefix+name) == nil && t.getItem(namePrefix+name) == nil
}

func (t *transaction) putTenant(tenant *wire.Tenant) {
	t.put(namePrefix+tenant.Name, tenant)
	t.put(makeIDKey(tenantPrefix, tenant.Id), &wire.Tenant{Name: tenant.Name})
	t.recordIssuedID(tenant.Id)
}

// ResolveTenant returns the tenant that had name at timestamp at, or nil, and the read timestamp (N3).
// With at 0 it is a current read above after.
func (c *Catalog) ResolveTenant(ctx context.Context, name string, at, after hlc.Timestamp) (*wire.Tenant, hlc.Timestamp, error) {
	if err := wire.ValidateTenantName(name); err != nil {
		return nil, 0, err
	}
	item, readAt, err := c.readItem(ctx, namePrefix+name, at, after)
	if err != nil {
		tenant, err := c.findRetainedTenant(ctx, err, at, func(record *wire.TenantRetention) bool { return record.Name == name })
		return tenant, at, err
	}
	if item == nil {
		return nil, readAt, c.CheckAfterRestore(ctx, at)
	}
	tenant, err := decodeTenant(item)
	if err != nil {
		return nil, 0, err
	}
	return tenant, readAt, c.clearExpiredPredecessors(ctx, readAt, tenant)
}

// ReadTenantName returns the name of tenant id, or "" if it does not exist at timestamp at. With at 0 it is a current read.
func (c *Catalog) ReadTenantName(ctx context.Context, id keyspace.TenantID, at hlc.Timestamp) (string, error) {
	item, _, err := c.readItem(ctx, makeIDKey(tenantPrefix, uint64(id)), at, 0)
	if err != nil {
		tenant, err := c.findRetainedTenant(ctx, err, at, func(record *wire.TenantRetention) bool { return record.TenantId == uint64(id) })
		return tenant.GetName(), err
	}
	tenant, err := decodeItem[wire.Tenant](item)
	return tenant.GetName(), err
}

// FindTenantName returns "" if tenant id does not exist, or the catalog does not answer. It needs no controller.
func FindTenantName(ctx context.Context, shardRouter *router.Router, id keyspace.TenantID) string {
	response := shardRouter.Do(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_GET, TenantId: uint64(keyspace.CatalogTenant), Key: []byte(makeIDKey(tenantPrefix, uint64(id))),
	})
	tenant, _ := decodeTenant(&wire.Item{Value: response.Value}) // A refusal has no value.
	return tenant.GetName()
}

// ListAppliedTenants returns the tenant that has name in each replica that answers scan, which is
// router.Router.ScanAppliedCatalog. Each had the name from its created_at on, and may have been deleted since.
func ListAppliedTenants(name string, scan func(start, end []byte) []*wire.Response) (tenants []*wire.Tenant) {
	for _, page := range scan([]byte(namePrefix+name), []byte(namePrefix+name+"\x00")) {
		for _, item := range page.Items {
			if tenant, err := decodeTenant(item); err == nil { // ResolveTenant reports the error.
				tenants = append(tenants, tenant)
			}
		}
	}
	return tenants
}

// TenantPage is part of the tenants at one timestamp, in name order.
type TenantPage struct {
	Tenants   []*wire.Tenant
	Timestamp hlc.Timestamp
	// ResumeName starts the next page. It is empty after the last.
	ResumeName string
}

// ListTenants returns one page from startName. It treats at and after as ResolveTenant does.
func (c *Catalog) ListTenants(ctx context.Context, startName string, at, after hlc.Timestamp) (TenantPage, error) {
	response, err := c.scanPage(ctx, namePrefix, namePrefix+startName, at, after)
	if err == nil && startName == "" {
		err = c.CheckAfterRestore(ctx, at)
	}
	if err != nil {
		return TenantPage{}, err
	}
	page := TenantPage{
		Tenants:    make([]*wire.Tenant, len(response.Items)),
		Timestamp:  hlc.Timestamp(response.Timestamp),
		ResumeName: strings.TrimPrefix(string(response.ResumeKey), namePrefix),
	}
	for index, item := range response.Items {
		if page.Tenants[index], err = decodeTenant(item); err != nil {
			return TenantPage{}, err
		}
	}
	return page, c.clearExpiredPredecessors(ctx, page.Timestamp, page.Tenants...)
}

func decodeTenant(item *wire.Item) (*wire.Tenant, error) {
	tenant, err := decodeItem[wire.Tenant](item)
	if err != nil {
		return nil, err
	}
	tenant.CreatedAt = cmp.Or(tenant.CreatedAt, item.Timestamp)
	return tenant, nil
}

func describeExistingTenant(name string) error {
	return wire.Errorf(wire.Code_CODE_TENANT_EXISTS, "tenant %q already exists", name)
}

func describeMissingTenant(id uint64) error {
	return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "no tenant has ID %d", id)
}
