package router

import (
	"maps"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// InterceptAddressChanges passes each learned record that gives a cached node another address to handle, instead of merging it.
// handle must not block, and must not change the cache.
func (r *Router) InterceptAddressChanges(handle func(*wire.Node)) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.handleAddressChange = handle
}

// PutNode replaces the cached record of node, whatever its address and start_count. It ignores a removed node.
func (r *Router) PutNode(node *wire.Node) {
	c, id := r.cache, keyspace.NodeID(node.Id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id != 0 && !c.removedNodes[id] {
		nodes := maps.Clone(*c.nodes.Load())
		nodes[id] = node
		c.nodes.Store(&nodes)
	}
}
