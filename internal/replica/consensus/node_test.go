package consensus

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// testDisk is what a node has synced. Its pointers are to immutable values.
type testDisk struct {
	log    memoryLog
	record *wire.PeerRecord
	// state is the replica's first one, or nil. Each start applies the log again.
	state       *wire.ShardState
	isDestroyed bool
}

// testProcess is what a node loses when it stops.
type testProcess struct {
	table      *lease.Table
	log        memoryLog
	startedAt  time.Duration
	conditions Conditions
	promise    Promise
	// member and state are nil on a node without a replica.
	member *Member
	state  *wire.ShardState
	// proposedCount and appliedCount count the commands of the present leadership.
	proposedCount, appliedCount int

	fetches []*Fetch

	isSyncSuspended, isFetchSuspended, isTickSuspended, isClockUnverified bool
}

// testNode implements Host and StateMachine. Its replica has the node's ID.
type testNode struct {
	// testProcess is nil while the node is down.
	*testProcess
	cluster     *testCluster
	id          keyspace.NodeID
	disk, image testDisk
	// isSpanConfirmed stands for the boot memory, and checkpoint for the node's record in the catalog.
	isSpanConfirmed bool
	checkpoint      *Checkpoint
	isLost          bool
}

func (n *testNode) String() string { return fmt.Sprintf("n%d", n.id) }

func (n *testNode) isRunning() bool { return n.testProcess != nil }

func (n *testNode) hasMember() bool { return n.isRunning() && n.member != nil }

func (n *testNode) stop() { n.testProcess = nil }

func (n *testNode) restart() {
	n.cluster.bootCount++
	boot, record := n.cluster.bootCount<<32, n.disk.record.CloneVT()
	record.Runs = lease.RunHistory(record.Runs).Append(boot, uint64(n.disk.log.syncedSequence))
	n.testProcess = &testProcess{table: lease.NewTable(boot, time.Second, record), log: n.disk.log, startedAt: n.cluster.now}
	n.conditions.Checkpoint, n.log.evictedIndex = n.checkpoint, 0
	n.sync()
	if n.disk.state != nil {
		n.openMember()
	}
}

func (n *testNode) reboot() {
	n.isSpanConfirmed = false
	n.restart()
}

func (n *testNode) openMember() {
	var err error
	n.state, n.fetches = n.disk.state.CloneVT(), nil
	n.member, err = Open(&Config{Node: n.id, Counters: &Counters{}, Logger: slog.New(slog.DiscardHandler)}, n, n, n.state, &n.log, &n.promise)
	require.NoError(n.cluster.t, err)
}

func (n *testNode) sync() {
	if !n.isSyncSuspended {
		n.log.syncedSequence++
		n.disk.log, n.disk.record = n.log, n.table.MakeRecord()
		n.table.MarkDurable(n.disk.record)
	}
}

// readClock gives each run the same monotonic origin, as a reboot does.
func (n *testNode) readClock() hlc.Reading {
	return hlc.Reading{
		Wall: n.cluster.wallOrigin + n.cluster.now, Monotonic: time.Second + n.cluster.now - n.startedAt, IsUnverified: n.isClockUnverified,
	}
}

// runCycles returns once the member needs input.
func (n *testNode) runCycles() {
	for hasWork := true; hasWork && n.hasMember(); {
		m := n.member
		n.runFetches()
		m.Prepare()
		m.Advance()
		m.Finish()
		require.Zero(n.cluster.t, n.log.fileReadCount, "%s read evicted entries outside a fetch", n)
		n.cluster.checkMember(n)
		_, awaitsSync := m.AwaitedSequence()
		if awaitsSync {
			n.sync()
		}
		hasWork = m.HasWork() || (len(n.fetches) > 0 && !n.isFetchSuspended) || (awaitsSync && !n.isSyncSuspended)
		if n.state.Shard.HasRemoved(m.id) || m.IsRemovalKnown() {
			m.Close()
			n.member, n.disk.state, n.disk.isDestroyed = nil, nil, true
		}
	}
}

func (n *testNode) runFetches() {
	for ; len(n.fetches) > 0 && !n.isFetchSuspended; n.fetches = n.fetches[1:] {
		readCount := n.log.fileReadCount
		n.fetches[0].Run()
		n.log.fileReadCount = readCount
		n.member.FinishFetch(n.fetches[0])
	}
}

func (n *testNode) StartFetch(fetch *Fetch) { n.fetches = append(n.fetches, fetch) }

func (n *testNode) getLeader() *Leader {
	require.True(n.cluster.t, n.hasMember() && n.member.leader != nil, "%s does not lead", n)
	return n.member.leader
}

func (n *testNode) propose(command *wire.Command) {
	n.proposedCount++
	command.MinAppliedTimestamp = uint64(n.getLeader().HighWater)
	data, err := command.MarshalVT()
	require.NoError(n.cluster.t, err)
	n.getLeader().Propose(data, command.NewDescriptor)
}

func (n *testNode) Conditions() *Conditions {
	c := &n.conditions
	c.Now, c.Peers, c.SyncedSequence = n.readClock(), n.table.GetView(), n.log.syncedSequence
	c.WaitsForLeases = n.cluster.now-n.startedAt < lease.Period
	return c
}

func (n *testNode) SendMessage(to keyspace.NodeID, _ keyspace.ShardID, message Message) {
	n.cluster.send(n, to, packet{message: message})
}

func (n *testNode) SendSnapshot(to *wire.Replica) {
	n.cluster.send(n, to.Node(), packet{snapshot: n.state.CloneVT()})
}

func (n *testNode) ConfirmSpan(_ keyspace.Span, floor hlc.Timestamp) {
	n.table.RaiseFloor(floor)
	n.sync()
	n.isSpanConfirmed = true
}

func (n *testNode) Fail(err error) {
	n.cluster.printf("%s stops: %v", n, err)
	n.stop()
}

func (n *testNode) ApplyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		data, change, command := entry.Data, &raftpb.ConfChangeV2{}, &wire.Command{}
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			require.NoError(n.cluster.t, proto.Unmarshal(data, change))
			data = change.Context
		}
		require.NoError(n.cluster.t, command.UnmarshalVT(data))
		if leader := n.member.leader; leader != nil && leader.Term == entry.GetTerm() && len(data) > 0 {
			n.appliedCount++
		}
		if command.NewDescriptor != nil {
			n.state.Shard = command.NewDescriptor
			n.state.MemberRuns = MergeMemberRuns(n.state.Shard, n.state.MemberRuns, command.MemberRuns)
			n.member.ApplyConfChange(change)
		}
		if command.SplitMerge != nil {
			n.state.Merge = command.SplitMerge.Merge
		}
		n.state.AppliedIndex, n.state.AppliedTerm, n.state.AppliedTimestamp = entry.GetIndex(), entry.GetTerm(), max(n.state.AppliedTimestamp, command.MinAppliedTimestamp)
	}
}

func (n *testNode) FinishProposals() {
	if leader := n.getLeader(); n.appliedCount > 0 {
		leader.ObserveAppliedProposal()
	} else if leader.RaiseToFloor() {
		n.cluster.checkFloor(n)
		n.propose(&wire.Command{})
	}
}

func (n *testNode) BeginLeadership(leader *Leader) {
	n.proposedCount, n.appliedCount = 0, 0
	n.cluster.checkNewLeader(n, leader.Term)
}

func (n *testNode) EndLeadership(keyspace.NodeID)              { n.cluster.printf("%s stops leading", n) }
func (n *testNode) RandomDuration(time.Duration) time.Duration { return 0 }
func (n *testNode) IsNodeLost(node keyspace.NodeID) bool       { return n.cluster.nodes[node-1].isLost }
func (n *testNode) IsUnreplicated() bool                       { return len(n.cluster.nodes) < 3 }
func (n *testNode) IsSpanConfirmed(keyspace.Span) bool         { return n.isSpanConfirmed }
func (n *testNode) HasProposals() bool                         { return n.proposedCount > n.appliedCount }
func (n *testNode) HasUnconfirmedReads() bool                  { return false }
func (n *testNode) GetFlushedGeneration() uint64               { return 0 }
func (n *testNode) ConfirmReads([]raft.ReadState)              {}
func (n *testNode) RetryCalls()                                {}
