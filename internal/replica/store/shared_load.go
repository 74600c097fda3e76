package store

import (
	"iter"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// sharedLoadInterval separates the visits of the replicas. A node without requests makes none.
	sharedLoadInterval = time.Second
	// sharedLoadMemory is the weight that the earlier requests keep at each visit.
	sharedLoadMemory = 0.75
)

// sharedLoadMeter measures health.PeerSample.SharedLoad.
type sharedLoadMeter struct {
	loads map[keyspace.NodeID]float64
	// The last visit was at measuredAt, when the node had taken totalCount requests, and its replicas requestCounts.
	measuredAt    time.Duration
	totalCount    uint64
	requestCounts map[keyspace.ShardID]uint64
}

// measureLoads adds each shard's new requests to its voters.
func (m *sharedLoadMeter) measureLoads(replicas iter.Seq2[*wire.Descriptor, uint64], totalCount uint64, now time.Duration) {
	if now-m.measuredAt < sharedLoadInterval || totalCount == m.totalCount {
		return
	}
	loads, requestCounts := map[keyspace.NodeID]float64{}, make(map[keyspace.ShardID]uint64, len(m.requestCounts))
	for descriptor, count := range replicas {
		requestCounts[descriptor.ID()] = count
		for _, member := range descriptor.Replicas {
			if member.IsVoter() {
				loads[member.Node()] += float64(count - min(count, m.requestCounts[descriptor.ID()]))
			}
		}
	}
	for node := range loads {
		loads[node] += sharedLoadMemory * m.loads[node]
	}
	*m = sharedLoadMeter{loads: loads, measuredAt: now, totalCount: totalCount, requestCounts: requestCounts}
}

func (m *sharedLoadMeter) setSharedLoads(peers []health.PeerSample) {
	for index := range peers {
		peers[index].SharedLoad = m.loads[keyspace.NodeID(peers[index].Node)]
	}
}

// visitRequestCounts yields the descriptor and the request count of each replica.
func (r *registry) visitRequestCounts(yield func(*wire.Descriptor, uint64) bool) {
	for _, replica := range r.list() {
		if !yield(replica.Status().Descriptor, replica.RequestCount()) {
			return
		}
	}
}
