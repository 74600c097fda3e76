package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// Node is one machine: an address, a clock, a disk, and at most one running process.
type Node struct {
	// isDecommissioned permits the process to exit by itself.
	isDecommissioned bool

	// DropsSnapshot, if not nil, selects the shards whose snapshots do not reach this node. A simulated transfer
	// takes milliseconds, so this simulates that of a large shard. A script may change it at any time.
	DropsSnapshot func(*wire.Descriptor) bool
	// BlocksEngineCalls, if not nil, suspends the calls that Config.EngineLatency applies to while it returns true.
	BlocksEngineCalls func() bool
	// DropsCalls loses every call to the node, but no frame, as if it accepted no connection.
	DropsCalls bool
	// FailsExchanges refuses the exchanges of addresses that the node starts.
	FailsExchanges bool
	// SyncDelay is added to each sync outside the engine.
	SyncDelay time.Duration

	cluster *Cluster
	index   int
	address string
	clock   *clock
	// instance is nil while no process runs.
	instance *instance
	// id is the newest ID that a process has opened its store under. lostID is the newest that a fault has damaged.
	id, lostID   keyspace.NodeID
	isRolledBack bool
	// mayKeepID is set if no peer may have observed the state that lostID has lost.
	mayKeepID bool

	disk *fileSystem
	// unmounted is nil while the node runs on its own volume.
	unmounted *volume
	// remountedID is that of the last volume that was mounted again. The cluster may retire it once no shard lists it.
	remountedID keyspace.NodeID
	// memory outlives a process, but not a power loss.
	memory       *fileSystem
	stalledUntil time.Duration
	isDiskFull   atomic.Bool
	// usedBytes is what a disk that is not full reports.
	usedBytes atomic.Uint64
}

func (n *Node) String() string { return n.address }

// ID returns the newest ID that the node has served under.
func (n *Node) ID() keyspace.NodeID { return n.id }

// IsOpen reports whether a process runs and has opened its store.
func (n *Node) IsOpen() bool { return n.instance.isOpen() }

// IsInEngineCall reports whether a task of the running process waits in a flush, an installation or a destruction.
func (n *Node) IsInEngineCall() bool { return n.instance != nil && n.instance.delayedCallCount > 0 }

// ListReplicas returns nothing unless the node's store is open.
func (n *Node) ListReplicas() []store.ReplicaStatus {
	if !n.instance.isOpen() {
		return nil
	}
	return n.instance.components.Store.ListReplicas()
}

// Start starts a process, unless one is running.
func (n *Node) Start() {
	if n.instance != nil {
		return
	}
	c := n.cluster
	c.Logf("%s starts", n)
	started, disk, memory := &instance{process: process{scheduler: &c.scheduler, clock: n.clock}, node: n}, n.disk, n.memory
	started.ctx, started.cancel = context.WithCancel(context.Background())
	n.instance, started.exitToken = started, fmt.Append(nil, n.address, c.eventCount, c.now)
	started.Go(func() { started.run(disk, memory) })
}

// Stop asks the process to transfer its leaderships and shut down, as SIGTERM does. It does not wait.
func (n *Node) Stop() {
	if i := n.instance; i != nil {
		i.isStopping = true
		i.Go(i.drainAndStop)
	}
}

// Kill ends the process. The page cache keeps its unsynced writes.
func (n *Node) Kill() {
	killed := n.instance
	if killed == nil {
		return
	}
	n.cluster.Logf("%s is down", n)
	if n.IsInEngineCall() {
		n.cluster.counts["crash during an engine call"]++
	}
	n.cluster.scheduleCallback(&killed.process, 0, killed.cancel)
	n.instance, n.disk, n.memory = nil, n.disk.fork(), n.memory.fork()
	killed.collectStats()
	killed.pauseCount, killed.afterStep, killed.failsNextSync = 0, nil, false
	killed.resume()
}

// Crash is Kill, after which the process's observer notifies the nodes that it can reach.
func (n *Node) Crash() {
	c, crashed := n.cluster, n.instance
	n.Kill()
	for _, other := range c.Nodes {
		if receiver, link := other.instance, c.GetLink(n, other); crashed != nil && other.IsOpen() && !link.IsCut {
			c.scheduleCallback(&receiver.process, link.Delay+c.drawNetworkLatency(), func() { receiver.core.HandleExitToken(crashed.exitToken) })
		}
	}
}

// CutPower is Kill, and loses each unsynced sector with probability lossRate. The monotonic clock gets a new origin.
func (n *Node) CutPower(lossRate float64) {
	c := n.cluster
	n.Kill()
	c.Logf("%s loses unsynced writes at rate %.1f", n, lossRate)
	n.disk.root.loseUnsynced("", c.random.Uint64(), lossRate)
	n.memory = newFileSystem()
	n.clock = new(*n.clock) // The detached instance keeps the old origin.
	n.clock.monotonicOrigin = c.drawDuration(time.Second, time.Minute) - (n.clock.Read().Monotonic - n.clock.monotonicOrigin)
}

// CutPowerAfterFlush calls CutPower right after the step in which the running process next flushes
// its engine or installs a snapshot, before anything that the step has prompted.
func (n *Node) CutPowerAfterFlush(lossRate float64) {
	if i := n.instance; i.isOpen() {
		commitCount := i.engineCommitCount.Load()
		i.afterStep = func() {
			if i.engineCommitCount.Load() != commitCount {
				n.cluster.counts["power loss right after a flush"]++
				n.CutPower(lossRate)
			}
		}
	}
}

// FlushEngine flushes the engine of an open node, in no virtual time.
func (n *Node) FlushEngine() { n.instance.flushInBackground() }

// Pause freezes the running process until resume is called. Its clocks keep running.
func (n *Node) Pause() (resume func()) {
	paused := n.instance
	if paused == nil {
		return func() {}
	}
	paused.pauseCount++
	return paused.resume
}

// StallWorker stops the next worker that sends a frame for duration, as a write stall of the engine would.
func (n *Node) StallWorker(duration time.Duration) {
	if n.instance != nil {
		n.instance.workerStall = duration
	}
}

// StallDisk makes syncs wait until duration has passed.
func (n *Node) StallDisk(duration time.Duration) { n.stalledUntil = n.cluster.now + duration }

// FailNextSync makes one sync of the running process fail.
func (n *Node) FailNextSync() {
	if n.instance != nil {
		n.instance.failsNextSync = true
	}
}

// SetDiskFull sets whether the volume reports that it has no free space.
func (n *Node) SetDiskFull(isFull bool) { n.isDiskFull.Store(isFull) }

// SetClockOffset steps the wall clock to true time plus offset.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.cluster.Logf("%s steps its clock to offset %s", n, offset)
	n.clock.offset = offset
}

// WipeDisk is Kill, and replaces the disk with an empty one.
func (n *Node) WipeDisk() {
	n.Kill()
	n.cluster.Logf("%s loses its disk, and ID %d", n, n.id)
	n.disk, n.lostID, n.isRolledBack, n.mayKeepID = newFileSystem(), n.id, false, false
}

// DiskImage is an earlier state of a node's disk.
type DiskImage struct{ disk *fileSystem }

// CopyDisk returns the present state of the disk.
func (n *Node) CopyDisk() DiskImage { return DiskImage{n.disk.fork()} }

// RestoreDisk is Kill, and rolls the disk back to image. With a reboot, the node cannot tell.
func (n *Node) RestoreDisk(image DiskImage, isRebooted bool) {
	n.Kill()
	n.cluster.Logf("%s has its disk rolled back under ID %d, with a reboot: %t", n, n.id, isRebooted)
	n.disk, n.lostID, n.isRolledBack, n.mayKeepID = image.disk.fork(), n.id, true, false
	if isRebooted {
		n.memory = newFileSystem()
	}
}

// MoveDisk is Kill, and moves the current disk to a machine that has never run the node.
func (n *Node) MoveDisk() {
	n.Kill()
	n.cluster.Logf("%s has its disk moved", n)
	n.memory = newFileSystem()
}
