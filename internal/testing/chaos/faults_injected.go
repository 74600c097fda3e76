package chaos

import (
	"context"
	"slices"
	"time"
)

const (
	// maxHealthyOffset keeps any two clocks within the nodes' skew bound of 750 ms.
	maxHealthyOffset = 300 * time.Millisecond
	minStall         = 2 * time.Second
)

// faultyOffsets are beyond the bound from at least the clocks at real time.
var faultyOffsets = []time.Duration{900 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second, time.Hour, 365 * 24 * time.Hour}

// holdFaults applies set to nodes for duration, and then applies reset.
func (c *cluster) holdFaults(ctx context.Context, nodes []*node, duration time.Duration, set, reset func(*injectedFaults)) bool {
	for _, n := range nodes {
		n.updateFaults(set)
	}
	sleep(ctx, duration)
	for _, n := range nodes {
		n.updateFaults(reset)
	}
	return true
}

// partition drops all traffic between side and peers. Clients still reach both.
func (c *cluster) partition(ctx context.Context, e *event, side, peers []*node) bool {
	duration := drawDuration(e.Rand, 500*time.Millisecond, 5*time.Second)
	c.recorder.logf(e.name, "%s from %s for %s", formatNames(side), formatNames(peers), duration)
	addresses := listAddresses(peers)
	return c.holdFaults(ctx, side, duration, func(f *injectedFaults) { f.blockedPeers = addresses }, func(f *injectedFaults) { f.blockedPeers = nil })
}

func listAddresses(nodes []*node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

func (c *cluster) listOtherNodes(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (c *cluster) isolateNode(ctx context.Context, e *event) bool {
	n := c.drawNode(e)
	return c.partition(ctx, e, []*node{n}, c.listOtherNodes(n))
}

func (c *cluster) isolateZone(ctx context.Context, e *event) bool {
	zone := c.drawNode(e).Zone
	side := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Zone != zone })
	return c.partition(ctx, e, side, c.listOtherNodes(side...))
}

// cutLinks separates two groups of nodes that both still reach a third.
func (c *cluster) cutLinks(ctx context.Context, e *event) bool {
	nodes := c.drawNodes(e, 2+e.IntN(len(c.nodes)-2))
	e.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	sideCount := 1 + e.IntN(len(nodes)-1)
	return c.partition(ctx, e, nodes[:sideCount], nodes[sideCount:])
}

func (c *cluster) delayLinks(ctx context.Context, e *event) bool {
	nodes := c.drawNodes(e, 1+e.IntN(2))
	delay, duration := drawDuration(e.Rand, 10*time.Millisecond, 400*time.Millisecond), drawDuration(e.Rand, time.Second, 5*time.Second)
	c.recorder.logf(e.name, "%s by %s each way for %s", formatNames(nodes), delay, duration)
	return c.holdFaults(ctx, nodes, duration, func(f *injectedFaults) { f.peerDelay = delay }, func(f *injectedFaults) { f.peerDelay = 0 })
}

func (c *cluster) stallDisks(ctx context.Context, e *event, nodeCount int, maximum time.Duration) bool {
	nodes, duration := c.drawNodes(e, nodeCount), drawDuration(e.Rand, minStall, maximum)
	c.recorder.logf(e.name, "%s for %s", formatNames(nodes), duration)
	end := time.Now().Add(duration)
	return c.holdFaults(ctx, nodes, duration, func(f *injectedFaults) { f.stallEnd = end }, func(f *injectedFaults) { f.stallEnd = time.Time{} })
}

func (c *cluster) stallOne(ctx context.Context, e *event) bool {
	return c.stallDisks(ctx, e, 1, 8*time.Second)
}

func (c *cluster) stallMajority(ctx context.Context, e *event) bool {
	return c.stallDisks(ctx, e, len(c.nodes)/2+1, 4*time.Second)
}

func (c *cluster) stallAll(ctx context.Context, e *event) bool {
	return c.stallDisks(ctx, e, len(c.nodes), 3*time.Second)
}

// skewInsideBound steps every clock to an offset that stays until the next such fault. Most go to an extreme.
func (c *cluster) skewInsideBound(_ context.Context, e *event) bool {
	offsets := make([]time.Duration, len(c.nodes))
	for index, n := range c.nodes {
		offsets[index] = min(max(drawDuration(e.Rand, -3*maxHealthyOffset, 3*maxHealthyOffset), -maxHealthyOffset), maxHealthyOffset)
		n.updateFaults(func(f *injectedFaults) { f.clockOffset = offsets[index] })
	}
	c.recorder.logf(e.name, "%v", offsets)
	return true
}

func (c *cluster) skewBeyondBound(ctx context.Context, e *event) bool {
	n, duration := c.drawNode(e), drawDuration(e.Rand, time.Second, 5*time.Second)
	offset := faultyOffsets[e.IntN(len(faultyOffsets))] * time.Duration(1-2*e.IntN(2))
	c.recorder.logf(e.name, "%s at %s for %s", n.Name, offset, duration)
	var previous time.Duration
	return c.holdFaults(ctx, []*node{n}, duration,
		func(f *injectedFaults) { previous, f.clockOffset = f.clockOffset, offset }, func(f *injectedFaults) { f.clockOffset = previous })
}
