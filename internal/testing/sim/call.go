package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// These two mirror the watchdog of package batchconn.
const (
	silenceTimeout = 400 * time.Millisecond
	expiryGrace    = 100 * time.Millisecond
)

var (
	errRefused    = fmt.Errorf("%w: connection refused", router.ErrNotSent)
	errNoResponse = errors.New("no response")
)

// endpoint is the origin of calls. It implements router.Caller and membership.Exchanger.
type endpoint struct {
	cluster *Cluster
	process *process
	// instance is nil for a client.
	instance *instance
}

func (i *instance) getEndpoint() endpoint {
	return endpoint{cluster: i.node.cluster, process: &i.process, instance: i}
}

// getLinks returns the links to and from target. Those of a client are perfect.
func (e endpoint) getLinks(target *Node) (out, in *Link) {
	if (target.DropsCalls && e.instance != target.instance) || (e.instance != nil && e.cluster.GetLink(e.instance.node, target).DropsCalls) {
		return &Link{IsCut: true}, &Link{}
	}
	if e.instance == nil {
		return &Link{}, &Link{}
	}
	out, in = e.cluster.GetLink(e.instance.node, target), e.cluster.GetLink(target, e.instance.node)
	if in.DropsResponses && e.instance != target.instance {
		return out, &Link{IsCut: true}
	}
	return out, in
}

// executeCall runs handle on target at most once. handle must not block. A timeout of 0 is none.
func executeCall[T any](ctx context.Context, from endpoint, target *Node, timeout time.Duration, handle func(*instance, func(T, error))) (result T, err error) {
	c := from.cluster
	if target == nil || target.instance == nil || target.instance.core == nil || (from.instance != nil && !from.instance.isAttached()) {
		_ = c.sleep(ctx, c.drawNetworkLatency()) // The error is the same after a cancellation.
		return result, errRefused
	}
	server, done := target.instance, &signal{scheduler: &c.scheduler}
	out, in := from.getLinks(target)
	var value T
	var failure error
	finish := func(received T, err error) {
		if !done.isSet {
			value, failure = received, err
			done.Set()
		}
	}
	isLost := false
	transmit := func(link *Link, receiver *process, deliver func()) {
		if server == from.instance {
			c.scheduleCallback(receiver, c.drawLatency(), deliver)
		} else if isLost = link.IsCut || c.drawBool(c.config.CallLossRate); !isLost {
			c.scheduleCallback(receiver, link.Delay+c.drawNetworkLatency(), deliver)
		}
	}
	transmit(out, &server.process, func() {
		if server.isAttached() {
			handle(server, func(response T, err error) {
				if server.isAttached() {
					transmit(in, from.process, func() { finish(response, err) })
				}
			})
		}
	})
	deadline := c.now + timeout
	var watch func()
	watch = func() {
		switch {
		case done.isSet:
		case isLost || out.IsCut || in.IsCut || !server.isAttached() || server.pauseCount > 0 || (timeout > 0 && c.now >= deadline):
			finish(value, errNoResponse)
		default:
			c.scheduleCallback(from.process, silenceTimeout, watch)
		}
	}
	c.scheduleCallback(from.process, c.drawDuration(silenceTimeout/8, silenceTimeout)+out.Delay+in.Delay, watch)
	if err := done.Wait(ctx); err != nil {
		return result, err
	}
	return value, failure
}

// Call implements router.Caller.
func (e endpoint) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	c, sent := e.cluster, request.CloneVT()
	if e.instance != nil && c.observeNodeCall != nil {
		c.observeNodeCall(e.instance.node, c.findByAddress(address), sent)
	}
	if c.config.RemembersSilence && e.hasFailedConnection(c.findByAddress(address)) {
		return nil, cmp.Or(c.sleep(ctx, c.drawLatency()), errRefused)
	}
	if e.delayCall(address, sent) {
		return nil, cmp.Or(c.sleep(ctx, c.drawDuration(silenceTimeout/8, silenceTimeout)), errNoResponse)
	}
	return e.submitCall(ctx, address, sent)
}

// connection is from a node's process, or from the clients if sender is nil.
type connection struct{ sender, receiver *instance }

// hasFailedConnection reports whether target is silent, and was already for a call at least silenceTimeout ago.
func (e endpoint) hasFailedConnection(target *Node) bool {
	if target == nil || target.instance == nil || target.instance == e.instance {
		return false
	}
	c, key := e.cluster, connection{e.instance, target.instance}
	if out, in := e.getLinks(target); !out.IsCut && !in.IsCut && target.instance.pauseCount == 0 {
		delete(c.silentSince, key)
		return false
	}
	c.silentSince[key] = cmp.Or(c.silentSince[key], c.now)
	return c.now-c.silentSince[key] >= silenceTimeout
}

// submitCall keeps a reference to sent.
func (e endpoint) submitCall(ctx context.Context, address string, sent *wire.Request) (*wire.Response, error) {
	c, timeout := e.cluster, sent.GetTimeout()+expiryGrace
	return executeCall(ctx, e, c.findByAddress(address), timeout, func(server *instance, respond func(*wire.Response, error)) {
		isAnswered, arrival := false, c.observeArrival(sent)
		server.core.Submit([]*wire.Request{sent}, func(response *wire.Response) {
			if isAnswered {
				c.Errorf("%s answered one %s twice", server.node, sent.Operation)
			}
			isAnswered = true
			c.trace.addNumber(uint64(response.Code) ^ response.Timestamp ^ response.Checksum)
			c.trace.addBytes(response.Value)
			c.checkResponse(server, sent, response, arrival)
			respond(response.CloneVT(), nil)
		})
	})
}

// Exchange implements membership.Exchanger.
func (e endpoint) Exchange(ctx context.Context, address string, request *wire.Announcement) (*wire.Announcement, error) {
	sent, target := request.CloneVT(), e.cluster.findByAddress(address)
	if e.instance != nil && e.instance.node.FailsExchanges {
		target = nil
	}
	return executeCall(ctx, e, target, 0, func(server *instance, respond func(*wire.Announcement, error)) {
		response, err := server.core.Membership().HandleExchange(sent)
		response = response.CloneVT()
		// The initialization selects the highest version that all founders announce.
		if build, version := response.GetSender().GetBuild(), e.cluster.config.InitialVersion; build != nil && version != 0 {
			build.MaximumVersion = uint32(version)
		}
		respond(response, err)
	})
}
