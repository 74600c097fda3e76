package sim

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

const (
	dataDirectory = "/data"
	// enginePrefix starts every path that Pebble's goroutines use.
	enginePrefix      = dataDirectory + "/engine"
	engineMemoryBytes = 4 << 20
	drainTimeout      = 3 * time.Second
	diskBytes         = 64 << 30
)

var errInjected = errors.New("injected sync failure")

// instance is one run of a node's process.
//
// A killed instance is detached: it keeps a private fork of the disk, reaches no other process,
// and shuts down in order. Nothing else would release its coroutines and Pebble's memory.
type instance struct {
	process
	node *Node
	// ctx ends when the instance is asked to stop.
	ctx       context.Context
	cancel    context.CancelFunc
	exitToken []byte
	// isStopping is set from the start of an orderly stop.
	isStopping bool

	// core is nil until the data directory is open. network and components are those of the newest node ID.
	core       *core.Node
	network    *peerNetwork
	components core.Components

	// failsNextSync makes the next sync outside the engine fail, which sets hasFailedSync.
	failsNextSync, hasFailedSync bool
	// failsNextStagingSync makes the next sync of an import's table fail with ENOSPC.
	failsNextStagingSync atomic.Bool
	// workerStall is how long the next worker that sends a frame stops in the middle of its cycle.
	workerStall time.Duration
	// isFlushingInBackground exempts a flush from delays, because the engine would not wait for it before closing.
	isFlushingInBackground bool
	// delayedCallCount is the number of tasks in delayEngineCall.
	delayedCallCount int
	// engineCommitCount counts the engine's flushes and ingestions.
	engineCommitCount atomic.Uint64
}

func (i *instance) isAttached() bool { return i.node.instance == i }

func (i *instance) run(disk, memory *fileSystem) {
	c, node := i.node.cluster, i.node
	disk.runSync, disk.getUsage = i.runSync, i.getDiskUsage
	var err error
	i.core, err = core.Open(core.Config{
		DataDirectory: dataDirectory, Address: node.address, Zone: "zone-" + strconv.Itoa(c.config.getZone(node.index)), Seeds: c.addresses,
		Retention: c.config.Retention, GCInterval: c.config.GCInterval, MaxClockSkew: maxClockSkew, RepairDelay: c.config.RepairDelay,
		Placement: c.config.Placement, WorkerCount: c.config.WorkerCount, CacheBytes: c.config.CacheBytes, AdmissionBytes: c.config.AdmissionBytes,
		Engine: mvcc.Options{
			MemoryBytes: engineMemoryBytes, ManualFlush: true, SimulateLatency: i.delayEngineCall, SeparatesEagerly: c.config.SeparatesEagerly,
			MaxBatchedImportBytes: cmp.Or(c.config.MaxBatchedImportBytes, 64<<(6*((c.config.Seed+uint64(node.index))%3))),
		},
		SegmentBytes: c.config.SegmentBytes, LogKeepBytes: c.config.SegmentBytes, LogRetention: c.config.LogRetention, MinLease: c.config.MinLease,
		FS: disk, BootFS: memory, ExitToken: i.exitToken, BootDirectory: "/",
		Batcher: i.newBatcher(), Clock: i.clock, Runtime: &i.process, Caller: i.getEndpoint(), Exchanger: i.getEndpoint(),
		OpenNetwork: func(config core.NetworkConfig) core.Network {
			i.network = &peerNetwork{instance: i, config: config}
			return i.network
		},
		OnStoreOpen: i.observeStore,
		OpenArchive: i.openArchive,
		Logger:      slog.New(logHandler{instance: i}),
	})
	if err == nil {
		i.Go(i.flushPeriodically)
		err = i.core.Run(i.ctx)
	}
	if !i.isAttached() {
		return
	}
	switch {
	case i.hasFailedSync && errors.Is(err, errInjected):
		c.counts["stop after a failed sync"]++
	case err != nil || (i.ctx.Err() == nil && !node.isDecommissioned):
		c.Errorf("%s stopped without an injected cause: %v", node, err)
	}
	if i.hasFailedSync {
		node.CutPower(0.5) // The kernel may drop the pages whose sync failed.
	} else {
		node.Kill()
	}
}

func (i *instance) drainAndStop() {
	defer i.cancel()
	ctx, cancel := i.WithTimeout(i.ctx, drainTimeout)
	defer cancel()
	if i.core != nil {
		_ = i.core.Drain(ctx) // A node stops after a failed drain too.
	}
}

// isOpen reports whether components may be used.
func (i *instance) isOpen() bool {
	return i != nil && i.core != nil && i.core.CheckReady() == nil
}

func (i *instance) observeStore(components core.Components) {
	c, node := i.node.cluster, i.node
	if !i.isAttached() {
		return
	}
	i.collectStats()
	i.components = components
	switch id := components.Node; {
	case node.id == 0 || node.id == id:
	case node.id == node.remountedID && !c.isListed(node.id):
	case node.id != node.lostID:
		c.Errorf("%s gave up ID %d for %d, although its disk was intact", node, node.id, id)
	case node.isRolledBack:
		c.counts["rollback detected"]++
	default:
		c.counts["rejoin with an empty disk"]++
	}
	node.id = components.Node
	i.recordDurableMetadata()
}

// collectStats adds the counters of the newest store to the run's counts. It is called once for each store.
func (i *instance) collectStats() {
	if i.components.Store != nil {
		counts, stats := i.node.cluster.counts, i.components.Store.Stats()
		counts["election"] += stats.Elections
		counts["expired key"] += stats.ExpiredKeys
		counts["handoff"] += stats.LeaderTransfers
		counts["Raft snapshot installed"] += stats.SnapshotsInstalled
		counts["version swept"] += stats.VersionsRemoved
		counts["value file cleaned"] += stats.ValueFilesCleaned
	}
}

// flushPeriodically replaces Pebble's background flushes, which ManualFlush turns off.
func (i *instance) flushPeriodically() {
	c := i.node.cluster
	for c.sleep(i.ctx, c.drawDuration(0, 2*c.config.FlushInterval)) == nil {
		i.flushInBackground()
	}
}

func (i *instance) flushInBackground() {
	if i.isOpen() {
		i.isFlushingInBackground = true
		if err := i.components.Engine.Flush(); err != nil {
			i.node.cluster.Errorf("%s: %v", i.node, err)
		}
		i.isFlushingInBackground = false
	}
}

// delayEngineCall lets other tasks and faults interleave with a flush, an installation or a destruction.
func (i *instance) delayEngineCall() {
	if !i.isAttached() || i.isFlushingInBackground {
		return
	}
	c, node := i.node.cluster, i.node
	i.delayedCallCount++
	if c.config.EngineLatency > 0 {
		c.Sleep(c.drawDuration(0, c.config.EngineLatency/drawElement[time.Duration](c.random, 1, 1, 8)))
	}
	for i.isAttached() && node.BlocksEngineCalls != nil && node.BlocksEngineCalls() {
		c.Sleep(pollInterval)
	}
	i.delayedCallCount--
}

// runSync takes virtual time, except in the engine: Pebble syncs on goroutines of its own and under its mutexes.
func (i *instance) runSync(name string, makeDurable func()) error {
	if strings.HasPrefix(name, enginePrefix) {
		if strings.Contains(name, "staging") && i.failsNextStagingSync.Swap(false) {
			return syscall.ENOSPC
		}
		if strings.Contains(name, "MANIFEST") {
			i.engineCommitCount.Add(1)
		}
		makeDurable()
		return nil
	}
	c := i.node.cluster
	c.Sleep(i.node.SyncDelay + c.drawDuration(c.config.SyncLatency/4, c.config.SyncLatency))
	for i.isAttached() && c.now < i.node.stalledUntil {
		c.Sleep(min(i.node.stalledUntil-c.now, 100*time.Millisecond))
	}
	// Pebble ignores the result of syncing the ancestors of its directory.
	if i.failsNextSync && strings.HasPrefix(name, dataDirectory+"/") {
		i.failsNextSync, i.hasFailedSync = false, true
		return errInjected
	}
	makeDurable()
	if strings.HasSuffix(name, ".segment") && i.isAttached() && i.isOpen() {
		i.recordDurableMetadata()
	}
	return nil
}

func (i *instance) getDiskUsage() vfs.DiskUsage {
	if i.node.isDiskFull.Load() {
		return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: diskBytes}
	}
	usedBytes := i.node.usedBytes.Load()
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes - usedBytes, UsedBytes: usedBytes}
}
