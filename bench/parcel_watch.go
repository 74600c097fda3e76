package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

const (
	watchProbeInterval, watchProbeTenantCount = 5 * time.Millisecond, 8
	// Each of a run's watches starts within watchStartTimeout, at most watchStartConcurrency at a time.
	watchStartTimeout, watchStartConcurrency = 30 * time.Second, 64
	watchWarmup                              = 3 * time.Second
)

// compareWatches runs alternately without watches, and with one of each tenant and one of all.
func (b *parcelBenchmark) compareWatches(ctx context.Context) error {
	if b.spec.Rate == 0 {
		return errors.New("--watch-rounds needs --rate")
	}
	store, err := client.Connect(ctx, b.session.target.endpoints)
	if err != nil {
		return err
	}
	defer store.Close()
	debug.SetGCPercent(loadGCPercent) // This process shares the cores of the load, and has two goroutines for each tenant.
	var ratios, latencies, lags []float64
	areLimitsMet := true
	for round, warmup := 0, b.spec.Warmup; round < b.watchRoundCount; round, warmup = round+1, watchWarmup {
		fmt.Println("without watches")
		plain, err := b.runAtRate(ctx, b.spec.Rate, warmup, b.spec.Duration)
		if err != nil {
			return err
		}
		watches := &watchSet{store: store, clockOffset: b.spec.ClockOffset}
		watched, err := watches.runBeside(ctx, round, func(observe observer) (*runResult, error) {
			return b.runAtRate(ctx, b.spec.Rate, watchWarmup, b.spec.Duration, func(ctx context.Context) error {
				ctx, cancel := context.WithTimeout(ctx, b.spec.Duration)
				defer cancel()
				return observe(ctx)
			})
		})
		if err != nil {
			return err
		}
		ratio := (sum(watched.serverBusyCores) / watched.throughput) / (sum(plain.serverBusyCores) / plain.throughput)
		slices.Sort(watches.latencies)
		count := len(watches.latencies)
		ratios, latencies, lags = append(ratios, ratio), append(latencies, watches.latencies[count*99/100]), append(lags, toMilliseconds(watches.maxLag))
		areLimitsMet = areLimitsMet && len(watched.missedLimits) == 0
		fmt.Printf("    watches: %.1f%% more server CPU, %d events of tenants and %d of all, from acknowledgement to event p50 %.2f p99 %.2f ms, worst lag %.0f ms\n",
			100*(ratio-1), watches.tenantEventCount.Load(), watches.allEventCount.Load(), watches.latencies[count/2], latencies[round], lags[round])
	}
	printLatencies("event_p99", latencies)
	printLatencies("resolved_lag", lags)
	fmt.Printf("watch_limits_met=%t\nwatch_cpu_ratio=%.3f\n", areLimitsMet, computeMedian(ratios))
	return nil
}

// watchSet watches each tenant, and all of them together.
type watchSet struct {
	store *client.Client
	// clockOffset is the lead of the fastest clock, against which the lag counts.
	clockOffset                     time.Duration
	isMeasuring                     atomic.Bool
	tenantEventCount, allEventCount atomic.Int64
	// probeArrivals gets the arrival time of each event of a probe tenant.
	probeArrivals map[client.TenantID]chan time.Time

	mutex     sync.Mutex
	maxLag    time.Duration
	latencies []float64
}

// runBeside calls run once all watches have started. run passes its argument to the load as an observer.
func (s *watchSet) runBeside(ctx context.Context, round int, run func(observer) (*runResult, error)) (result *runResult, err error) {
	var probes []*client.Tenant
	s.probeArrivals = map[client.TenantID]chan time.Time{}
	for index := range watchProbeTenantCount {
		probe, err := s.store.CreateTenant(ctx, fmt.Sprintf("watch-probe-%d-%d", round, index))
		if err != nil {
			return nil, err
		}
		probes, s.probeArrivals[probe.Info().ID] = append(probes, probe), make(chan time.Time, 1)
	}
	tenants, err := s.store.ListTenants(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	starting, query := make(chan struct{}, watchStartConcurrency), client.WatchQuery{StartTimeout: watchStartTimeout}
	startWatch := func(events iter.Seq2[client.Event, error], count *atomic.Int64, arrivals chan time.Time) {
		starting <- struct{}{}
		group.Go(func() error { return s.consume(ctx, events, count, arrivals, sync.OnceFunc(func() { <-starting })) })
	}
	startWatch(s.store.Watch(ctx, query), &s.allEventCount, nil)
	for _, tenant := range tenants {
		startWatch(s.store.OpenTenant(tenant).Watch(ctx, query), &s.tenantEventCount, s.probeArrivals[tenant.ID])
	}
	for range watchStartConcurrency {
		starting <- struct{}{}
	}
	fmt.Printf("with watches of %d tenants, and of all\n", len(tenants))
	result, err = run(func(ctx context.Context) error { return s.measure(ctx, probes) })
	cancel()
	if err = errors.Join(err, group.Wait()); err == nil && (len(s.latencies) == 0 || s.allEventCount.Load() == 0) {
		err = errors.New("the watches have delivered no event")
	}
	return result, err
}

// consume returns nil once ctx is done or the tenant is deleted. arrivals may be nil.
func (s *watchSet) consume(ctx context.Context, events iter.Seq2[client.Event, error], count *atomic.Int64, arrivals chan time.Time, reportStart func()) error {
	defer reportStart()
	var resolved client.Timestamp
	for event, err := range events {
		switch reportStart(); {
		case ctx.Err() != nil || errors.Is(err, client.ErrTenantNotFound):
			return nil
		case err != nil:
			return err
		case event.Type == client.EventResolved:
			// The lag is highest just before the next resolved event.
			if lag := time.Since(resolved.Time()) + s.clockOffset; resolved != 0 && s.isMeasuring.Load() {
				s.mutex.Lock()
				s.maxLag = max(s.maxLag, lag)
				s.mutex.Unlock()
			}
			resolved = event.Timestamp
		case event.Timestamp <= resolved:
			return fmt.Errorf("an event at timestamp %d has followed the resolved timestamp %d", event.Timestamp, resolved)
		case arrivals != nil:
			arrivals <- time.Now()
		case s.isMeasuring.Load():
			count.Add(1)
		}
	}
	return nil
}

// measure times the events of its own puts until ctx is done. An event that precedes its acknowledgement has a negative latency.
func (s *watchSet) measure(ctx context.Context, probes []*client.Tenant) error {
	s.isMeasuring.Store(true)
	defer s.isMeasuring.Store(false)
	var group errgroup.Group
	for _, probe := range probes {
		group.Go(func() error {
			for sleep(ctx, watchProbeTenantCount*watchProbeInterval) == nil {
				if _, err := probe.Put(context.WithoutCancel(ctx), []byte("key"), make([]byte, 100)); err != nil {
					return err
				}
				acknowledgedAt := time.Now()
				select {
				case arrivedAt := <-s.probeArrivals[probe.Info().ID]:
					s.mutex.Lock()
					s.latencies = append(s.latencies, toMilliseconds(arrivedAt.Sub(acknowledgedAt)))
					s.mutex.Unlock()
				case <-time.After(watchStartTimeout):
					return errors.New("a put has had no event")
				}
			}
			return nil
		})
	}
	return group.Wait()
}
