// Package chaos runs load on a local cluster while a seeded schedule injects overlapping faults,
// heals the cluster, and checks every promise against what the clients saw.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/workload"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	retention, gcInterval = 3 * time.Second, 500 * time.Millisecond
	// operationTimeout is below the length of an outage, so that outages leave unknown outcomes.
	operationTimeout = time.Second
	// linearizabilityTimeout bounds Porcupine's search on one key.
	linearizabilityTimeout = 5 * time.Minute

	runID                 = "chaos"
	tenantCount, keyCount = 200, 10_000
	churnedTenantCount    = 6

	parcelHistoryName, probeHistoryName = "parcel.history", "probe.history"
)

// Run performs one run. An error means that it could not start or was interrupted; see Result.Err for the verdict.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(config.Directory, "driftproof-chaos-")
	if err != nil {
		return nil, fmt.Errorf("create the run's directory: %w", err)
	}
	if directory, err = filepath.Abs(directory); err != nil { // The backup's URL needs an absolute path.
		return nil, err
	}
	result = &Result{Seed: config.Seed, Directory: directory, Faults: map[string]FaultCount{}}
	if err := runInDirectory(ctx, &config, result); err != nil {
		if ctx.Err() != nil {
			return nil, errors.Join(err, os.RemoveAll(directory))
		}
		return nil, fmt.Errorf("%w (the logs are in %s)", err, directory)
	}
	if result.Err() != nil {
		return result, nil
	}
	result.Directory = ""
	return result, os.RemoveAll(directory)
}

func runInDirectory(ctx context.Context, config *Config, result *Result) error {
	timeline, err := os.Create(filepath.Join(result.Directory, "timeline.log"))
	if err != nil {
		return err
	}
	defer timeline.Close()
	running, abort := context.WithCancel(ctx)
	defer abort()
	c := &cluster{config: config, directory: result.Directory, recorder: &recorder{
		origin: time.Now(), abort: abort, timeline: io.MultiWriter(timeline, config.Timeline), counts: result.Faults,
	}}
	c.recorder.logf("start", "%d nodes and %d shards in %s; %g operations/s for %s; seed %d",
		config.NodeCount, config.ShardCount, c.directory, config.Rate, config.Duration, config.Seed)
	if err := c.runCluster(ctx, running, result); err != nil {
		return err
	}
	c.recorder.mutex.Lock()
	result.addCheck("nodes", errors.Join(c.recorder.failures...))
	c.recorder.mutex.Unlock()

	c.recorder.logf("verify", "checking the histories")
	options := checker.DefaultOptions()
	options.LinearizabilityTimeout = linearizabilityTimeout
	if running.Err() != nil { // The run has failed, and its violations should not be buried under unread keys.
		options.NotExercised = []checker.Promise{checker.Durability, checker.Cleanup}
	}
	result.Report = checker.Check(history.Load(filepath.Join(c.directory, parcelHistoryName), filepath.Join(c.directory, probeHistoryName)), options)
	result.addCheck("history", result.Report.Err())
	result.addCheck("coverage", result.checkCoverage(config.Faults))
	c.recorder.logf("done", "%d operations checked", result.Report.OperationCount)
	return nil
}

// runCluster makes every check that needs the nodes, and kills them before it returns.
// running ends at the first failure of a node.
func (c *cluster) runCluster(ctx, running context.Context, result *Result) error {
	basePort, reservation, err := localcluster.ReservePorts(ctx)
	if err != nil {
		return err
	}
	defer reservation.Close()
	flags, err := writeObjectStoreFile(c.directory)
	if err != nil {
		return err
	}
	c.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: c.config.Binary, Directory: c.directory, NodeCount: c.config.NodeCount, ShardCount: c.config.ShardCount, BasePort: basePort,
		Retention: retention, GCInterval: gcInterval, FaultInjection: true, Memory: c.config.Memory, OnExit: c.recorder.fail,
		DescriptorLimit: c.config.getDescriptorLimit(), ExtraFlags: append(flags, "--repair-delay", repairDelay.String()),
	})
	if err != nil {
		return err
	}
	defer c.Kill()
	c.operator = c.NewOperator()
	defer c.operator.Close()
	if c.client, err = client.Connect(ctx, c.Endpoints()); err != nil {
		return err
	}
	defer c.client.Close()
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	for _, process := range c.Nodes {
		n := &node{Node: process, changed: make(chan struct{}, 1)}
		c.nodes = append(c.nodes, n)
		go n.resendFaults(sending)
	}
	p, err := openProbe(ctx, c, filepath.Join(c.directory, probeHistoryName))
	if err != nil {
		return err
	}
	defer p.api.close()
	c.probe = p
	restores, err := startBackup(ctx, c, p)
	err = cmp.Or(err, c.operator.Refresh(ctx)) // The faults of shards use the cached routes.
	if err == nil {
		c.runLoad(running, p, restores, result)
	}
	return errors.Join(err, p.writer.Close(), ctx.Err())
}

// runLoad runs the workloads beside the faults, waits for recovery, and reads everything back.
func (c *cluster) runLoad(ctx context.Context, p *probe, restores *restorer, result *Result) {
	var background, probing sync.WaitGroup
	var restoreErr, activityErr error
	probeCtx, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	config := makeParcelConfig(c.config)
	config.OnStop = func() {
		background.Wait()
		c.recorder.logf("heal", "all faults but the skew inside the bound have ended")
		activityErr = p.checkActivity(c.recorder)
		c.recoverAndCheckProgress(ctx, result)
		stopProbe()
		probing.Wait()
		c.recorder.logf("read back", "every key of every tenant")
	}
	config.OnStart = func() {
		c.recorder.logf("load", "the initial keys are written; faults begin")
		probing.Go(func() { p.run(probeCtx, c.config.Seed) })
		background.Go(func() {
			scheduled, cancel := context.WithTimeout(ctx, c.config.Duration)
			defer cancel()
			background.Go(func() { restoreErr = restores.run(ctx, scheduled) })
			background.Go(func() { result.Intervals = c.measureIntervals(scheduled) })
			c.injectFaults(scheduled)
		})
	}
	target := workload.DefaultTarget()
	target.Endpoints, target.RunID, target.Retention = c.Endpoints(), runID, retention
	target.HistoryPath = filepath.Join(c.directory, parcelHistoryName)
	summary, err := workload.RunParcel(ctx, target, config)
	result.Summary = summary
	if summary != nil {
		err = errors.Join(err, summary.Err())
	}
	background.Wait()
	stopProbe()
	probing.Wait()
	result.Trends = computeTrends(result.Intervals)
	if ctx.Err() != nil {
		if summary != nil && summary.Err() != nil {
			result.addCheck("workload", summary.Err())
		}
		return
	}
	result.addCheck("workload", errors.Join(err, activityErr, p.readBack(ctx)))
	result.OverloadedAddCount, result.FastMergeCount = int(p.api.overloadedCount.Load()), int(c.fastMergeCount.Load())
	result.addCheck("watches", p.checkWatches(ctx))
	result.addCheck("restores", errors.Join(restoreErr, restores.restoreAndRollBack(ctx)))
	c.recorder.logf("restore", "%d restores recorded, and %d rollbacks compared", restores.restoreCount, restores.rollbackCount)

	shardCount, err := c.compareReplicas(ctx, checksumTimeout)
	c.recorder.logf("compare", "the replicas of %d shards", shardCount)
	result.addCheck("replicas", err)
}

func makeParcelConfig(run *Config) workload.ParcelConfig {
	config := workload.DefaultParcelConfig()
	config.Seed, config.Duration, config.Warmup, config.Rate, config.Timeout = run.Seed, run.Duration, 0, run.Rate, operationTimeout
	config.TenantCount, config.KeyCount, config.LoadConcurrency = tenantCount, keyCount, 64
	config.MeanValueBytes, config.BillingBytes = 512, 200
	config.ChurnInterval, config.ChurnTenantCount, config.BillingInterval = time.Second, churnedTenantCount, time.Second
	config.Limits = workload.Limits{} // The limits are for a run without faults.
	return config
}

// drawBusyTenant returns the name of a probe tenant, or of a parcel tenant with about its share of the traffic.
func drawBusyTenant(random *rand.Rand) string {
	switch random.IntN(8) {
	case 0, 1, 2:
		return formatProbeTenant(random.IntN(probeTenantCount))
	case 3:
		return fmt.Sprintf("parcel-%s-churn-0-%d", runID, random.IntN(churnedTenantCount))
	default:
		return fmt.Sprintf("parcel-%s-%d", runID, int(math.Pow(tenantCount, random.Float64()))-1)
	}
}
