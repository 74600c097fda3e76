package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const readBackPageItems = 1000

// tenant is one incarnation.
type tenant struct {
	handle    *client.Tenant
	id        keyspace.TenantID
	createdAt hlc.Timestamp
	// scope is covered by the checksum of each of the tenant's values.
	scope uint64
}

// checkVersion checks one value that a read at timestamp at returned.
func (t *tenant) checkVersion(key, value []byte, version, at hlc.Timestamp) error {
	if version > at || version <= t.createdAt {
		return newWrongAnswer("key %q in tenant %d has version %d, outside (created_at %d, read timestamp %d]", key, t.id, version, t.createdAt, at)
	}
	if !isValueValid(value, t.scope, key) {
		return newWrongAnswer("key %q in tenant %d has %d bytes at version %d that fail their checksum", key, t.id, len(value), version)
	}
	return nil
}

func newTenant(handle *client.Tenant) *tenant {
	return &tenant{handle: handle, id: handle.Info().ID, createdAt: handle.Info().CreatedAt}
}

// openTenants returns the tenants that all processes share. Each process creates its part.
func (c *clusterRun) openTenants(ctx context.Context, count int) ([]*tenant, error) {
	tenants := make([]*tenant, count)
	err := c.forEach(ctx, "create tenants", count, func(ctx context.Context, _ *rand.Rand, index int) (err error) {
		if c.isOwner(index) {
			tenants[index], err = c.createTenant(ctx, strconv.Itoa(index))
		}
		return err
	})
	if err != nil || c.ProcessCount == 1 {
		return tenants, err
	}
	if err := c.WaitForProcesses(ctx, "created"); err != nil {
		return nil, err
	}
	return tenants, c.resolveTenants(ctx, tenants)
}

// resolveTenants fills tenants from one listing, where a lookup of each would cost the catalog tenants times processes reads.
func (c *clusterRun) resolveTenants(ctx context.Context, tenants []*tenant) error {
	var handles map[string]*client.Tenant
	err := c.retry(ctx, func(ctx context.Context) (err error) {
		handles, err = c.session.listTenants(ctx, c.namePrefix)
		return err
	})
	if err != nil {
		return fmt.Errorf("list the tenants: %w", err)
	}
	for index := range tenants {
		name := c.namePrefix + strconv.Itoa(index)
		if handles[name] == nil {
			return fmt.Errorf("tenant %q is not listed; every process needs the same --tenants", name)
		}
		tenants[index] = newTenant(handles[name])
	}
	return nil
}

// createTenant retries through failures. Its name is unique to the run, so an existing tenant is from an earlier attempt.
func (c *clusterRun) createTenant(ctx context.Context, suffix string) (*tenant, error) {
	var handle *client.Tenant
	err := c.retry(ctx, func(ctx context.Context) (err error) {
		handle, err = c.session.openTenant(ctx, history.KindCreateTenant, c.namePrefix+suffix)
		if wire.CodeOf(err) == wire.Code_CODE_TENANT_EXISTS {
			handle, err = c.session.openTenant(ctx, history.KindResolveTenant, c.namePrefix+suffix)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return newTenant(handle), nil
}

// readBack scans [start, end) of t for the durability check. After a failure it continues at a fresh timestamp. exchange may be nil.
func (c *clusterRun) readBack(ctx context.Context, t *tenant, start, end []byte, phase *progress, exchange *pageExchange) error {
	position := &cursor{tenant: t, isFinal: true, start: start, end: end, limit: readBackPageItems}
	for !position.isDone {
		start = position.computeNextKey()
		err := c.retrySince(ctx, phase.getLastSuccess, func(ctx context.Context) error {
			_, err := c.session.scanPage(ctx, position)
			if err != nil {
				position = &cursor{tenant: t, isFinal: true, start: start, end: end, limit: readBackPageItems}
			}
			return err
		})
		if err == nil && exchange != nil {
			err = exchange.sendPage(ctx, start, position)
		}
		if err != nil {
			return err
		}
		phase.recordSuccess()
	}
	return nil
}

// finishWrites waits for the last write of every process.
func (c *clusterRun) finishWrites(ctx context.Context) error {
	if c.OnStop != nil {
		c.OnStop()
	}
	return c.WaitForProcesses(ctx, "finished")
}

// readBackTenants scans the private tenants and this process's part of the shared ones, if a history is recorded.
func (c *clusterRun) readBackTenants(ctx context.Context, shared, private []*tenant) error {
	if c.session.writer == nil {
		return nil
	}
	owned, phase := private, newProgress()
	for index, t := range shared {
		if c.isOwner(index) {
			owned = append(owned, t)
		}
	}
	return c.forEach(ctx, "read back", len(owned), func(ctx context.Context, _ *rand.Rand, index int) error {
		return c.readBack(ctx, owned[index], nil, nil, phase, nil)
	})
}
