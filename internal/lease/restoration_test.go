package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// restore restarts the node on a current file copy.
func (n *testNode) restore() {
	n.restart()
	n.record.Restoration = n.MarkRestored(n.read())
}

func (n *testNode) confirmsDisk(copied *testNode, state *wire.ShardState) bool {
	return n.findPeer(copied).IsDiskConfirmed(n.id, state)
}

func makeShardState(stamp hlc.Timestamp, members ...*testNode) *wire.ShardState {
	state := &wire.ShardState{Stamp: uint64(stamp), Shard: &wire.Descriptor{}}
	for _, member := range members {
		state.Shard.Replicas = append(state.Shard.Replicas, &wire.Replica{NodeId: uint64(member.id)})
	}
	return state
}

// startShard returns three members, and a state with the highest stamp that their grants allow.
func startShard() (network *testNetwork, copied, follower, witness *testNode, state *wire.ShardState) {
	network, nodes := startTriple([3]time.Duration{})
	return network, nodes[0], nodes[1], nodes[2], makeShardState(nodes[0].Snapshot().MaxGranted, nodes...)
}

func TestOriginalDiskIsConfirmedByItsFirstHeartbeat(t *testing.T) {
	network, restarted, follower, _, state := startShard()
	restarted.restart()
	require.True(t, restarted.Snapshot().IsOwnDiskConfirmed(restarted.id, state))
	network.runRounds(1, restarted, follower)
	require.True(t, follower.confirmsDisk(restarted, state))
}

func TestCopyIsConfirmedOnceEveryMemberHasVouched(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_VOTER, wire.Role_ROLE_LEARNER, wire.Role_ROLE_INCOMING, wire.Role_ROLE_OUTGOING} {
		network, copied, follower, witness, state := startShard()
		state.Shard.FindByNode(witness.id).Role = role
		copied.restore()
		network.runRounds(3, copied, follower)
		require.False(t, follower.confirmsDisk(copied, state), role)
		require.False(t, copied.Snapshot().IsOwnDiskConfirmed(copied.id, state), role)
		network.runRounds(3, copied, follower, witness)
		require.True(t, follower.confirmsDisk(copied, state), role)
		require.True(t, copied.Snapshot().IsOwnDiskConfirmed(copied.id, state), role)
	}
}

func TestOutdatedCopyIsNotConfirmed(t *testing.T) {
	network, copied, follower, witness, state := startShard()
	record, origin := copied.record, copied.origin
	network.runRounds(3, copied, witness)
	copied.record, copied.origin = record, origin
	copied.restore()
	network.runRounds(10, copied, follower, witness)
	require.False(t, follower.confirmsDisk(copied, state))
	require.False(t, copied.Snapshot().IsOwnDiskConfirmed(copied.id, state))
}

func TestRestartKeepsTheRestorationAndItsVouchers(t *testing.T) {
	network, copied, follower, witness, state := startShard()
	copied.restore()
	copied.sync()
	copied.restart()
	network.runRounds(3, copied, follower)
	require.False(t, follower.confirmsDisk(copied, state))
	network.runRounds(3, copied, witness)
	copied.restart()
	network.runRounds(1, copied, follower)
	require.True(t, follower.confirmsDisk(copied, state))
}

func TestSecondRestoreDiscardsEarlierVouchers(t *testing.T) {
	network, copied, follower, witness, state := startShard()
	copied.restore()
	network.runRounds(3, copied, follower, witness)
	copied.restore()
	network.runRounds(3, copied, follower)
	require.False(t, follower.confirmsDisk(copied, state))
}

func TestRestartedPeerConfirmsNoCopyBeforeAHeartbeat(t *testing.T) {
	network, copied, follower, _, state := startShard()
	copied.restore()
	network.runRounds(3, copied, follower)
	follower.restart()
	_, verdict := follower.Admit(copied.id, Origin{Boot: copied.origin.Boot, Sequence: copied.origin.Sequence}, follower.read())
	require.Equal(t, Admitted, verdict)
	require.False(t, follower.confirmsDisk(copied, state))
}

func TestStampFromAfterTheRestoreNeedsOnlyTheReceiversVoucher(t *testing.T) {
	network, copied, follower, _, state := startShard()
	copied.restore()
	network.elapsed += time.Minute
	state.Stamp = uint64(follower.read().Timestamp())
	follower.receive(copied.send(follower))
	require.False(t, follower.confirmsDisk(copied, state))
	network.runRounds(3, copied, follower)
	require.True(t, follower.confirmsDisk(copied, state))
}

func TestOneSlowClockExemptsNoStampFromBeforeTheRestore(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{-time.Hour, 0}, {0, -time.Hour}} {
		network, copied, follower, _, state := startShard()
		copied.wallOffset, follower.wallOffset = offsets[0], offsets[1]
		copied.restore()
		network.runRounds(3, copied, follower)
		require.False(t, follower.confirmsDisk(copied, state), "offsets %v", offsets)
	}
}
