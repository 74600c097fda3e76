package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// restore restarts the node on a current file copy.
func (n *testNode) restore() {
	n.record = n.record.CloneVT()
	n.record.Restoration = &wire.Restoration{BootId: n.network.bootCount}
	n.restart()
}

func (n *testNode) listVouchers(copied *testNode) []uint64 {
	return n.findPeer(copied).Restoration.VoucherNodeIds
}

// startShard returns nodes 1, 2 and 3.
func startShard() (network *testNetwork, copied, follower, witness *testNode) {
	network, nodes := startTriple([3]time.Duration{})
	return network, nodes[0], nodes[1], nodes[2]
}

func TestWitnessDoesNotVouchForAnOutdatedCopy(t *testing.T) {
	network, copied, follower, witness := startShard()
	record, origin := copied.record, copied.origin
	network.runRounds(3, copied, witness)
	require.Nil(t, witness.findPeer(copied).Restoration)
	copied.record, copied.origin = record, origin
	copied.restore()
	network.runRounds(10, copied, follower, witness)
	require.Equal(t, []uint64{2}, follower.listVouchers(copied))
	require.Equal(t, []uint64{2}, copied.Snapshot().Restoration.VoucherNodeIds)
}

func TestRestartKeepsTheRestorationAndItsVouchers(t *testing.T) {
	network, copied, follower, witness := startShard()
	copied.restore()
	copied.sync()
	copied.restart()
	network.runRounds(3, copied, follower)
	require.Equal(t, []uint64{2}, follower.listVouchers(copied))
	network.runRounds(3, copied, witness)
	copied.restart()
	network.runRounds(1, copied, follower)
	require.Equal(t, []uint64{2, 3}, follower.listVouchers(copied))
}

func TestSecondRestoreDiscardsEarlierVouchers(t *testing.T) {
	network, copied, follower, witness := startShard()
	copied.restore()
	network.runRounds(3, copied, follower, witness)
	copied.restore()
	network.runRounds(3, copied, follower)
	require.Equal(t, []uint64{2}, follower.listVouchers(copied))
}

func TestRestartedPeerHasNoReportBeforeAHeartbeat(t *testing.T) {
	network, copied, follower, _ := startShard()
	copied.restore()
	network.runRounds(3, copied, follower)
	require.True(t, follower.findPeer(copied).HasReported())
	follower.restart()
	_, verdict := follower.Admit(copied.id, Origin{Boot: copied.origin.Boot, Sequence: copied.origin.Sequence}, follower.read())
	require.Equal(t, Admitted, verdict)
	require.False(t, follower.findPeer(copied).HasReported())
}
