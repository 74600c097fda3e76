package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// selectReplica returns the first node to try for a read that any replica may answer (T10):
// a random voter in the router's zone or, if the shard has none there, in any zone. It avoids a slow one.
// If isStable is set, the choice stays the same for a shard while that replica qualifies.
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
			return slices.MinFunc(candidates, func(a, b keyspace.NodeID) int { return cmp.Compare(rankReplica(route, a), rankReplica(route, b)) })
		} else if len(candidates) > 0 {
			return candidates[r.runtime.Uint64()%uint64(len(candidates))]
		}
	}
	return 0
}

// rankReplica is a rendezvous hash, so a replica keeps its rank whichever others there are.
func rankReplica(route *wire.Route, node keyspace.NodeID) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, route.Shard.ShardId), uint64(node)))
}
