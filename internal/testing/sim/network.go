package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxReorderDelay = 300 * time.Millisecond
	// preemptionRate is the share of sends at which a task yields, which is in the middle of a worker's cycle.
	preemptionRate = 0.1
	// frameHeaderFieldCount is the number of varints that start each frame of package store.
	frameHeaderFieldCount = 3
	// snapshotFrameKind is the first of them in a part of a snapshot.
	snapshotFrameKind = 4
)

// Link is one direction between two nodes. A script may change it at any time.
type Link struct {
	// IsCut loses everything that is sent.
	IsCut bool
	// DropsCalls loses only the calls that its sender makes.
	DropsCalls bool
	// DropsResponses loses only the responses to the calls that its receiver makes.
	DropsResponses bool
	// DropsBulkFrames loses the frames of Raft, but no heartbeat or call.
	DropsBulkFrames bool
	// Delay is added to everything that is sent, and BulkDelay to everything but heartbeats.
	Delay, BulkDelay time.Duration
	// BulkByteTime is the time that each byte of Raft's frames takes, so that they queue as on a node without spare CPU time.
	BulkByteTime time.Duration
	// CallByteTime is the time that each byte of the calls between stores takes. Those in flight share the link equally, as gRPC's streams do.
	CallByteTime time.Duration
	// SentBytes counts Raft's frames.
	SentBytes int

	// lastArrival and lastUrgentArrival keep each of the two streams in order.
	lastArrival, lastUrgentArrival time.Duration
	// callCount calls are in transmitCall.
	callCount int
}

func (l *Link) heal() {
	*l = Link{lastArrival: l.lastArrival, lastUrgentArrival: l.lastUrgentArrival, callCount: l.callCount}
}

// transmitCall delays a call of byteCount bytes by CallByteTime.
func (l *Link) transmitCall(c *Cluster, byteCount int) {
	const frameBytes = 16 << 10
	l.callCount++
	for ; byteCount > 0 && l.CallByteTime > 0; byteCount -= frameBytes {
		c.Sleep(time.Duration(min(byteCount, frameBytes)*l.callCount) * l.CallByteTime)
	}
	l.callCount--
}

// GetLink returns the link from one node to another.
func (c *Cluster) GetLink(from, to *Node) *Link { return &c.links[from.index*len(c.Nodes)+to.index] }

// Partition cuts both directions between the given nodes and all others. Clients still reach every node.
func (c *Cluster) Partition(side ...*Node) {
	c.visitCrossingLinks(side, func(out, in *Link) { out.IsCut, in.IsCut = true, true })
}

// HealNetwork ends every cut and delay. It does not reset Node.DropsSnapshot.
func (c *Cluster) HealNetwork() {
	for index := range c.links {
		c.links[index].heal()
	}
}

func (c *Cluster) drawNetworkLatency() time.Duration {
	return c.drawDuration(c.config.NetworkLatency/2, c.config.NetworkLatency)
}

// peerNetwork implements core.Network for one node ID of one instance.
type peerNetwork struct {
	instance *instance
	config   core.NetworkConfig
	isClosed bool
}

// findNode returns nil if this side cannot send to the node ID.
func (n *peerNetwork) findNode(id keyspace.NodeID) *Node {
	address, _ := n.config.ResolveAddress(id)
	if n.isClosed || !n.instance.isAttached() {
		return nil
	}
	return n.instance.node.cluster.findByAddress(address)
}

// findHandler returns nil unless the instance is open under id.
func (i *instance) findHandler(id keyspace.NodeID) core.PeerHandler {
	if n := i.network; n != nil && i.isAttached() && !n.isClosed && n.config.Self == id {
		return n.config.Handler
	}
	return nil
}

func (n *peerNetwork) Send(to keyspace.NodeID, frame []byte) {
	n.sendFrame(to, frame, false)
	if i, c := n.instance, n.instance.node.cluster; c.current != nil && (i.workerStall > 0 || c.drawBool(preemptionRate)) {
		stall := i.workerStall
		i.workerStall = 0
		c.Sleep(stall)
	}
}

func (n *peerNetwork) SendUrgent(to keyspace.NodeID, frame []byte) { n.sendFrame(to, frame, true) }

func (n *peerNetwork) sendFrame(to keyspace.NodeID, frame []byte, isUrgent bool) {
	c, target := n.instance.node.cluster, n.findNode(to)
	if target == nil || target.instance == nil {
		return
	}
	c.trace.addBytes(frame)
	link, receiver := c.GetLink(n.instance.node, target), target.instance
	if link.IsCut || (link.DropsBulkFrames && !isUrgent) || c.drawBool(c.config.LossRate) {
		return
	}
	deliver := func(arrival time.Duration, frame []byte) {
		c.scheduleCallback(&receiver.process, arrival-c.now, func() {
			if handler := receiver.findHandler(to); handler != nil {
				handler.HandleFrame(n.config.Self, frame)
			}
		})
	}
	arrival, lastArrival := c.now+link.Delay+c.drawNetworkLatency(), &link.lastUrgentArrival
	if !isUrgent {
		arrival, lastArrival = arrival+link.BulkDelay, &link.lastArrival
		if link.SentBytes += len(frame); link.BulkByteTime > 0 {
			arrival = max(arrival, link.lastArrival) + time.Duration(len(frame))*link.BulkByteTime
		}
	}
	if c.drawBool(c.config.DuplicationRate) {
		deliver(arrival+c.drawDuration(0, maxReorderDelay), bytes.Clone(frame))
	}
	if c.drawBool(c.config.ReorderRate) {
		deliver(arrival+c.drawDuration(0, maxReorderDelay), frame)
	} else {
		*lastArrival = max(*lastArrival, arrival)
		deliver(*lastArrival, frame)
	}
}

var errWrongNode = errors.New("the node at the address does not have the expected ID")

func (n *peerNetwork) Call(ctx context.Context, to keyspace.NodeID, payload []byte) ([]byte, error) {
	return executeCall(ctx, n.instance.getEndpoint(), n.findNode(to), 0, func(server *instance, respond func([]byte, error)) {
		server.Go(func() {
			c := server.node.cluster
			c.GetLink(n.instance.node, server.node).transmitCall(c, len(payload))
			switch handler := server.findHandler(to); {
			case handler == nil:
				respond(nil, errWrongNode)
			case server.node.dropsSnapshotPart(payload):
				respond(nil, errNoResponse)
			default:
				respond(handler.HandleCall(context.Background(), n.config.Self, payload))
			}
		})
	})
}

// dropsSnapshotPart applies DropsSnapshot to the first part of a transfer.
func (n *Node) dropsSnapshotPart(frame []byte) bool {
	if n.DropsSnapshot == nil || frame[0] != snapshotFrameKind {
		return false
	}
	for range frameHeaderFieldCount {
		_, length := binary.Uvarint(frame)
		frame = frame[length:]
	}
	var part wire.SnapshotPart
	if err := part.UnmarshalVTUnsafe(frame); err != nil {
		n.cluster.Errorf("%s received a call that is not a snapshot part: %v", n, err)
	}
	return part.Header != nil && n.DropsSnapshot(part.Header.State.Shard)
}

func (n *peerNetwork) Close() { n.isClosed = true }
