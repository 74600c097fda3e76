package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const monitorInterval = 100 * time.Millisecond

// monitor holds what the white-box invariants remember.
type monitor struct {
	isStopped bool
	// durableRecords holds each node ID's log metadata as of its last completed sync.
	durableRecords map[keyspace.NodeID]*wire.PeerRecord
	// highWaters holds the highest timestamp that each shard has answered a read or a write with.
	highWaters map[keyspace.ShardID]uint64
	// openAttempts holds the arrivals of each write's attempts that may have taken effect, oldest first.
	openAttempts map[shardWrite][]*arrival
	leaders      map[shardVersion]keyspace.NodeID
	descriptors  map[shardVersion]*wire.Descriptor
	newest       map[keyspace.ShardID]*wire.Descriptor
	rebuilds     rebuildMonitor
	// scriptedChanges holds the nodes that a script has asked to add to or remove from a shard.
	scriptedChanges map[shardNode]bool
}

// shardVersion is a shard and one of its terms or generations.
type shardVersion struct{ shard, version uint64 }

// shardWrite is a shard and the request ID of a write.
type shardWrite struct {
	shard   uint64
	request string
}

func newMonitor() monitor {
	return monitor{
		durableRecords: map[keyspace.NodeID]*wire.PeerRecord{}, leaders: map[shardVersion]keyspace.NodeID{},
		highWaters: map[keyspace.ShardID]uint64{}, openAttempts: map[shardWrite][]*arrival{},
		descriptors: map[shardVersion]*wire.Descriptor{}, newest: map[keyspace.ShardID]*wire.Descriptor{}, scriptedChanges: map[shardNode]bool{},
	}
}

// recordDurableMetadata follows a sync. Only the syncing task sets the metadata, so it is what that sync wrote.
func (i *instance) recordDurableMetadata() {
	c, record := i.node.cluster, &wire.PeerRecord{}
	if err := record.UnmarshalVT(i.components.Log.Metadata()); err != nil {
		c.Errorf("%s: %v", i.node, err)
	}
	// A rollback does not undo that the node once covered a timestamp.
	record.MaxGranted = max(record.MaxGranted, c.monitor.durableRecords[i.components.Node].GetMaxGranted())
	c.monitor.durableRecords[i.components.Node] = record
	// A ceiling moves the cluster's time even if no write uses it.
	limit := c.config.CommonClockError + maxOffset + maxDrift + lease.ComputeMaxCeilingLead(maxClockSkew)
	if lead := hlc.Timestamp(record.MaxGranted).Sub(c.Now().Timestamp()); lead > limit {
		c.Errorf("T6: %s has recorded a ceiling %s ahead of true time", i.node, lead)
	}
}

// arrival is a shard's state in the whole cluster when a request reaches a node.
type arrival struct {
	highWater uint64
	// leaderTerm is the highest term that has a leader. It is set only for a current read.
	leaderTerm uint64
}

func isReadRequest(request *wire.Request) bool {
	return request.Operation >= wire.Operation_OPERATION_GET && request.Operation <= wire.Operation_OPERATION_READ_TIMESTAMP
}

func (c *Cluster) observeArrival(request *wire.Request) *arrival {
	if request.Operation == wire.Operation_OPERATION_REBUILD_STEP {
		c.observeRebuildStep(request)
	}
	id := keyspace.ShardID(request.ShardId)
	observed := &arrival{highWater: c.monitor.highWaters[id]}
	if write := (shardWrite{request.ShardId, string(request.RequestId)}); write.request != "" {
		c.monitor.openAttempts[write] = append(c.monitor.openAttempts[write], observed)
	}
	for _, node := range c.Nodes {
		if isReadRequest(request) && request.At == 0 && node.IsOpen() {
			if replica, _ := node.instance.components.Store.GetReplica(id); replica.IsLeader {
				observed.leaderTerm = max(observed.leaderTerm, replica.Route.Term)
			}
		}
	}
	return observed
}

// recordAttemptOutcome returns the timestamp that a served attempt must be above. A delayed first attempt
// can arrive after its retry, and then returns the retry's timestamp (T11), so the oldest open attempt counts.
func (m *monitor) recordAttemptOutcome(request *wire.Request, code wire.Code, arrived *arrival) (highWater uint64) {
	write := shardWrite{request.ShardId, string(request.RequestId)}
	attempts := m.openAttempts[write]
	if len(attempts) == 0 {
		return arrived.highWater
	}
	highWater = attempts[0].highWater
	if code != wire.Code_CODE_OK && code != wire.Code_CODE_OUTCOME_UNKNOWN {
		m.openAttempts[write] = slices.DeleteFunc(attempts, func(other *arrival) bool { return other == arrived })
	}
	return highWater
}

// checkResponse checks a served read or first attempt of a write.
func (c *Cluster) checkResponse(server *instance, request *wire.Request, response *wire.Response, arrived *arrival) {
	highWater := c.monitor.recordAttemptOutcome(request, response.Code, arrived)
	isServed, isRead := response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_KEY_NOT_FOUND, isReadRequest(request)
	// A relay only passes on a response, which is checked at the leader.
	if !isServed || request.RelayToNodeId != 0 || (!isRead && !request.IsFirstAttempt) || !server.isAttached() || !server.isOpen() {
		return
	}
	// The history shows a write below an earlier read only if both are of one key.
	if !isRead && response.Timestamp <= highWater && !c.mayFollowRetryOnAnotherShard(request, response.Timestamp) {
		c.Errorf("T4: %s stamped a write on shard %d with %d, after the shard had answered with %d", server.node, request.ShardId, response.Timestamp, highWater)
	}
	id := keyspace.ShardID(request.ShardId)
	c.monitor.highWaters[id] = max(c.monitor.highWaters[id], response.Timestamp)
	replica, isFound := server.components.Store.GetReplica(id)
	if request.AllowFollower && !replica.IsLeader {
		c.counts["read answered by a follower"]++
	}
	// The history shows a stale lease only if the successor has already overwritten the key.
	if isFound && replica.Route.Term < arrived.leaderTerm {
		c.Errorf("T8: %s served a current read of shard %d in term %d, after term %d had a leader", server.node, id, replica.Route.Term, arrived.leaderTerm)
	}
	// During a membership change the timestamp may have been issued under another configuration.
	if isFound && replica.Route.Shard.IsStable() {
		c.checkCeiling(server, replica.Route.Shard, request, response)
	}
}

// checkCeiling checks T2 against the disks: a majority's durable max_granted covers each new timestamp.
// A read may instead be covered by an applied entry, which every later leader has.
func (c *Cluster) checkCeiling(server *instance, descriptor *wire.Descriptor, request *wire.Request, response *wire.Response) {
	c.counts["timestamp checked against durable grants"]++
	if descriptor.HasQuorum(func(member *wire.Replica) bool {
		return c.monitor.durableRecords[member.Node()].GetMaxGranted() >= response.Timestamp
	}) {
		return
	}
	shards, err := server.components.Engine.LoadShards()
	if err != nil || !isReadRequest(request) || !slices.ContainsFunc(shards, func(stored mvcc.StoredShard) bool {
		return stored.State.Shard.ShardId == request.ShardId && stored.State.AppliedTimestamp >= response.Timestamp
	}) {
		c.Errorf("T2: %s answered %s on shard %d with timestamp %d, above the durable max_granted of a majority (error: %v)",
			server.node, request.Operation, request.ShardId, response.Timestamp, err)
	}
}

func (c *Cluster) monitorReplicas() {
	for ; !c.monitor.isStopped; c.Sleep(monitorInterval) {
		for _, node := range c.Nodes {
			for _, replica := range node.ListReplicas() {
				c.checkReplica(node, replica)
			}
		}
	}
}

// checkReplica checks that a term has one leader, and a generation one descriptor.
func (c *Cluster) checkReplica(node *Node, replica store.ReplicaStatus) {
	m, descriptor := &c.monitor, replica.Route.Shard
	if term := (shardVersion{descriptor.ShardId, replica.Route.Term}); replica.IsLeader {
		if other := m.leaders[term]; other != 0 && other != node.id {
			c.Errorf("nodes %d and %d both led shard %d in term %d", other, node.id, term.shard, term.version)
		}
		m.leaders[term] = node.id
	}
	generation := shardVersion{descriptor.ShardId, descriptor.Generation}
	if other := m.descriptors[generation]; other == nil {
		c.Logf("%s has %s", node, describeDescriptor(descriptor))
		m.descriptors[generation] = descriptor
		c.checkFaultTolerance(m.newest[descriptor.ID()], descriptor)
		c.countChange(descriptor)
	} else if !isSameDescriptor(other, descriptor) {
		c.Errorf("one generation has two descriptors: %s and %s", describeDescriptor(other), describeDescriptor(descriptor))
	}
}

// isSameDescriptor compares what proto.Equal would, at a fraction of its cost.
func isSameDescriptor(a, b *wire.Descriptor) bool {
	return bytes.Equal(a.StartKey, b.StartKey) && bytes.Equal(a.EndKey, b.EndKey) && a.NextReplicaId == b.NextReplicaId &&
		slices.EqualFunc(a.Replicas, b.Replicas, func(a, b *wire.Replica) bool {
			return a.NodeId == b.NodeId && a.ReplicaId == b.ReplicaId && a.Role == b.Role && a.ReplacesNodeId == b.ReplacesNodeId
		})
}

// countChange counts the splits, merges and replica changes that a sample of the descriptors shows.
func (c *Cluster) countChange(next *wire.Descriptor) {
	previous := c.monitor.newest[next.ID()]
	if previous.GetGeneration() > next.Generation {
		return
	}
	c.monitor.newest[next.ID()] = next
	switch {
	case previous == nil:
	case len(next.EndKey) > 0 && previous.Span().Contains(next.Span().End.Tenant(), next.Span().End.UserKey()):
		c.counts["split"]++
	case len(previous.EndKey) > 0 && next.Span().Contains(previous.Span().End.Tenant(), previous.Span().End.UserKey()):
		c.counts["merge"]++
	case next.NextReplicaId > previous.NextReplicaId:
		c.counts["replica added"]++
	}
}

func describeKey(key keyspace.Key) string {
	if len(key) == 0 {
		return "end"
	}
	return fmt.Sprintf("%d/%q", key.Tenant(), key.UserKey())
}

func describeDescriptor(descriptor *wire.Descriptor) string {
	var text strings.Builder
	fmt.Fprintf(&text, "shard %d generation %d [%s, %s)",
		descriptor.ShardId, descriptor.Generation, describeKey(descriptor.StartKey), describeKey(descriptor.EndKey))
	for _, member := range descriptor.Replicas {
		fmt.Fprintf(&text, " n%d:r%d", member.NodeId, member.ReplicaId)
		if member.Role != wire.Role_ROLE_VOTER {
			fmt.Fprintf(&text, ":%s", member.Role)
		}
	}
	return text.String()
}

func (c *Cluster) describeReplicas() string {
	var text strings.Builder
	for _, node := range c.Nodes {
		fmt.Fprintf(&text, "  %s ID %d open=%t\n", node, node.id, node.instance.isOpen())
		for _, replica := range node.ListReplicas() {
			fmt.Fprintf(&text, "    %s term=%d leader=%d serving=%t merging=%t recovering=%t awaited=%v\n",
				describeDescriptor(replica.Route.Shard), replica.Route.Term, replica.Route.LeaderNodeId, replica.IsServing, replica.IsMerging, replica.IsRecovering, replica.AwaitedNodes)
		}
	}
	return text.String()
}

func (c *Cluster) checkHistory() {
	options := checker.DefaultOptions()
	options.Retention, options.ClockOffset = c.config.Retention, maxOffset+maxDrift+c.config.CommonClockError
	// A short run need not exercise these, and a retried write names no shard. The totals show what was checked.
	options.NotExercised = []checker.Promise{checker.TimestampOrder, checker.ExactReads, checker.Cleanup, checker.ClockBound, checker.CurrentReads}
	if len(c.errors) > 0 || c.panicError != nil { // The run ended before its read-back.
		options.NotExercised = append(options.NotExercised, checker.Durability)
	}
	c.records = slices.DeleteFunc(c.records, func(r *history.Record) bool { return slices.Contains(c.unrecordedTenants, r.Tenant) })
	report := checker.Check(&history.History{Records: c.monitor.rebuilds.excusePermittedLosses(c.records)}, options)
	if !report.IsPassed {
		c.errors = append(c.errors, errors.New(report.String()))
	}
	c.counts["operation recorded"] += uint64(report.OperationCount)
	for _, result := range report.Results {
		c.counts["check of "+result.Promise.String()] += uint64(result.CheckCount)
	}
}
