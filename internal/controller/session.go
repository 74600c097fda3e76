package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/catalog"
	"github.com/driftproof/driftproof/internal/task"
)

const (
	// minTickInterval bounds the catalog's write rate however short the GC interval is.
	minTickInterval = 20 * time.Millisecond
	// resultExpiryInterval separates the scans for expired results of requests.
	resultExpiryInterval = time.Minute
)

// session is the controller's state for one epoch of the catalog.
type session struct {
	config  Config
	catalog *catalog.Catalog
	cluster *cluster
	// storedSequence is the part of cluster.descriptorChanges that the catalog has. One task uses it.
	storedSequence uint64
}

// startSession takes over the catalog. No other controller commits afterwards, so what it loads stays current.
func startSession(ctx context.Context, config Config, term uint64) (*session, error) {
	acquired, err := catalog.Acquire(ctx, catalog.Config{
		Router: config.Router, Runtime: config.Runtime, Clock: config.Clock,
		Retention: config.Retention, GCInterval: config.GCInterval, MaxClockSkew: config.MaxClockSkew,
	}, term, config.Plan)
	if err != nil {
		return nil, err
	}
	nodes, err := acquired.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	descriptors, err := acquired.ListDescriptors(ctx)
	if err != nil {
		return nil, err
	}
	tickInterval := min(max(config.GCInterval, minTickInterval), maxReportInterval)
	return &session{
		config: config, catalog: acquired,
		cluster: newCluster(acquired.ClusterID(), acquired.Epoch(), tickInterval, config.Runtime.Now(), nodes, descriptors),
	}, nil
}

// run returns when ctx is done or another controller has taken over.
func (s *session) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	group := task.NewGroup(s.config.Runtime)
	defer group.Wait()
	defer cancel()
	tick := s.cluster.tickInterval
	group.Go(func() { s.repeatStep(ctx, "advance the safe point", tick, s.advanceSafePoint) })
	group.Go(func() { s.repeatStep(ctx, "resume tenant deletions", tick, s.catalog.ResumeDeletions) })
	group.Go(func() { s.repeatStep(ctx, "store shard descriptors", tick, s.storeDescriptors) })
	group.Go(func() { s.repeatStep(ctx, "expire request results", resultExpiryInterval, s.catalog.ExpireResults) })
	group.Go(func() { s.runPlacement(ctx) })
	return s.catalog.Run(ctx)
}

// repeatStep logs only the first of consecutive failures.
func (s *session) repeatStep(ctx context.Context, name string, interval time.Duration, step func(context.Context) error) {
	for isFailing := false; ; {
		err := step(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			s.config.Logger.Warn("a controller step failed and will be retried", "step", name, "error", err)
		}
		if isFailing = err != nil; s.config.Runtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (s *session) advanceSafePoint(ctx context.Context) error {
	ctx, cancel := s.config.Router.WithDefaultTimeout(ctx)
	defer cancel()
	safePoint, err := s.catalog.AdvanceSafePoint(ctx)
	if err == nil {
		s.cluster.setSafePoint(safePoint)
	}
	return err
}

func (s *session) storeDescriptors(ctx context.Context) error {
	descriptors, sequence := s.cluster.listChangedDescriptors(s.storedSequence)
	err := s.catalog.PutDescriptors(ctx, descriptors)
	if err == nil {
		s.storedSequence = sequence
	}
	return err
}
