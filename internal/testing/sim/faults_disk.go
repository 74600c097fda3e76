package sim

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

func (s *swarm) stallDisks() {
	nodes := s.Nodes
	if s.drawBool(0.8) {
		nodes = s.drawNodes()
	}
	for _, node := range nodes {
		node.StallDisk(maxFaultDuration)
	}
	s.sleepUpTo(maxFaultDuration)
	s.Logf("the stall of %s ends", nodes)
	for _, node := range nodes {
		node.StallDisk(0)
	}
}

func (s *swarm) slowDownDisk() {
	node := s.drawNodes()[0]
	node.SyncDelay = s.drawDuration(0, 250*time.Millisecond)
	s.sleepUpTo(maxFaultDuration)
	node.SyncDelay = 0
}

func (s *swarm) fillDisk() {
	node := s.drawNodes()[0]
	node.SetDiskFull(true)
	s.sleepUpTo(maxFaultDuration)
	node.SetDiskFull(false)
}

// isRepaired reports whether every earlier loss of a disk is repaired, so that the cluster tolerates another.
func (s *swarm) isRepaired() bool {
	if !slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.lostID != 0 }) {
		return true
	}
	// An observer may yet report the rollback of a node that has kept its ID.
	hasKeptID := slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.id == node.lostID })
	return !hasKeptID && !s.hasUnmountedVolume() && s.checkSettled() == nil
}

func (s *swarm) wipeDisk() {
	if s.isRepaired() {
		s.crashNodes([]*Node{s.drawNode()}, (*Node).WipeDisk)
	}
}

// rollBackDisk restores an image only if every other node has durably observed a later state. The node must then give up its ID.
func (s *swarm) rollBackDisk() {
	node := s.drawNode()
	if !node.instance.isOpen() {
		return
	}
	// The image may hold one frame that is written but not synced.
	id, image, sequence := node.id, node.CopyDisk(), uint64(node.instance.components.Log.SyncedSequence())+1
	s.Sleep(300 * time.Millisecond)
	s.sleepUpTo(maxFaultDuration / 2)
	lacksObservedSync := func(other *Node) bool {
		return other != node && !slices.ContainsFunc(s.monitor.durableRecords[other.id].GetObservedSyncs(), func(observed *wire.ObservedSync) bool {
			return observed.NodeId == uint64(id) && observed.Sequence > sequence
		})
	}
	if node.id == id && s.isRepaired() && !slices.ContainsFunc(s.Nodes, lacksObservedSync) {
		s.crashNodes([]*Node{node}, func(node *Node) { node.RestoreDisk(image, s.drawBool(0.5)) })
	}
}
