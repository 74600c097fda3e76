package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// serviceTimeout bounds the return of service while one node is impaired.
const serviceTimeout = 30 * time.Second

// impairment is how a running node is slow or half connected. The zero value is a healthy node.
type impairment struct {
	SyncDelayMS, SendDelayMS, LossPercent, ReceiveKiBPerSecond int64
	Inbound                                                    faults.Inbound
	// BlockedPeer is an address, or empty.
	BlockedPeer string
}

var impairmentFaults = []fault{
	newImpairmentFault("slow-disk", impairment{SyncDelayMS: 40}),
	newImpairmentFault("slow-sender", impairment{SendDelayMS: 60}),
	newImpairmentFault("packet-loss", impairment{LossPercent: 5}),
	newImpairmentFault("inbound-refused", impairment{Inbound: faults.InboundRefused}),
	newImpairmentFault("inbound-stalled", impairment{Inbound: faults.InboundStalled}),
	newRepeatedPauseFault("pause-repeated", 200*time.Millisecond, 300*time.Millisecond),
	newRepeatedPauseFault("starved-cpu", 20*time.Millisecond, 5*time.Millisecond),
	{"cut-link", func(c *cluster, ctx context.Context, e *event) bool {
		nodes := c.drawNodes(e, 2)
		defer nodes[0].impair(impairment{BlockedPeer: nodes[1].Address})()
		return c.holdImpairment(ctx, e, nodes...)
	}},
	{"slow-catch-up", (*cluster).restartBehindSlowLink},
}

func (n *node) impair(applied impairment) (heal func()) {
	n.updateFaults(func(f *injectedFaults) { f.impairment = applied })
	return func() { n.updateFaults(func(f *injectedFaults) { f.impairment = impairment{} }) }
}

func newImpairmentFault(name string, applied impairment) fault {
	return fault{name, func(c *cluster, ctx context.Context, e *event) bool {
		n := c.drawNode(e)
		defer n.impair(applied)()
		return c.holdImpairment(ctx, e, n)
	}}
}

func newRepeatedPauseFault(name string, pauseDuration, runDuration time.Duration) fault {
	return fault{name, func(c *cluster, ctx context.Context, e *event) bool {
		n := c.drawNode(e)
		n.processMutex.Lock()
		defer n.processMutex.Unlock()
		pausing, stop := context.WithCancel(context.WithoutCancel(ctx))
		finished := make(chan error)
		go func() { finished <- n.PauseRepeatedly(pausing, pauseDuration, runDuration) }()
		defer func() { c.recorder.fail(<-finished) }()
		defer stop()
		return c.holdImpairment(ctx, e, n)
	}}
}

// restartBehindSlowLink continues like a rolling restart: once the node is ready, the next one stops.
func (c *cluster) restartBehindSlowLink(ctx context.Context, e *event) bool {
	nodes := c.drawNodes(e, 2)
	// A write has about 1 KiB, and a quarter of the operations are writes.
	defer nodes[0].impair(impairment{ReceiveKiBPerSecond: int64(c.config.Rate)})()
	c.interruptNode(ctx, nodes[0], drawDuration(e.Rand, time.Second, 4*time.Second), nodes[0].Stop)
	if !c.hasSingleFaults {
		return c.holdImpairment(ctx, e, nodes[0])
	}
	catchingUp, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	c.recorder.fail(c.WaitUntilServing(catchingUp))
	c.interruptNode(ctx, nodes[1], 0, func() error {
		defer c.holdImpairment(ctx, e, nodes[0])
		return nodes[1].Stop()
	})
	return true
}

// holdImpairment waits for some seconds. With single faults, every shard must then serve every running node's
// HTTP API while the impairment lasts. Otherwise a second fault may leave no majority, and waitForRecovery is the check.
func (c *cluster) holdImpairment(ctx context.Context, e *event, impaired ...*node) bool {
	duration := drawDuration(e.Rand, 2*time.Second, 5*time.Second)
	c.recorder.logf(e.name, "%s for %s", formatNames(impaired), duration)
	sleep(ctx, duration)
	if !c.hasSingleFaults {
		return true
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), serviceTimeout)
	defer cancel()
	var err error
	for _, n := range c.nodes {
		if n.IsRunning() {
			err = errors.Join(err, localcluster.PollUntilNil(ctx, n.CheckTenantLifecycle))
		}
	}
	if err != nil {
		c.recorder.fail(fmt.Errorf("service did not return within %s under %s of %s: %w", serviceTimeout, e.name, formatNames(impaired), err))
	} else {
		c.recorder.logf("served", "every node, in %s", time.Since(start).Round(time.Millisecond))
	}
	return true
}
