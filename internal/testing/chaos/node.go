package chaos

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	// resendInterval bounds how long a delayed request can leave a node with outdated faults.
	resendInterval = 500 * time.Millisecond
	// startTimeout bounds the time from starting a process to its first HTTP response.
	startTimeout = time.Minute
)

// injectedFaults are the faults that should be active inside a node. They outlast its restarts.
type injectedFaults struct {
	clockOffset, peerDelay time.Duration
	stallEnd               time.Time
	blockedPeers           []string
	impairment             impairment
}

type node struct {
	*localcluster.Node
	// processMutex is held by the fault that stops or pauses the process, until the process runs again.
	processMutex sync.Mutex

	mutex    sync.Mutex
	injected injectedFaults
	// changed has capacity 1.
	changed chan struct{}
}

func (n *node) updateFaults(update func(*injectedFaults)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(&n.injected)
	select {
	case n.changed <- struct{}{}:
	default:
	}
}

func (n *node) sendFaults(ctx context.Context) error {
	n.mutex.Lock()
	injected := n.injected
	n.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	blockedPeers := append([]string{}, injected.blockedPeers...)
	if peer := injected.impairment.BlockedPeer; peer != "" {
		blockedPeers = append(blockedPeers, peer)
	}
	return n.SetFaults(ctx, faults.Settings{
		ClockOffsetMS: new(injected.clockOffset.Milliseconds()),
		DiskStallMS:   new(max(time.Until(injected.stallEnd), 0).Milliseconds()),
		PeerDelayMS:   new(injected.peerDelay.Milliseconds()),
		SyncDelayMS:   &injected.impairment.SyncDelayMS, SendDelayMS: &injected.impairment.SendDelayMS, LossPercent: &injected.impairment.LossPercent,
		PeerReceiveKiBPerSecond: &injected.impairment.ReceiveKiBPerSecond, Inbound: new(cmp.Or(injected.impairment.Inbound, faults.InboundOpen)),
		BlockedPeers: &blockedPeers,
	})
}

// resendFaults keeps the process up to date until ctx is done.
func (n *node) resendFaults(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-n.changed:
		case <-time.After(resendInterval):
		case <-ctx.Done():
		}
		_ = n.sendFaults(ctx) // A node that is down or paused gets them in a later round.
	}
}

// start returns once a new process has accepted the node's faults. The caller holds n.processMutex.
func (n *node) start() error {
	if err := n.Restart(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	err := localcluster.PollUntilNil(ctx, func(ctx context.Context) error {
		if !n.IsRunning() {
			cancel()
		}
		return n.sendFaults(ctx)
	})
	if err != nil {
		return fmt.Errorf("%s exited, or did not answer within %s of its start: %w", n.Name, startTimeout, err)
	}
	return nil
}
