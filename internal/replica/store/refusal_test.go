package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOnlyAnAdmissibleRunCanRefuseTheStore(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		current := f.livePeers[2]
		f.store.peers.Admit(2, lease.Origin{Boot: current.GetBoot(), Sequence: current[0].StartSequence + 10}, f.Read())
		receiveRefusal := func(sender lease.RunHistory) {
			frame := appendNumbers(nil, uint64(frameRolledBack), uint64(sender.GetBoot()), 1, uint64(f.store.boot), 1000)
			f.runUnlocked(func() { f.store.HandleFrame(2, append(frame, wire.Marshal(&wire.PeerRecord{Runs: sender})...)) })
		}
		receiveRefusal(current.Append(7, current[0].StartSequence+9))
		require.NoError(f, f.failure, "the refusal came from an outdated copy of node 2")
		receiveRefusal(current)
		require.ErrorIs(f, f.failure, consensus.ErrRolledBack)
	})
}
