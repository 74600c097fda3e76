package core_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

func (n *testNode) getAnnouncedRecord() *wire.PeerRecord {
	response, err := n.Membership().HandleExchange(&wire.Announcement{MinimumVersion: uint32(clusterversion.Extended), Sender: n.Membership().DescribeSelf()})
	require.NoError(n.t, err)
	return response.PeerRecord
}

// A sole voter exchanges no frames, so the refusal can arrive as late as the growth to three nodes.
func TestRefusedSoleVoterExitsAndKeepsItsData(t *testing.T) {
	const rolledBackFrameKind, peerBootID, peerSequence, observedSequence = 3, 1, 1, 1000
	for _, nodeCount := range []uint64{2, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			disk := vfs.NewMem()
			n := startNode(t, disk).initialize()
			require.Equal(t, wire.Code_CODE_OK, n.execute(wire.Operation_OPERATION_PUT))
			for id := uint64(2); id <= nodeCount; id++ {
				n.Router().PutNode(&wire.Node{Id: id, Address: fmt.Sprint("node.test:", id), DiskToken: fmt.Sprint(id)})
			}
			bootID := uint64(lease.RunHistory(n.getAnnouncedRecord().Runs).GetBoot())
			var frame []byte
			for _, number := range []uint64{rolledBackFrameKind, peerBootID, peerSequence, bootID, observedSequence} {
				frame = binary.AppendUvarint(frame, number)
			}
			(*n.peerHandler.Load()).HandleFrame(2, frame)

			<-n.stopped
			require.ErrorContains(t, n.runError, "holds the only voter of a shard cannot be repaired")
			names, err := disk.List("/data")
			require.NoError(t, err)
			require.Subset(t, names, []string{"engine", "log"})
			require.NotContains(t, names, "engine.quarantine-1")
		})
	}
}
