package catalogtest

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// pageSize is small, so that tests cross pages.
	pageSize            = 200
	maxTransactionBytes = 4 << 20
)

func (c *Cluster) findVersion(key string, at uint64) *wire.Item {
	for _, item := range slices.Backward(c.versions[key]) {
		if item.Timestamp > at {
			continue
		}
		if item.Deleted {
			break
		}
		return item
	}
	return nil
}

func (c *Cluster) get(key string, at uint64) *wire.Response {
	item := c.findVersion(key, at)
	if item == nil {
		return &wire.Response{Code: wire.Code_CODE_KEY_NOT_FOUND, Timestamp: at}
	}
	return &wire.Response{Timestamp: at, Value: item.Value, VersionTimestamp: item.Timestamp}
}

// listVersions returns a whole history in one page.
func (c *Cluster) listVersions(key string, at uint64) *wire.Response {
	response := &wire.Response{Timestamp: at}
	for _, item := range slices.Backward(c.versions[key]) {
		if item.Timestamp <= at {
			response.Items = append(response.Items, item)
		}
	}
	return response
}

func (c *Cluster) scan(start, end string, at uint64) *wire.Response {
	var keys []string
	for key := range c.versions {
		if start <= key && key < end && c.findVersion(key, at) != nil {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	response := &wire.Response{Timestamp: at}
	if len(keys) > pageSize {
		keys, response.ResumeKey = keys[:pageSize], []byte(keys[pageSize])
	}
	for _, key := range keys {
		response.Items = append(response.Items, c.findVersion(key, at))
	}
	return response
}

func (c *Cluster) commit(request *wire.Request, timestamp uint64) *wire.Response {
	if size := request.SizeVT(); size > maxTransactionBytes {
		return wire.Refusef(wire.Code_CODE_TOO_LARGE, "transaction has %d bytes; the limit is %d", size, maxTransactionBytes)
	}
	for _, step := range request.Steps {
		if step.Condition != wire.Condition_CONDITION_NONE && c.findVersion(string(step.Key), timestamp).GetTimestamp() != step.ExpectedTimestamp {
			return wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "key %q has changed", step.Key)
		}
	}
	for _, step := range request.Steps {
		c.versions[string(step.Key)] = append(c.versions[string(step.Key)], &wire.Item{
			Key: step.Key, Value: step.Value, Timestamp: timestamp, Deleted: step.Operation == wire.Operation_OPERATION_DELETE,
		})
	}
	c.transactionCount++
	return &wire.Response{Timestamp: timestamp}
}

func (s *Shard) fence(request *wire.Request, timestamp uint64) *wire.Response {
	tenant := keyspace.TenantID(request.TenantId)
	if s.Fences[tenant] == nil {
		s.Fences[tenant] = &wire.Fence{TenantId: request.TenantId, Timestamp: timestamp}
	}
	fence := s.Fences[tenant]
	fence.DeletedAt = max(fence.DeletedAt, request.DeletedAt)
	return &wire.Response{Timestamp: fence.Timestamp}
}

// changeReplicas completes the change at once.
func (s *Shard) changeReplicas(request *wire.Request) *wire.Response {
	if request.Generation != s.Route.Shard.Generation {
		return wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "generation is %d, expected %d", s.Route.Shard.Generation, request.Generation)
	}
	s.Route = s.Route.CloneVT()
	ChangeReplicas(s.Route.Shard, keyspace.NodeID(request.AddNodeId), keyspace.NodeID(request.RemoveNodeId))
	return &wire.Response{}
}

// ChangeReplicas applies a completed membership change to descriptor. Either node may be 0.
func ChangeReplicas(descriptor *wire.Descriptor, add, remove keyspace.NodeID) {
	descriptor.Generation++
	descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(replica *wire.Replica) bool { return replica.Node() == remove })
	if add != 0 {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: uint64(add), ReplicaId: descriptor.NextReplicaId})
		descriptor.NextReplicaId++
	}
}

// Elect makes node the leader in a new term.
func (s *Shard) Elect(node keyspace.NodeID) {
	s.Route = &wire.Route{Shard: s.Route.Shard, LeaderNodeId: uint64(node), Term: s.Route.Term + 1}
}
