package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

const (
	// serviceTimeout is how long a shard may refuse probes before the benchmark fails.
	serviceTimeout   = time.Minute
	probeTimeout     = 5 * time.Second
	probeInterval    = time.Millisecond
	probeConcurrency = 512
	// maxTenantsPerShard bounds the search for a tenant in every shard.
	maxTenantsPerShard = 8
)

var probeKey, probeValue = []byte("probe"), bytes.Repeat([]byte{'v'}, 100)

// probe reads and writes one key of one shard through the Go client.
type probe struct {
	tenant       *client.Tenant
	failureCount atomic.Int64
}

// createProbes returns one probe for each shard, with its key written.
func createProbes(ctx context.Context, connection *client.Client, shardCount int) ([]*probe, error) {
	var mutex sync.Mutex
	byShard := map[uint64]*probe{}
	for tenantCount := 0; len(byShard) < shardCount; tenantCount += shardCount {
		if tenantCount >= maxTenantsPerShard*shardCount {
			return nil, fmt.Errorf("%d tenants cover only %d of %d shards", tenantCount, len(byShard), shardCount)
		}
		err := runInParallel(ctx, shardCount, probeConcurrency, func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
			defer cancel()
			tenant, err := connection.CreateTenant(ctx, "probe-"+strconv.Itoa(tenantCount+index))
			if err != nil {
				return err
			}
			location, err := tenant.Locate(ctx, probeKey)
			mutex.Lock()
			defer mutex.Unlock()
			byShard[location.ShardID] = &probe{tenant: tenant}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("create the probe tenants: %w", err)
		}
	}
	probes := slices.Collect(maps.Values(byShard))
	return probes, writeAll(ctx, probes)
}

func runInParallel(ctx context.Context, count, concurrency int, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
}

// write returns once a put has succeeded.
func (p *probe) write(ctx context.Context) error {
	for deadline := time.Now().Add(serviceTimeout); ; {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := p.tenant.Put(attempt, probeKey, probeValue)
		cancel()
		if err == nil {
			return nil
		}
		p.failureCount.Add(1)
		if time.Now().After(deadline) {
			return fmt.Errorf("tenant %s took no write for %s: %w", p.tenant.Info().Name, serviceTimeout, err)
		}
		if err := sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

func (p *probe) read(ctx context.Context) error {
	result, err := p.tenant.Get(ctx, probeKey)
	if err == nil && !bytes.Equal(result.Value, probeValue) {
		return fmt.Errorf("tenant %s returned value %.32q, expected %.32q", p.tenant.Info().Name, result.Value, probeValue)
	}
	return err
}

// writeAll writes to all shards at once.
func writeAll(ctx context.Context, probes []*probe) error {
	return runInParallel(ctx, len(probes), len(probes), func(ctx context.Context, index int) error { return probes[index].write(ctx) })
}

// measureOutages calls inject while each probe writes in a loop, until a write that began more than window
// later succeeds. It returns each probe's longest time between two acknowledgments, in milliseconds.
func measureOutages(ctx context.Context, probes []*probe, window time.Duration, inject func() error) ([]float64, error) {
	if err := writeAll(ctx, probes); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	outages, start := make([]float64, len(probes)), time.Now()
	var isWindowOver atomic.Bool
	for index, p := range probes {
		group.Go(func() error {
			for acknowledgedAt := start; ; time.Sleep(probeInterval) {
				isLast := isWindowOver.Load()
				if err := p.write(ctx); err != nil {
					return err
				}
				now := time.Now()
				outages[index], acknowledgedAt = max(outages[index], toMilliseconds(now.Sub(acknowledgedAt))), now
				if isLast {
					return nil
				}
			}
		})
	}
	group.Go(func() error {
		defer isWindowOver.Store(true)
		if err := inject(); err != nil {
			return err
		}
		return sleep(ctx, window)
	})
	return outages, group.Wait()
}

// runWithProbes calls run with a probe for each shard of target.
func (r *rig) runWithProbes(ctx context.Context, target *servers, run func([]*probe) error) error {
	connection, err := client.Connect(ctx, target.endpoints)
	if err != nil {
		return err
	}
	defer connection.Close()
	probes, err := createProbes(ctx, connection, r.shardCount)
	if err != nil {
		return err
	}
	return run(probes)
}
