package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
)

// RunCopy is Kill, and prepares the node to run a copy of its disk on another machine. The returned function is Kill,
// and goes back to the original on the first machine, whose boot memory still matches it.
func (n *Node) RunCopy() (returnToOriginal func()) {
	n.Kill()
	image, memory := n.CopyDisk(), n.memory
	n.MoveDisk()
	return func() {
		n.RestoreDisk(image, false)
		n.memory = memory
	}
}

// RestoreDirectory is RestoreDisk for one directory within the data directory: "log" or "engine".
func (n *Node) RestoreDirectory(image DiskImage, name string, isRebooted bool) {
	path, mixed := dataDirectory+"/"+name, n.CopyDisk()
	older, err := image.disk.fork().findInode(path)
	if err := errors.Join(err, mixed.disk.setEntry(path, older)); err != nil {
		n.cluster.Errorf("restore a directory of %s: %v", n, err)
	}
	n.RestoreDisk(mixed, isRebooted)
	n.mayKeepID = true
}

// drawReplicaNodes returns the open nodes with a replica that holds key, in random order.
func (s *swarm) drawReplicaNodes(tenant keyspace.TenantID, key string) (nodes []*Node) {
	holdsKey := func(replica store.ReplicaStatus) bool {
		return replica.Route.Shard.Span().Contains(tenant, []byte(key))
	}
	for _, index := range s.random.Perm(len(s.Nodes)) {
		if slices.ContainsFunc(s.Nodes[index].ListReplicas(), holdsKey) {
			nodes = append(nodes, s.Nodes[index])
		}
	}
	return nodes
}

// rollBackWithoutObserver lets a node work with only one other, and then has its older disk meet all but that one.
func (s *swarm) rollBackWithoutObserver() {
	tenant, key := s.drawTenant(), s.drawKey()
	members := s.drawReplicaNodes(tenant.ID, key)
	if len(members) < 3 || !s.isRepaired() {
		return
	}
	node, observer, lagging := members[0], members[1], members[2]
	s.Logf("  on %s, with observer %s", node, observer)
	id, image := node.id, node.CopyDisk()
	rollBack := func() { node.RestoreDisk(image, s.drawBool(0.7)) }
	if s.drawBool(0.3) {
		rollBack = node.RunCopy()
		node.Start()
		s.Sleep(s.drawDuration(0, 2*time.Second))
	} else if s.drawBool(0.3) {
		rollBack = func() { node.RestoreDirectory(image, drawElement(s.random, "log", "engine"), s.drawBool(0.5)) }
	}
	setCut := func(isCut bool, side ...*Node) {
		s.visitCrossingLinks(side, func(out, in *Link) { out.IsCut, in.IsCut = isCut, isCut })
	}
	// With one lagging node the catalog stays available, and stores checkpoints.
	side := drawElement(s.random, []*Node{node, observer}, []*Node{lagging})
	setCut(true, side...)
	// These sleeps outlast the other faults. A short cut ends before a checkpoint, which would reveal the rollback.
	unit := drawElement(s.random, 100*time.Millisecond, time.Second)
	s.Sleep(s.drawDuration(0, 3*unit))
	if s.drawBool(0.3) {
		image = node.CopyDisk()
	}
	s.Sleep(s.drawDuration(0, 2*unit))
	s.NewClient().Write(tenant, key, Write{}) // The workers may have ended.
	// The cut has unsettled the cluster, so isRepaired cannot tell whether another disk was damaged meanwhile.
	if node.id == id && !slices.ContainsFunc(s.Nodes, func(other *Node) bool { return other.lostID != 0 || other.remountedID != 0 }) {
		s.counts["rollback without an observer"]++
		rollBack()
		node.mayKeepID = true
		node.Start()
	}
	setCut(false, side...)
	setCut(true, observer)
	s.Sleep(s.drawDuration(time.Second, 4*time.Second))
	s.NewClient().Scan(tenant, "", "", Read{})
	setCut(false, observer)
}
