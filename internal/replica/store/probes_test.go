package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

func newTestProber() *prober { return &prober{peers: map[keyspace.NodeID]*probedPeer{}} }

func TestAnswerToAnEarlierProbeConfirmsNoLaterRead(t *testing.T) {
	p, out, supporters := newTestProber(), &outbox{}, consensus.Supporters{{}, {Node: 2, Epoch: 7}}
	p.requestConfirmation(supporters, 0, time.Second)
	p.sendProbes(out, 0)
	later := p.requestConfirmation(supporters, 0, time.Second)
	p.sendProbes(out, 0)
	first := out.peers[0].envelopes[0].message.Control.Probe
	p.receiveAnswer(2, &wire.ProbeAnswer{Number: first.Number, Epoch: 7}, 0)
	require.Len(t, p.pending, 1, "the answer did not confirm exactly the earlier read")
	require.Same(t, later, &p.pending[0].Confirmation)
}

func TestShardsWithACommonSupporterShareOneProbe(t *testing.T) {
	p, out := newTestProber(), &outbox{}
	out.add(envelope{node: 4})
	for node := range keyspace.NodeID(3) {
		p.requestConfirmation(consensus.Supporters{{Node: node + 1, Epoch: 1}, {Node: 4, Epoch: 7}}, 0, time.Second)
	}
	p.sendProbes(out, 0)
	require.Len(t, out.peers, 1, "a probe needed a frame of its own")
	require.Len(t, out.peers[0].envelopes, 2)
	p.receiveAnswer(4, &wire.ProbeAnswer{Number: p.lastNumber, Epoch: 7}, 0)
	require.Empty(t, p.pending)
}
