package lease

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// HasAllowList reports whether the catalog may hold a checkpoint of this node (R4).
func (v *View) HasAllowList() bool { return v.allowList != nil }

// IsExcluded reports whether this node must not work with node in a data shard.
func (v *View) IsExcluded(node keyspace.NodeID) bool {
	return v.allowList != nil && !slices.Contains(v.allowList.NodeIds, uint64(node))
}

// ListLivePeers returns the live peers' runs, in node order.
func (v *View) ListLivePeers() (runs []*wire.PeerRun) {
	for index := range v.peers {
		if peer := &v.peers[index]; peer.IsAlive() {
			runs = append(runs, &wire.PeerRun{NodeId: uint64(peer.Node), BootId: uint64(peer.Boot)})
		}
	}
	return runs
}

// ExcludeSilentPeers excludes every node without an epoch. No replica is bound to such a node, so its
// shards cannot count a later grant. It returns the live peers, which include all that remain allowed.
func (t *Table) ExcludeSilentPeers() []*wire.PeerRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := &wire.AllowList{}
	for _, peer := range t.peers {
		if peer.IsAlive() && !t.GetView().IsExcluded(peer.Node) {
			list.NodeIds = append(list.NodeIds, uint64(peer.Node))
		}
	}
	t.setAllowList(list)
	return t.GetView().ListLivePeers()
}

// AllowPeers follows the commit of checkpoint in the catalog. One without spans excludes no node.
func (t *Table) AllowPeers(checkpoint *wire.Checkpoint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(checkpoint.Spans) == 0 {
		t.setAllowList(nil)
		return
	}
	list := &wire.AllowList{}
	for _, run := range checkpoint.Peers {
		list.NodeIds = append(list.NodeIds, run.NodeId)
	}
	t.setAllowList(list)
}

func (t *Table) setAllowList(list *wire.AllowList) {
	t.allowList = list
	t.version++
	t.publish()
}
