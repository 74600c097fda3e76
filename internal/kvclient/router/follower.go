package router

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// selectReplica returns the first node to try for a read that any replica may answer (T10):
// a random voter in the router's zone or, if the shard has none there, in any zone. It avoids a slow one.
// If isStable is set, the choice depends only on the shard.
func (r *Router) selectReplica(route *wire.Route, isStable bool, now time.Time) keyspace.NodeID {
	var voterBuffer, localBuffer [maxRoundAttempts]keyspace.NodeID
	voters, local, nodes := voterBuffer[:0], localBuffer[:0], *r.cache.nodes.Load()
	for _, replica := range route.Shard.Replicas {
		if replica.IsVoter() {
			voters = append(voters, replica.Node())
		}
	}
	voters = r.followerReads.removeSlowNode(voters, now)
	for _, node := range voters {
		if r.zone != "" && nodes[node].GetZone() == r.zone {
			local = append(local, node)
		}
	}
	for _, candidates := range [...][]keyspace.NodeID{local, voters} {
		if len(candidates) > 0 && isStable {
			return candidates[route.Shard.ShardId%uint64(len(candidates))]
		} else if len(candidates) > 0 {
			return candidates[r.runtime.Uint64()%uint64(len(candidates))]
		}
	}
	return 0
}
