package workload

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/wire"
)

// DefaultKVTenantCount spreads the kv workload over the shards, since a tenant starts in one shard.
const DefaultKVTenantCount = 64

// RunKVOnCluster runs the kv workload on Driftproof, with its keys hashed over tenantCount new tenants.
// It may return a summary together with an error, if the run was interrupted or the read-back failed.
func RunKVOnCluster(ctx context.Context, target Target, config KVConfig, tenantCount int) (*Summary, error) {
	if err := errors.Join(config.validate(), checkRange("tenants", tenantCount, 1, maxTenantCount)); err != nil {
		return nil, err
	}
	if target.IsHistoryStandalone {
		return nil, errors.New("--standalone-history applies only to parcel, because the processes of kv share all keys")
	}
	return runOnCluster(ctx, "kv", target, &config.Config, func(c *clusterRun) (*Summary, error) {
		tenants, err := c.openTenants(ctx, tenantCount)
		if err != nil {
			return nil, err
		}
		summary, err := newKVWorkload(c.runner, &clusterStore{c, tenants}, &config).run(ctx)
		if err == nil {
			err = c.finishWrites(ctx)
		}
		if err != nil {
			return summary, err
		}
		return summary, c.readBackTenants(ctx, tenants, nil)
	})
}

// clusterStore implements Store and Coordinator.
type clusterStore struct {
	*clusterRun
	tenants []*tenant
}

func (s *clusterStore) findTenant(key []byte) *tenant {
	return s.tenants[xxhash.Sum64(key)%uint64(len(s.tenants))]
}

func (s *clusterStore) Put(ctx context.Context, key, value []byte) (uint64, error) {
	timestamp, err := s.session.write(ctx, s.findTenant(key), key, value, wire.Condition_CONDITION_NONE, 0)
	return uint64(timestamp), err
}

func (s *clusterStore) Get(ctx context.Context, key []byte) ([]byte, uint64, error) {
	result, err := s.session.get(ctx, s.findTenant(key), key, 0)
	return result.Value, uint64(result.Version), err
}
