package consensus

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// followerHost implements the part of Host and StateMachine that a member uses while it neither leads nor applies.
type followerHost struct {
	Host
	StateMachine
	conditions   Conditions
	sentTypes    []raftpb.MessageType
	hasSentBound bool
}

func (h *followerHost) IsSpanConfirmed(keyspace.Span) bool { return true }

func (h *followerHost) RetryCalls() {}

func (h *followerHost) GetFlushedGeneration() uint64 { return 0 }

func (h *followerHost) Conditions() *Conditions { return &h.conditions }

func (h *followerHost) RandomDuration(time.Duration) time.Duration { return 0 }

func (h *followerHost) SendMessage(_ keyspace.NodeID, _ keyspace.ShardID, message Message) {
	h.sentTypes = append(h.sentTypes, message.Raft.GetType())
	h.hasSentBound = h.hasSentBound || message.Control.GetBound() != nil
}

// A member's own pre-vote waits for its log, and does not pass admitRaftMessage. A binding
// between a peer's pre-vote and that sync would be followed by a campaign (B3).
func TestPreCandidateDoesNotBind(t *testing.T) {
	const self, leader, voter = 1, 2, 3
	now := hlc.Reading{Wall: time.Hour, Monotonic: time.Second}
	table := lease.NewTable(self, time.Second, &wire.PeerRecord{})
	descriptor := &wire.Descriptor{ShardId: 2, StartKey: keyspace.FullSpan().Start, NextReplicaId: voter + 1}
	for id := uint64(self); id <= voter; id++ {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: id, ReplicaId: id, Role: wire.Role_ROLE_VOTER})
	}
	for _, node := range []keyspace.NodeID{leader, voter} {
		table.Admit(node, lease.Origin{Boot: 1, Runs: []*wire.Run{{BootId: 1}}}, now)
		table.ReceiveHeartbeat(node, 1, &wire.Heartbeat{}, now)
	}
	logger := slog.New(slog.DiscardHandler)
	log, err := raftlog.Open("log", raftlog.Options{FS: vfs.NewMem(), SegmentBytes: 64 << 10, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	host := &followerHost{conditions: Conditions{Now: now, Peers: table.GetView()}}
	// Open resets the log of a new shard, which is the unsynced mutation.
	member, err := Open(&Config{Node: self, Counters: &Counters{}, Logger: logger}, host, host,
		NewState(descriptor), log.OpenGroup(raftlog.GroupID{Shard: descriptor.ID(), Replica: self}), &Promise{})
	require.NoError(t, err)

	for range 2 {
		member.Tick()
		member.Prepare()
		member.Advance()
		host.conditions.Now.Monotonic += time.Millisecond
	}
	require.Contains(t, host.sentTypes, raftpb.MsgPreVote)
	member.Step(voter, Message{Raft: NewRaftMessage(raftpb.MsgPreVoteResp, voter, self, initialTerm+1)})
	member.Step(leader, newControlMessage(leader, self, &wire.ReplicaMessage{Bind: &wire.Bind{Term: initialTerm}}))
	for range 3 {
		host.conditions.SyncedSequence, err = log.Sync()
		require.NoError(t, err)
		member.Prepare()
		member.Advance()
	}
	require.Contains(t, host.sentTypes, raftpb.MsgVote)
	require.False(t, host.hasSentBound, "the member confirmed a binding and then campaigned")
}
