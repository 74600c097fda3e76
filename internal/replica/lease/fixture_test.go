package lease

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testMaxClockSkew = 750 * time.Millisecond
	testWallOrigin   = 500_000 * time.Hour
)

// testNetwork is the true time, and the source of boot IDs, of a set of nodes.
type testNetwork struct {
	elapsed   time.Duration
	bootCount uint64
}

// testNode is a table with its clocks and its disk.
type testNode struct {
	*Table
	network      *testNetwork
	id           keyspace.NodeID
	wallOffset   time.Duration
	isUnverified bool
	// record and origin.Sequence are durable.
	record *wire.PeerRecord
	origin Origin
}

type testFrame struct {
	from      keyspace.NodeID
	origin    Origin
	heartbeat *wire.Heartbeat
}

func (n *testNetwork) startNode(id keyspace.NodeID) *testNode {
	node := &testNode{network: n, id: id, record: &wire.PeerRecord{}}
	node.restart()
	return node
}

// startPair returns two nodes that have measured each other's clocks and exchanged grants.
func startPair() (network *testNetwork, first, second *testNode) {
	network = &testNetwork{}
	first, second = network.startNode(1), network.startNode(2)
	network.runRounds(3, first, second)
	return network, first, second
}

// runRounds runs count heartbeat intervals without delay or loss.
func (n *testNetwork) runRounds(count int, nodes ...*testNode) {
	for range count {
		n.elapsed += HeartbeatInterval
		for _, sender := range nodes {
			sender.sync()
			for _, receiver := range nodes {
				if receiver != sender {
					receiver.receive(sender.send(receiver))
				}
			}
		}
	}
}

// read gives each node's monotonic clock an origin of its own.
func (n *testNode) read() hlc.Reading {
	return hlc.Reading{
		Wall:         testWallOrigin + n.network.elapsed + n.wallOffset,
		Monotonic:    time.Duration(n.id)*time.Hour + n.network.elapsed,
		IsUnverified: n.isUnverified,
	}
}

func (n *testNode) restart() {
	n.network.bootCount++
	boot := BootID(n.network.bootCount<<32 | 1)
	n.record = n.record.CloneVT()
	n.record.Runs = RunHistory(n.record.Runs).Append(boot, n.origin.Sequence)
	n.origin = Origin{Boot: boot, Sequence: n.origin.Sequence + 1, Runs: n.record.Runs}
	n.Table = NewTable(n.origin.Boot, testMaxClockSkew, n.record)
}

func (n *testNode) sync() (waiting []keyspace.NodeID) {
	n.record = n.MakeRecord()
	n.origin.Sequence++
	return n.MarkDurable(n.record)
}

func (n *testNode) send(to *testNode) testFrame {
	return testFrame{from: n.id, origin: n.origin, heartbeat: n.MakeHeartbeat(to.id, n.read())}
}

func (n *testNode) receive(frame testFrame) (reaction Reaction, isAdmitted bool) {
	frame.origin.Runs = frame.heartbeat.Runs
	_, admission := n.Admit(frame.from, frame.origin, n.read())
	isAdmitted = admission == Admitted
	if isAdmitted {
		reaction = n.ReceiveHeartbeat(frame.from, frame.origin.Boot, frame.heartbeat, n.read())
	}
	return reaction, isAdmitted
}

func (n *testNode) findPeer(other *testNode) *Peer { return n.GetView().GetPeer(other.id) }
