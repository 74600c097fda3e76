package controller

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/backup/coordinator"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/cluster/status"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// resultExpiryInterval separates the scans for expired results of requests.
	resultExpiryInterval = time.Minute
	// advanceTimeout doubles each time that it expires in a term, because the result of an abandoned transaction is not published.
	advanceTimeout = 30 * time.Second
)

// termState is the controller's state for one epoch of the catalog.
type termState struct {
	config      Config
	term        uint64
	poller      replicationPoller
	catalog     *catalog.Catalog
	cluster     *cluster
	placer      placer
	limits      limitTable
	monitor     status.Monitor
	tenants     status.TenantRanking
	history     historyKeeper
	tenantNames tenantNameCache
	backup      *coordinator.Coordinator
	// assessment is nil before the first poll of runShardPolls.
	assessment atomic.Pointer[shardAssessment]
	// tokenLog is nil until the cluster is large.
	tokenLog atomic.Pointer[tokenLogSample]
	// joinRefusal is the last one of checkGrowth, or nil.
	joinRefusal atomic.Pointer[joinRefusal]
	// advanceStartedAt is the monotonic time at which the last committed advance of the safe point began. No successor existed then.
	advanceStartedAt atomic.Int64
	// advanceBackoff is the timeout of the next advance. One task uses it.
	advanceBackoff task.Backoff
	// storedSequence is the part of cluster.descriptorChanges that the catalog has. One task uses it.
	storedSequence uint64
	// storedSilences is the catalog's record. One task uses it.
	storedSilences *wire.NodeSilences
}

// startTerm takes over the catalog. No other controller commits afterwards, so what it loads stays current.
func startTerm(ctx context.Context, config Config, term uint64, timeout *catalog.RequestTimeout) (*termState, error) {
	acquired, err := catalog.Acquire(ctx, catalog.Config{
		Router: config.Router, Runtime: config.Runtime, Clock: config.Clock, Logger: config.Logger, RequestTimeout: timeout,
		Retention: config.Retention, GCInterval: config.GCInterval, MaxClockSkew: config.MaxClockSkew, ForwardClock: config.ForwardClock,
		HasRestarted: config.HasRestarted, CheckSpace: config.Store.CheckCatalogSpace,
	}, term, config.Plan)
	if err != nil {
		return nil, err
	}
	stored := storedState{clusterID: acquired.ClusterID(), epoch: acquired.Epoch()}
	if stored.nodes, err = acquired.ListNodes(ctx); err != nil {
		return nil, err
	}
	if stored.descriptors, err = acquired.ListDescriptors(ctx); err != nil {
		return nil, err
	}
	if stored.silences, err = acquired.ReadSilences(ctx); err != nil {
		return nil, err
	}
	started := &termState{config: config, term: term, catalog: acquired, cluster: newCluster(config, stored, config.Runtime.Now()), storedSilences: stored.silences}
	started.placer = placer{cluster: started.cluster, lastInitialShard: acquired.LastInitialShard()}
	started.advanceBackoff = task.NewBackoff(advanceTimeout, task.NoLimit)
	started.backup = started.newBackupCoordinator()
	started.monitor.GcInterval, started.history.detector.ControllerNode = config.GCInterval, uint64(config.Node)
	settings, err := started.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	if retention := time.Duration(settings.GetRetentionNs()); retention != config.Retention {
		config.Logger.Info("the stored retention applies, not --retention; 'driftproof cluster set-retention' changes it",
			"retention", retention.String(), "flag", config.Retention.String())
	}
	return started, nil
}

// run returns when ctx is done or another controller has taken over.
func (s *termState) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	group := task.NewGroup(s.config.Runtime)
	defer group.Wait()
	defer cancel()
	tick := s.cluster.tickInterval
	group.Go(func() { s.repeatStep(ctx, "advance the safe point", tick, s.advanceSafePoint) })
	group.Go(func() { s.repeatStep(ctx, "resume tenant deletions", tick, s.catalog.ResumeDeletions) })
	group.Go(func() { s.repeatStep(ctx, "run a restore", restorePollInterval, s.runRestoreJob) })
	group.Go(func() { s.repeatStep(ctx, "store shard descriptors", tick, s.storeDescriptors) })
	group.Go(func() { s.repeatStep(ctx, "expire request results", resultExpiryInterval, s.catalog.ExpireResults) })
	group.Go(func() { s.repeatStep(ctx, "store node silences", reporting.SteadyInterval/2, s.storeSilences) })
	group.Go(func() {
		s.repeatStep(ctx, "finish decommissions and upgrades", reporting.SteadyInterval/2, s.finishCommands)
	})
	group.Go(func() { s.repeatStep(ctx, "sample the cluster's health", status.SampleInterval, s.sampleHealth) })
	group.Go(func() { s.repeatStep(ctx, "store the history", status.SampleInterval, s.storeHistory) })
	group.Go(func() { s.repeatStep(ctx, "read settings and snapshots", status.SampleInterval, s.refreshRecords) })
	group.Go(func() { s.repeatStep(ctx, "read the token log", tokenLogInterval, s.sampleTokenLog) })
	group.Go(func() { s.runShardPolls(ctx) })
	group.Go(func() { s.runPlacement(ctx) })
	group.Go(func() { s.backup.Run(ctx) })
	return s.catalog.Run(ctx)
}

// repeatStep logs only the first of consecutive failures.
func (s *termState) repeatStep(ctx context.Context, name string, interval time.Duration, step func(context.Context) error) {
	for isFailing := false; ; {
		err := step(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			s.config.Logger.Warn("a controller step failed and will be retried", "step", name, "error", err)
		}
		isFailing = err != nil
		if s.config.Runtime.WaitForTick(ctx, interval) != nil {
			return
		}
	}
}

// finishCommands commits the last step of the operator's commands that wait for the nodes' reports.
func (s *termState) finishCommands(ctx context.Context) error {
	return errors.Join(s.retireEmptyNodes(ctx), s.finishUpgrade(ctx))
}

func (s *termState) advanceSafePoint(ctx context.Context) error {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, s.advanceBackoff.Get())
	defer cancel()
	startedAt := s.config.Clock.Read().Monotonic
	s.catalog.SuspendBackupHold(s.makeBackupView().hasLowDisk())
	safePoint, err := s.catalog.AdvanceSafePoint(ctx, s.cluster.computeReportedTime())
	if err == nil {
		s.advanceStartedAt.Store(int64(startedAt))
		s.cluster.setSafePoint(safePoint)
		s.limits.recordBackupDelay(s.catalog.GetBackupDelay(), s.config.Runtime.Now())
	} else if ctx.Err() != nil {
		s.advanceBackoff.Double()
	}
	return err
}

func (s *termState) storeDescriptors(ctx context.Context) error {
	descriptors, removed, sequence := s.cluster.listChangedDescriptors(s.storedSequence)
	err := s.catalog.PutDescriptors(ctx, descriptors, removed)
	if err == nil {
		s.storedSequence = sequence
		s.cluster.setStoredAt(s.catalog.HighWater())
	}
	return err
}

func (s *termState) storeSilences(ctx context.Context) error {
	silences := s.cluster.listSilences()
	if slices.Equal(silences.FillingNodeIds, s.storedSilences.GetFillingNodeIds()) && slices.EqualFunc(silences.Silences, s.storedSilences.GetSilences(), func(a, b *wire.NodeSilences_Silence) bool {
		return a.NodeId == b.NodeId && a.DurationNs == b.DurationNs
	}) {
		return nil
	}
	err := s.catalog.PutSilences(ctx, silences)
	if err == nil {
		s.storedSilences = silences
	}
	return err
}
