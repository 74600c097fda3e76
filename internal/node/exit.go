package node

import (
	"context"
	"net"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
)

// abortProcess exits like a failed Run, but closes nothing. The next start recovers as after a crash.
func (p *process) abortProcess(err error) {
	p.config.Logger.Error("the node failed", "error", err)
	os.Exit(1)
}

// startExitNotices receives the notices of the peers' observers, and keeps this node's observer informed.
func (p *process) startExitNotices(ctx context.Context, group *errgroup.Group, socket net.PacketConn) {
	group.Go(func() error {
		exitnotice.Serve(ctx, socket, p.node.HandleExitToken)
		return nil
	})
	// A stopped observer can block the pipe, which must not hold up a shutdown.
	go func() {
		for (task.System{}).WaitForTick(ctx, exitnotice.UpdateInterval) == nil {
			if err := p.observer.SetPeers(p.node.ListPeerAddresses()); err != nil {
				p.config.Logger.Warn("the observer process has ended, so peers will notice a crash only when the lease expires", "error", err)
				return
			}
		}
	}()
}
