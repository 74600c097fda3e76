// Package sim runs whole clusters of the production code (package core and everything below it)
// in virtual time, on simulated clocks, disks and networks. One seed determines a run.
//
// RunSeed draws a cluster, a workload and faults, and RunSplitMergeSeed aims those at splits and merges. RunScript runs a directed
// scenario. All then heal every fault, require that the cluster recovers, and pass the clients' history to package checker.
//
//	go test ./internal/testing/sim                                             the default seeds and the scenarios
//	go test ./internal/testing/sim -run TestSeeds -seeds 100000 -timeout 0 -v  a long run, with its totals
//	go test ./internal/testing/sim -run TestSeeds -seed 7 -seeds 1 -events -v  one seed, with its logs, faults and operations
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// progressTimeout is how long a cluster may take to reach a state that it must reach, apart from the retention.
	progressTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
	maxErrorCount   = 5
)

// Config describes a cluster and its environment. A zero count, size or duration selects a default.
type Config struct {
	Seed uint64
	// Trace, if not nil, receives the nodes' logs, the faults and the clients' operations.
	Trace io.Writer

	NodeCount, ZoneCount, ShardCount, WorkerCount int
	Retention, GCInterval, RepairDelay            time.Duration
	Placement                                     placement.Policy
	// StartsWithOneNode initializes the cluster on the first node alone. The script starts the others.
	StartsWithOneNode bool
	// InitialVersion, if set, is the cluster version, as after a rolling upgrade from a build that has no later one.
	InitialVersion clusterversion.Version
	// ZoneSizes, if set, replaces NodeCount and ZoneCount, and fills one zone after the other.
	ZoneSizes []int
	// MinLease defaults to lease.Period, so that a script knows when an epoch ends.
	MinLease time.Duration
	// SegmentBytes is the size of a log segment, and of the flushed log that a node keeps.
	SegmentBytes int64
	// LogRetention is that of store.Config. With zero, a short absence leads to Raft snapshots.
	LogRetention time.Duration
	// SeparatesEagerly is that of mvcc.Options.
	SeparatesEagerly bool
	// MaxBatchedImportBytes is that of mvcc.Options. With zero the nodes have small limits that differ, so that some snapshots are ingested.
	MaxBatchedImportBytes int64
	// CacheBytes is the size of the leaders' caches of newest versions. Zero is no cache.
	CacheBytes int64
	// AdmissionBytes limits the requests in progress on a node. Zero is the store's default.
	AdmissionBytes int64
	// RoundInterval, if set, makes all nodes work in rounds, as busy ones do.
	RoundInterval time.Duration
	// FlushInterval is the mean time between two flushes of an engine.
	FlushInterval time.Duration

	// The latencies are upper bounds. LongLatencyRate is the share of wake-ups that take up to 50 ms instead.
	NetworkLatency, SyncLatency, SchedulingLatency time.Duration
	LongLatencyRate                                float64
	// EngineLatency bounds each delay before and after a flush that a task waits for, and after an ingestion. Zero is no delay.
	EngineLatency time.Duration
	// These are the shares of the stores' frames that are lost, duplicated and delayed past later ones.
	LossRate, DuplicationRate, ReorderRate float64
	// CallLossRate is the share of requests, and of responses, that are lost.
	CallLossRate float64
	// LateCallRate is the share of the requests for a change that arrive after their sender has stopped waiting, some repeatedly.
	LateCallRate float64
	// RemembersSilence refuses the requests to a node that has been silent, as package batchconn does. Otherwise each waits for its own silence.
	RemembersSilence bool
	// HasClockErrors gives each clock a random offset, drift and monotonic rate within the supported bounds.
	HasClockErrors bool
	// CommonClockError is the furthest that the script moves a majority of the clocks from true time.
	CommonClockError time.Duration
}

func (c Config) getZone(nodeIndex int) int {
	for zone, size := range c.ZoneSizes {
		if nodeIndex < size {
			return zone
		}
		nodeIndex -= size
	}
	return nodeIndex % c.ZoneCount
}

func (c Config) withDefaults() Config {
	if len(c.ZoneSizes) > 0 {
		c.NodeCount, c.ZoneCount = 0, len(c.ZoneSizes)
		for _, size := range c.ZoneSizes {
			c.NodeCount += size
		}
	}
	c.NodeCount, c.ZoneCount = cmp.Or(c.NodeCount, 3), cmp.Or(c.ZoneCount, 3)
	c.ShardCount, c.WorkerCount = cmp.Or(c.ShardCount, 1), cmp.Or(c.WorkerCount, 2)
	c.Retention, c.GCInterval = cmp.Or(c.Retention, 2*time.Second), cmp.Or(c.GCInterval, 500*time.Millisecond)
	c.RepairDelay, c.MinLease = cmp.Or(c.RepairDelay, time.Minute), cmp.Or(c.MinLease, lease.Period)
	c.SegmentBytes, c.FlushInterval = cmp.Or(c.SegmentBytes, 32<<10), cmp.Or(c.FlushInterval, 2*time.Second)
	c.NetworkLatency, c.SyncLatency = cmp.Or(c.NetworkLatency, time.Millisecond), cmp.Or(c.SyncLatency, time.Millisecond)
	c.SchedulingLatency = cmp.Or(c.SchedulingLatency, 50*time.Microsecond)
	return c
}

// Counts says how often each kind of event occurred.
type Counts map[string]uint64

// Result is the outcome of one run.
type Result struct {
	// Err is nil if every check passed.
	Err error
	// TraceHash is the same for two runs of one seed on the same code.
	TraceHash uint64
	Counts    Counts
}

// Cluster is a running simulation. Only its script and the tasks that the script starts may use it.
// It implements require.TestingT, so a script asserts with require.NoError(cluster, err).
type Cluster struct {
	Nodes       []*Node
	ObjectStore ObjectStore

	scheduler
	config Config
	// driver runs the script and all clients, on true time.
	driver    process
	addresses []string
	links     []Link
	monitor   monitor
	lateCalls lateCalls
	// silentSince is the state of Config.RemembersSilence.
	silentSince map[connection]time.Duration
	records     []*history.Record
	// unrecordedTenants have writes that records lacks, such as those of a restore.
	unrecordedTenants []keyspace.TenantID
	hasOperator       bool
	// observeNodeCall, if not nil, sees each request that a node routes. receiver may be nil.
	observeNodeCall func(sender, receiver *Node, request *wire.Request)
	// commonStepAt is the time of the last random step of all clocks beyond the bound, or 0.
	commonStepAt time.Duration
	// valueCount and forcedSplitCount make values and shard IDs unique.
	valueCount, forcedSplitCount uint64
	counts                       Counts
	errors                       []error
}

// runWithBothInstallations is RunScript. If a Raft snapshot may have been installed as a batch, a second run ingests each as tables.
func runWithBothInstallations(config Config, script func(*Cluster)) Result {
	result := RunScript(config, script)
	if result.Err != nil || config.MaxBatchedImportBytes != 0 || result.Counts["Raft snapshot installed"] == 0 {
		return result
	}
	config.MaxBatchedImportBytes = 1
	second := RunScript(config, script)
	for name, count := range second.Counts {
		result.Counts[name] += count
	}
	result.TraceHash += second.TraceHash
	if second.Err != nil {
		result.Err = fmt.Errorf("in the second run, which ingests every Raft snapshot: %w", second.Err)
	}
	return result
}

// RunScript starts and initializes a cluster, runs script, and then checks recovery and the history.
func RunScript(config Config, script func(*Cluster)) Result {
	c := newCluster(config.withDefaults())
	c.Go(func() {
		defer c.shutDown()
		c.initialize()
		script(c)
		c.checkRecovery()
	})
	c.run()
	c.stopIdleCoroutines()
	if c.panicError == nil && c.taskCount > 0 {
		c.Errorf("%d tasks have not returned after %d events", c.taskCount, c.eventCount)
	}
	c.checkHistory()
	c.counts["simulated millisecond"] = uint64(c.now.Milliseconds())
	c.counts["scheduled event"] = c.eventCount
	return Result{Err: errors.Join(append(c.errors, c.panicError)...), TraceHash: c.trace.hash, Counts: c.counts}
}

func newCluster(config Config) *Cluster {
	c := &Cluster{config: config, links: make([]Link, config.NodeCount*config.NodeCount), monitor: newMonitor(), counts: Counts{}}
	c.lateCalls, c.silentSince = lateCalls{delayedIDs: map[string]bool{}, firstAttempts: map[uint64]hlc.Timestamp{}}, map[connection]time.Duration{}
	c.scheduler = scheduler{
		random: rand.New(rand.NewPCG(config.Seed, 0)), trace: &trace{output: config.Trace},
		maxLatency: config.SchedulingLatency, longLatencyRate: config.LongLatencyRate,
	}
	c.driver = process{scheduler: &c.scheduler, clock: &clock{scheduler: &c.scheduler}}
	for index := range config.NodeCount {
		node := &Node{cluster: c, index: index, address: "node-" + strconv.Itoa(index+1) + ":1", disk: newFileSystem(), memory: newFileSystem()}
		node.clock = &clock{scheduler: &c.scheduler, monotonicOrigin: c.drawDuration(time.Second, time.Hour)}
		if config.HasClockErrors {
			node.clock.offset, node.clock.monotonicError = c.drawError(maxOffset), c.drawError(maxRateError)
			node.clock.wallError = c.drawError(maxRateError)
		}
		c.Nodes, c.addresses = append(c.Nodes, node), append(c.addresses, node.address)
	}
	return c
}

// drawError returns a value in [-limit, limit] that is often one of the extremes.
func (c *Cluster) drawError(limit time.Duration) time.Duration {
	return drawElement(c.random, -limit, limit, c.drawDuration(-limit, limit))
}

func (c *Cluster) initialize() {
	founders, addresses := c.Nodes, c.addresses
	if c.config.StartsWithOneNode {
		founders, c.addresses = founders[:1], addresses[:1]
	}
	for _, node := range founders {
		node.Start()
	}
	first := c.Nodes[0].instance
	c.WaitUntil("the first node has opened its data directory", func() bool { return first.core != nil })
	first.Go(func() {
		request := &wire.InitRequest{ShardCount: uint32(c.config.ShardCount), NodeCount: uint32(len(founders))}
		if _, err := first.core.Membership().Init(first.ctx, request); err != nil {
			c.Errorf("init: %v", err)
		}
	})
	if c.config.StartsWithOneNode {
		c.WaitUntil("every shard serves", func() bool { return len(c.ListRoutes()) > c.config.ShardCount })
		// The first step of a growth is a restart with the other nodes' addresses.
		c.addresses = addresses
		founders[0].Kill()
		founders[0].Start()
	} else {
		c.WaitUntilSettled()
	}
	c.Go(c.monitorReplicas)
}

func (c *Cluster) shutDown() {
	c.monitor.isStopped = true
	for _, node := range c.Nodes {
		node.Kill()
	}
}

func (c *Cluster) findByAddress(address string) *Node {
	if index := slices.Index(c.addresses, address); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// FindNode returns the node whose newest ID is id, or nil.
func (c *Cluster) FindNode(id keyspace.NodeID) *Node {
	if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.id == id }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// Errorf fails the run, which continues.
func (c *Cluster) Errorf(format string, arguments ...any) {
	err := fmt.Errorf("at %s: %w", c.now, fmt.Errorf(format, arguments...))
	c.Logf("FAILURE %v", err)
	if len(c.errors) < maxErrorCount {
		c.errors = append(c.errors, err)
	}
}

// taskExit is the panic value with which FailNow unwinds.
type taskExit struct{}

// FailNow ends the calling task, which is the script or was started by Go. It follows Errorf.
func (c *Cluster) FailNow() { panic(taskExit{}) }

// Go runs function beside the script.
func (c *Cluster) Go(function func()) {
	c.driver.Go(func() {
		defer func() {
			if value := recover(); value != nil && value != (taskExit{}) {
				panic(value)
			}
		}()
		function()
	})
}

// Sleep lets duration of true time pass.
func (c *Cluster) Sleep(duration time.Duration) {
	_ = c.sleep(context.Background(), duration) // The background context is never done.
}

// WaitUntil polls condition, and fails the run if it stays false for a simulated minute plus the retention.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.waitForSuccess(description, func() error {
		if !condition() {
			return errors.New("it is still false")
		}
		return nil
	})
}

func (c *Cluster) waitForSuccess(description string, attempt func() error) {
	timeout := progressTimeout + c.config.Retention
	for deadline := c.now + timeout; len(c.errors) == 0; c.Sleep(pollInterval) {
		err := attempt()
		if err == nil {
			return
		}
		if c.now > deadline-holdoverRecoveryTimeout && c.isAwaitingHoldover() {
			deadline = max(deadline, c.commonStepAt+holdoverTimeout)
		}
		if c.now > deadline {
			c.Errorf("expected within %s that %s: %w\n%s", timeout, description, err, c.describeReplicas())
		}
	}
	c.FailNow()
}
