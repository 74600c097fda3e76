package lease

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
)

// delays holds the measurements of one peer for package health.
type delays struct {
	link, call health.Meter
	// reported is from the peer's newest heartbeat.
	reported health.PeerSample
}

// ObserveFailedCall notes that a call on behalf of a client failed after it had waited for node.
func (t *Table) ObserveFailedCall(node keyspace.NodeID, wait time.Duration, now hlc.Reading) (isAlive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAlive = t.GetView().GetPeer(node).IsAlive(); isAlive {
		t.getPeer(node).delays.call.Observe(wait, now.Monotonic)
	}
	return isAlive
}

// SamplePeers returns the measurements of the live peers whose link both ends have measured.
// A stall in one direction shows only at its receiver, so both ends' views of a link count.
func (t *Table) SamplePeers(now hlc.Reading) (samples []health.PeerSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		if sample, link := peer.delays.reported, peer.delays.link.GetDelay(now.Monotonic); peer.IsAlive() && min(link, sample.Link) > 0 {
			sample.Node, sample.Link = uint64(peer.Node), max(sample.Link, link)
			sample.RecentLink = max(sample.RecentLink, peer.delays.link.GetRecentDelay(now.Monotonic))
			samples = append(samples, sample)
		}
	}
	return samples
}
