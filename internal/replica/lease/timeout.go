package lease

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// A link that keeps carrying Raft messages is busy. Those frames then carry the heartbeats, and the sender
// promises some frame within busySilence. The receiver's timeout, which is also the lease that it
// grants, follows the longest silence that it has seen on a busy link. An idle link keeps Period.

const (
	// RenewalInterval separates the heartbeats on a busy link, and the calls of ListDueRenewals.
	RenewalInterval = 20 * time.Millisecond
	busySilence     = RenewalInterval * 3 / 2
	// A timeout is silenceFactor times the longest silence. A lease must also span the request, its grant and the next grant.
	silenceFactor = 3
	// MinLease is the shortest lease that any setting permits.
	MinLease = 5 * RenewalInterval
	// A silence is remembered for about half of the link's life, within these limits.
	minSilenceMemory, maxSilenceMemory = time.Second, 5 * time.Minute
)

// sendTimes records when this node last sent to one peer.
type sendTimes struct {
	// These are the times of the last frame of any kind, of the last heartbeat, and of the last Raft messages.
	frameAt, heartbeatAt, messagesAt time.Duration
	// messagesSince <= messagesAt. No gap between Raft messages since then has reached HeartbeatInterval.
	messagesSince time.Duration
	// isBusy is what the last heartbeat said.
	isBusy bool
}

// hasSteadyMessages is false for a single exchange, which ends before the long leases do and so gains nothing from renewals.
func (s *sendTimes) hasSteadyMessages(now time.Duration) bool {
	return now-s.messagesAt < HeartbeatInterval && s.messagesAt-s.messagesSince >= HeartbeatInterval
}

// receiveGaps tracks the longest interval between two frames from one peer.
type receiveGaps struct {
	receivedAt time.Duration
	// isBusy is what the peer's newest heartbeat said.
	isBusy bool
	// longest is since rotatedAt, and previousLongest of the memory before that.
	longest, previousLongest, rotatedAt, memory time.Duration
}

// recordFrame ignores a silence that no timeout would have tolerated.
func (s *receiveGaps) recordFrame(now time.Duration) {
	if now-s.rotatedAt >= s.memory {
		s.previousLongest, s.longest, s.rotatedAt, s.memory = s.longest, 0, now, min(max(2*s.memory, minSilenceMemory), maxSilenceMemory)
	}
	if silence := now - s.receivedAt; s.isBusy && silence < Period {
		s.longest = max(s.longest, silence)
	}
	s.receivedAt = max(s.receivedAt, now)
}

// SetMinLease raises the shortest lease from MinLease, up to Period. It must precede all other calls.
func (t *Table) SetMinLease(minLease time.Duration) { t.minLease = max(minLease, MinLease) }

// getTimeout returns the silence that ends the peer's epoch, unless an earlier grant lasts longer.
func (t *Table) getTimeout(p *peerState) time.Duration {
	if !p.receiveGaps.isBusy {
		return Period
	}
	return min(max(silenceFactor*max(p.receiveGaps.longest, p.receiveGaps.previousLongest), t.minLease+p.roundTrip), Period)
}

// RecordMessages notes a frame of Raft messages for node. It reports whether the frame should carry a heartbeat.
func (t *Table) RecordMessages(node keyspace.NodeID, now hlc.Reading) (isHeartbeatDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.getPeer(node)
	c := &peer.sendTimes
	if now.Monotonic-c.messagesAt >= HeartbeatInterval {
		c.messagesSince = now.Monotonic
	}
	c.frameAt, c.messagesAt = max(c.frameAt, now.Monotonic), now.Monotonic
	return peer.IsAlive() && now.Monotonic-c.heartbeatAt >= RenewalInterval
}

// ListDueRenewals returns the busy peers that need a separate heartbeat to get a frame within busySilence.
func (t *Table) ListDueRenewals(now hlc.Reading) (nodes []keyspace.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		if peer.sendTimes.isBusy && now.Monotonic-peer.sendTimes.frameAt >= busySilence-RenewalInterval {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// EndSilentEpochs ends the epoch of each peer whose leases have expired, and that has sent nothing for its timeout (B4).
func (t *Table) EndSilentEpochs(now hlc.Reading) (nodes []keyspace.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	version := t.version
	for _, peer := range t.peers {
		// A peer that sends frames but no heartbeats renews no ceiling, so it must lose its shards too.
		// safeguard: fix-epoch-without-heartbeats
		isSilent := now.Monotonic-peer.receiveGaps.receivedAt >= t.getTimeout(peer) || now.Monotonic-peer.HeartbeatAt >= 3*Period
		if peer.Epoch != 0 && isSilent && now.Monotonic >= peer.grantedUntil {
			t.endEpoch(peer)
			nodes = append(nodes, peer.Node)
		}
		if peer.PreviousEpoch != 0 && now.Monotonic >= peer.previousGrantedUntil {
			peer.PreviousEpoch = 0
			t.version++
		}
	}
	if t.version != version {
		t.publish()
	}
	return nodes
}

// HashExitToken returns the hash that a run's heartbeats carry. The token is revealed once its process has exited.
func HashExitToken(token []byte) []byte {
	hash := sha256.Sum256(token)
	return hash[:]
}

// EndExitedRun permanently ends the epoch of the run that token belongs to. An exited process uses no lease (B4).
func (t *Table) EndExitedRun(token []byte) (isKnown bool) {
	hash := HashExitToken(token)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		if bytes.Equal(peer.exitTokenHash, hash) && !peer.hasExited {
			peer.hasExited = true
			t.endEpoch(peer)
			t.publish()
			return true
		}
	}
	return false
}
