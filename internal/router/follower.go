package router

import (
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// selectReplica returns the first node to try for a read that any replica may answer (T10):
// a random voter in the router's zone or, if the shard has none there, in any zone.
func (r *Router) selectReplica(route *wire.Route) keyspace.NodeID {
	var localBuffer, remoteBuffer [maxRoundAttempts]keyspace.NodeID
	local, remote, nodes := localBuffer[:0], remoteBuffer[:0], *r.cache.nodes.Load()
	for _, replica := range route.Shard.Replicas {
		switch node := replica.Node(); {
		case !replica.IsVoter():
		case r.zone != "" && nodes[node].GetZone() == r.zone:
			local = append(local, node)
		default:
			remote = append(remote, node)
		}
	}
	for _, candidates := range [...][]keyspace.NodeID{local, remote} {
		if len(candidates) > 0 {
			return candidates[r.runtime.Uint64()%uint64(len(candidates))]
		}
	}
	return 0
}
