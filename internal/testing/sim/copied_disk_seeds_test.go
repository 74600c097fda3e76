package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// runUnderChanges runs fault beside a random workload and random splits, merges and membership changes.
func runUnderChanges(seed uint64, trace io.Writer, fault func(*swarm)) Result {
	random := rand.New(rand.NewPCG(seed, 3))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.CommonClockError = drawElement(random, 4, 5, 6, 9), 1, 0
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.end = s.now + time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		a := &administrator{swarm: s, client: s.NewClient(), maxInterval: drawElement[time.Duration](s.random, 100, 300, 1000) * time.Millisecond}
		tasks.Go(func() { repeatActions(s, a, drawActions(s.random, allChanges, 0.1), a.prepare) })
		fault(s)
	})
}

// restoreWithoutObservers restores one node from a file copy while every node that saw a later state of it is unreachable.
func (s *swarm) restoreWithoutObservers() {
	copied := s.drawNode()
	s.Partition(copied)
	// The image may hold one frame that is written but not synced.
	id, image, sequence := copied.id, copied.CopyDisk(), uint64(copied.instance.components.Log.SyncedSequence())+1
	s.Sleep(s.drawDuration(0, maxFaultDuration))
	side := []*Node{copied}
	for range drawElement(s.random, 1, 1, 2) {
		observer := s.drawNode()
		s.GetLink(copied, observer).heal()
		s.GetLink(observer, copied).heal()
		side = append(side, observer)
	}
	s.sleepUpTo(maxFaultDuration)
	s.Partition(side...)
	s.Sleep(s.drawDuration(time.Second, maxFaultDuration))
	if !slices.ContainsFunc(side, func(other *Node) bool {
		return slices.ContainsFunc(s.monitor.durableRecords[other.id].GetObservedSyncs(), func(observed *wire.ObservedSync) bool {
			return observed.NodeId == uint64(id) && observed.Sequence > sequence
		})
	}) {
		return
	}
	copied.RestoreDisk(image, true)
	for _, observer := range slices.DeleteFunc(side, func(node *Node) bool { return node == copied }) {
		s.Partition(observer)
	}
	for range drawElement(s.random, 1, 2) {
		copied.Start()
		s.Sleep(s.drawDuration(time.Second, 2*maxFaultDuration))
		s.cutPower(copied)
	}
	s.end = s.now
	s.Heal()
	s.Sleep(2 * maxFaultDuration)
	// A copy that no longer shares a shard with an observer is never detected, and would keep the ID that checkSettled refuses.
	if copied.IsOpen() && copied.id == id {
		copied.WipeDisk()
	}
}

func TestUnobservedCopySeeds(t *testing.T) {
	totals := runSeeds(t, func(seed uint64, trace io.Writer) Result {
		return runUnderChanges(seed, trace, (*swarm).restoreWithoutObservers)
	}, listSeeds(*firstSeed, getSeedCount(20, 2)))
	if *seedCount == 0 && !isQuickRun() {
		require.Positive(t, totals["rollback detected"])
	}
}

// moveDisks replaces the disk of one node, or of all, with a current file copy, while another node may lag.
func (s *swarm) moveDisks() {
	if s.drawBool(0.5) {
		s.Partition(s.drawNode())
	}
	s.Sleep(s.drawDuration(0, maxFaultDuration))
	s.crashNodes(drawElement(s.random, s.Nodes, []*Node{s.drawNode()}), (*Node).MoveDisk)
	s.sleepUpTo(maxFaultDuration)
}

func TestMovedDiskSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, trace io.Writer) Result {
		return runUnderChanges(seed, trace, (*swarm).moveDisks)
	}, listSeeds(*firstSeed, getSeedCount(20, 2)))
}
