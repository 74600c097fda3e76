package shard

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// followerHost implements the part of Host that a replica uses while it neither leads nor applies.
type followerHost struct {
	Host
	conditions Conditions
	sentTypes  []raftpb.MessageType
}

func (h *followerHost) Conditions() *Conditions { return &h.conditions }

func (h *followerHost) RandomDuration(time.Duration) time.Duration { return 0 }

func (h *followerHost) SendMessage(_ keyspace.NodeID, _ keyspace.ShardID, message *raftpb.Message) {
	h.sentTypes = append(h.sentTypes, message.GetType())
}

// A replica's own pre-vote waits for its log, and does not pass screenMessage. A binding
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
		table.Admit(node, lease.Origin{Boot: 1, Lineage: []*wire.Run{{BootId: 1}}}, now)
		table.ReceiveHeartbeat(node, 1, &wire.Heartbeat{}, now)
	}
	logger := slog.New(slog.DiscardHandler)
	log, err := raftlog.Open("log", raftlog.Options{FS: vfs.NewMem(), SegmentBytes: 64 << 10, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	host := &followerHost{conditions: Conditions{Now: now, Peers: table.Snapshot(), IsClockHealthy: true}}
	// Open resets the log of a new shard, which is the unsynced mutation.
	replica, err := Open(&Config{Node: self, Counters: &Counters{}, Logger: logger}, host,
		mvcc.StoredShard{State: NewState(descriptor)}, log.OpenGroup(raftlog.GroupID{Shard: descriptor.ID(), Replica: self}), &Promise{})
	require.NoError(t, err)

	for range 2 {
		replica.Tick()
		replica.Advance()
		host.conditions.Now.Monotonic += time.Millisecond
	}
	require.Contains(t, host.sentTypes, raftpb.MsgPreVote)
	replica.Step(voter, NewMessage(raftpb.MsgPreVoteResp, voter, self, initialTerm+1))
	replica.Step(leader, NewMessage(MsgBind, leader, self, initialTerm))
	for range 3 {
		host.conditions.SyncedSequence, err = log.Sync()
		require.NoError(t, err)
		replica.Advance()
	}
	require.Contains(t, host.sentTypes, raftpb.MsgVote)
	require.False(t, slices.Contains(host.sentTypes, MsgBound), "the replica confirmed a binding and then campaigned")
}
