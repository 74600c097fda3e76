package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	storedQuotaBytes, writeQuotaBytesPerSecond = 1 << 20, 256 << 10
	// The keys fill half of the quota of stored bytes, and their old versions the rest, so the tenant alternates between full and not full.
	quotaKeyCount, quotaValueBytes = 8, 64 << 10
	// At lowWriteQuotaBytesPerSecond, one value of fillValueBytes leaves a deficit that outlasts progressTimeout, however slow the puts are.
	fillValueBytes, lowWriteQuotaBytesPerSecond = 256 << 10, 1 << 10
)

// quotaTenants has the tenants with quotas.
type quotaTenants struct {
	// busy has both quotas, and is written during the whole run.
	busy client.TenantInfo
	// These have one quota each, and only the check of progress writes them.
	filled, throttled client.TenantInfo
}

func (p *probe) createQuotaTenants(ctx context.Context) error {
	for _, planned := range []struct {
		info  *client.TenantInfo
		name  string
		quota client.Quota
	}{
		{&p.quotas.busy, "probe-quotas", client.Quota{StoredBytes: storedQuotaBytes, WriteBytesPerSecond: writeQuotaBytesPerSecond}},
		{&p.quotas.filled, "probe-filled", client.Quota{StoredBytes: storedQuotaBytes}},
		{&p.quotas.throttled, "probe-throttled", client.Quota{WriteBytesPerSecond: lowWriteQuotaBytesPerSecond}},
	} {
		tenant, err := p.client.CreateTenant(ctx, planned.name)
		if err != nil {
			return fmt.Errorf("create a probe tenant: %w", err)
		}
		*planned.info = tenant.Info()
		r := &history.Record{Kind: history.KindSetQuota, Tenant: planned.info.ID, Invoked: p.readTime(), Detail: &history.Detail{QuotaBytes: planned.quota.StoredBytes}}
		if err := p.client.SetLimits(ctx, r.Tenant, client.LimitChange{StoredBytes: &r.QuotaBytes, WriteBytesPerSecond: &planned.quota.WriteBytesPerSecond}); err != nil {
			return fmt.Errorf("set a probe tenant's quotas: %w", err)
		}
		r.Returned = p.readTime()
		p.writer.Finish(0, r)
	}
	return nil
}

// drawValue returns byteCount incompressible bytes, which is a multiple of 8.
func drawValue(random *rand.Rand, byteCount int) (value []byte) {
	value = make([]byte, 0, byteCount)
	for len(value) < byteCount {
		value = binary.BigEndian.AppendUint64(value, random.Uint64())
	}
	return value
}

// exceedQuotas offers p.quotas.busy more than both of its quotas until ctx is done.
func (p *probe) exceedQuotas(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 0, 4*probeInterval)) {
		key := keyspace.MakeKey(p.quotas.busy.ID, formatProbeKey(random.IntN(quotaKeyCount)))
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		p.put(ctx, key, drawValue(random, quotaValueBytes))
		_ = p.get(ctx, key, &history.Record{}, 0) // The history has the error.
		cancel()
	}
}

// putUntilRefused writes new keys of tenant until the quota of quotaName has refused one.
func (p *probe) putUntilRefused(ctx context.Context, random *rand.Rand, tenant client.TenantInfo, quotaName string) error {
	index := 0
	return pollProgress(ctx, func(ctx context.Context) error {
		response := p.putWithExpiry(ctx, keyspace.MakeKey(tenant.ID, formatProbeKey(index)), drawValue(random, fillValueBytes), nil)
		if response.Code == wire.Code_CODE_OK {
			index++
		} else if response.Code != wire.Code_CODE_OUTCOME_UNKNOWN && strings.Contains(response.Message, "quota of "+quotaName) {
			return nil
		}
		return errors.Join(fmt.Errorf("the quota of %s has refused nothing after %d puts of %d bytes", quotaName, index, fillValueBytes), response.Err())
	})
}

// checkQuotas requires that each quota refuses a put, and that the full tenant can still read and delete.
func (p *probe) checkQuotas(ctx context.Context, random *rand.Rand) error {
	if err := p.putUntilRefused(ctx, random, p.quotas.throttled, "written bytes"); err != nil {
		return err
	}
	if err := p.putUntilRefused(ctx, random, p.quotas.filled, "stored bytes"); err != nil {
		return err
	}
	storedKey := keyspace.MakeKey(p.quotas.filled.ID, formatProbeKey(0))
	return pollProgress(ctx, func(ctx context.Context) error {
		read := &history.Record{}
		if err := p.get(ctx, storedKey, read, 0); err != nil || read.Code == wire.Code_CODE_KEY_NOT_FOUND {
			return err
		}
		return p.write(ctx, localcluster.MakeRequest(wire.Operation_OPERATION_DELETE, storedKey), &history.Record{Kind: history.KindDelete}).Err()
	})
}
