package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
)

const (
	expiryValueBytes, expiryLoadBatchLength = 100, 2000
	// The first key expires after its load at minExpiryLoadRate, and expiryStartDelay. The run then starts with its warmup.
	minExpiryLoadRate, expiryStartDelay = 50_000, 2 * watchWarmup
	expiryTimeout                       = 5 * time.Minute
)

// expirySpec describes keys that expire beside the workload, in random key order.
type expirySpec struct {
	keyCount, tenantCount, roundCount int
	isSimultaneous                    bool
}

// compareExpiries runs alternately without expiries, and while keys expire.
func (b *parcelBenchmark) compareExpiries(ctx context.Context) error {
	if b.spec.Rate == 0 || b.expiries.tenantCount < 1 || b.expiries.keyCount < b.expiries.tenantCount {
		return errors.New("--expiry-rounds needs --rate, and at least as many --expiring-keys as --expiring-tenants")
	}
	store, err := client.Connect(ctx, b.session.target.endpoints)
	if err != nil {
		return err
	}
	defer store.Close()
	var worstDelays []float64
	areLimitsMet := true
	for round, warmup := 0, b.spec.Warmup; round < b.expiries.roundCount; round, warmup = round+1, watchWarmup {
		fmt.Println("without expiries")
		plain, err := b.runAtRate(ctx, b.spec.Rate, warmup, b.spec.Duration)
		if err != nil {
			return err
		}
		result, delays, err := b.runBesideExpiries(ctx, store, round)
		if err != nil {
			return err
		}
		slices.Sort(delays)
		ratio := (sum(result.serverBusyCores) / result.throughput) / (sum(plain.serverBusyCores) / plain.throughput)
		worstDelays, areLimitsMet = append(worstDelays, delays[len(delays)-1]), areLimitsMet && len(result.missedLimits) == 0
		fmt.Printf("    expiries: %.1f%% more server CPU, %d keys, from expiry to event min %.0f p50 %.0f p99 %.0f max %.0f ms\n",
			100*(ratio-1), len(delays), delays[0], delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1])
	}
	printLatencies("expiry_delay_max", worstDelays)
	fmt.Printf("expiry_limits_met=%t\n", areLimitsMet)
	return nil
}

// runBesideExpiries returns the milliseconds from each key's expiry to the arrival of its event.
func (b *parcelBenchmark) runBesideExpiries(ctx context.Context, store *client.Client, round int) (*runResult, []float64, error) {
	spec := b.expiries
	start := time.Now().Add(expiryStartDelay + time.Duration(spec.keyCount)*time.Second/minExpiryLoadRate)
	ctx, cancel := context.WithDeadline(ctx, start.Add(b.spec.Duration+expiryTimeout))
	defer cancel()
	var loaders, watchers errgroup.Group
	delays := make([][]float64, spec.tenantCount)
	for index := range delays {
		expiries := map[string]client.Timestamp{}
		for number := range spec.keyCount / spec.tenantCount {
			expiry := start
			if !spec.isSimultaneous {
				expiry = start.Add(rand.N(b.spec.Duration))
			}
			expiries[fmt.Sprintf("session/%012d", number)] = hlc.FromTime(expiry)
		}
		loaders.Go(func() error {
			tenant, err := store.CreateTenant(ctx, fmt.Sprintf("expiring-%d-%d", round, index))
			if err == nil {
				err = loadExpiringKeys(ctx, tenant, expiries)
			}
			if since := store.SessionTimestamp(); err == nil {
				watchers.Go(func() (err error) {
					delays[index], err = measureExpiryDelays(ctx, tenant, since, expiries)
					return err
				})
			}
			return err
		})
	}
	if err := loaders.Wait(); err != nil {
		return nil, nil, err
	}
	if time.Until(start) < watchWarmup {
		return nil, nil, fmt.Errorf("the expiring keys were loaded at less than %d a second", minExpiryLoadRate)
	}
	if err := sleep(ctx, time.Until(start)-watchWarmup); err != nil {
		return nil, nil, err
	}
	fmt.Println("with expiries")
	result, err := b.runAtRate(ctx, b.spec.Rate, watchWarmup, b.spec.Duration)
	if err == nil {
		err = watchers.Wait()
	}
	return result, slices.Concat(delays...), err
}

func loadExpiringKeys(ctx context.Context, tenant *client.Tenant, expiries map[string]client.Timestamp) error {
	var writes []client.BulkWrite
	value := make([]byte, expiryValueBytes)
	for key, expiry := range expiries {
		writes = append(writes, client.BulkWrite{Key: []byte(key), Value: value, Expiry: kvclient.Expiry{At: kvclient.Explicit(expiry)}})
	}
	for batch := range slices.Chunk(writes, expiryLoadBatchLength) {
		if err := tenant.WriteBulk(ctx, batch).Err; err != nil {
			return err
		}
	}
	return nil
}

// measureExpiryDelays returns once each of expiries has had exactly one event, and empties that map.
func measureExpiryDelays(ctx context.Context, tenant *client.Tenant, since client.Timestamp, expiries map[string]client.Timestamp) (delays []float64, err error) {
	for event, err := range tenant.Watch(ctx, client.WatchQuery{Since: since, IsKeysOnly: true, StartTimeout: watchStartTimeout}) {
		switch expiry, isExpected := expiries[string(event.Key)]; {
		case err != nil:
			return nil, fmt.Errorf("%d keys have not expired: %w", len(expiries), err)
		case event.Type == client.EventResolved:
		case !isExpected || !event.IsExpired || event.Timestamp < expiry:
			return nil, fmt.Errorf("event %+v is not the expiry of a key with expires_at %d", event, expiry)
		default:
			delete(expiries, string(event.Key))
			if delays = append(delays, toMilliseconds(time.Since(expiry.Time()))); len(expiries) == 0 {
				return delays, nil
			}
		}
	}
	return nil, errors.New("the watch has ended without an error")
}
