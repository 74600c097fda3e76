package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	nodeHeartbeatKind = "NodeHeartbeat"
	// anyShardKind in a filter matches every kind but nodeHeartbeatKind.
	anyShardKind = "shard"
)

// packet holds a message or a snapshot.
type packet struct {
	from, to *testNode
	boot     lease.BootID
	message  Message
	snapshot *wire.ShardState
}

func (p packet) getKind() (kind string) {
	switch {
	case p.snapshot != nil:
		return "Snapshot"
	case p.message.Raft != nil:
		return p.message.Raft.GetType().String()
	}
	for field := range p.message.Control.ProtoReflect().Range {
		if field.Kind() == protoreflect.MessageKind {
			kind = string(field.Message().Name())
		}
	}
	return kind
}

type filterAction int

const (
	actionPass filterAction = iota
	actionDrop
	actionHold
)

// filter applies its action to the packets that match all of its lists. An empty list matches any.
type filter struct {
	from, to []*testNode
	kinds    []string
	action   filterAction
}

func matchesList[T comparable](list []T, value T) bool {
	return len(list) == 0 || slices.Contains(list, value)
}

// getFilterAction returns that of the newest matching filter.
func (c *testCluster) getFilterAction(from, to *testNode, kind string) filterAction {
	for _, f := range slices.Backward(c.filters) {
		matchesKind := matchesList(f.kinds, kind) || (kind != nodeHeartbeatKind && slices.Contains(f.kinds, anyShardKind))
		if matchesKind && matchesList(f.from, from) && matchesList(f.to, to) {
			return f.action
		}
	}
	return actionPass
}

func (c *testCluster) send(from *testNode, to keyspace.NodeID, p packet) {
	p.from, p.to, p.boot = from, c.nodes[to-1], from.table.GetView().Runs.GetBoot()
	c.packets = append(c.packets, p)
}

// deliverPackets runs the members, in no time, until only held packets remain.
func (c *testCluster) deliverPackets() {
	for _, node := range c.nodes {
		node.runCycles()
	}
	var held []packet
	for ; len(c.packets) > 0; c.packets = c.packets[1:] {
		p := c.packets[0]
		action := c.getFilterAction(p.from, p.to, p.getKind())
		if action == actionHold {
			held = append(held, p)
			continue
		}
		isDelivered := action == actionPass && p.to.isRunning() && p.to.table.GetView().GetPeer(p.from.id).Runs.GetBoot() == p.boot
		if isDelivered {
			c.tracePacket(p)
			p.to.receivePacket(p)
			p.to.runCycles()
		}
		if p.snapshot != nil && p.from.hasMember() {
			p.from.member.ReportSnapshot(p.snapshot.Shard.FindByNode(p.to.id), isDelivered)
		}
	}
	c.packets = held
}

// tracePacket omits repetitions, whose number depends on the timeouts.
func (c *testCluster) tracePacket(p packet) {
	line := fmt.Sprintf("%s -> %s %s", p.from, p.to, p.getKind())
	if slices.Contains(c.tracedKinds, p.getKind()) && !slices.Contains(c.output, line) {
		c.printf("%s", line)
	}
}

// receivePacket replaces the delivery of package store.
func (n *testNode) receivePacket(p packet) {
	switch isHeartbeat := p.message.Raft.GetType() == raftpb.MsgHeartbeat; {
	case p.snapshot != nil:
		if !n.disk.isDestroyed && (n.member == nil || n.member.NeedsSnapshot(p.snapshot)) {
			n.disk.state = p.snapshot
			n.openMember()
		}
	case n.member != nil && isHeartbeat && p.message.Raft.GetCommit() > GetLastEntry(&n.log).Index:
		n.Fail(fmt.Errorf("it has acknowledged index %d, and lacks it", p.message.Raft.GetCommit()))
	case n.member != nil:
		n.member.Step(p.from.id, p.message)
	case p.message.Control.GetRecoveryQuery() != nil:
		AnswerWithoutReplica(n, 0, p.from.id, p.message, n.disk.isDestroyed)
	case isHeartbeat && !n.disk.isDestroyed:
		n.SendMessage(p.from.id, 0, p.message.MakeReply(&wire.ReplicaMessage{SnapshotRequest: &wire.SnapshotRequest{}}))
	}
}

// sendHeartbeat advertises only the run's first sync. No peer can then detect a rollback within one run (S4), and recovery alone must handle it.
func (n *testNode) sendHeartbeat(to *testNode) {
	if n == to || !n.isRunning() || !to.isRunning() || n.cluster.getFilterAction(n, to, nodeHeartbeatKind) != actionPass {
		return
	}
	runs, heartbeat := n.table.GetView().Runs, n.table.MakeHeartbeat(to.id, n.readClock())
	heartbeat.IsOverloaded, heartbeat.SyncLatency = n.conditions.IsOverloaded, int64(n.conditions.SyncLatency)
	heartbeat.IsDegraded, heartbeat.HasHungRead, heartbeat.DiskFull = n.conditions.IsDegraded, n.conditions.HasHungRead, n.conditions.IsDiskFull
	origin := lease.Origin{Boot: runs.GetBoot(), Sequence: runs.MakeFirstSync(n.id).Sequence, Runs: heartbeat.Runs}
	switch _, admission := to.table.Admit(n.id, origin, to.readClock()); admission {
	case lease.Admitted:
		to.table.ReceiveHeartbeat(n.id, origin.Boot, heartbeat, to.readClock())
	case lease.RolledBack:
		n.Fail(fmt.Errorf("%s has observed a run that is not in its history", to))
	}
}
