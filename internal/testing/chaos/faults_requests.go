package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// One of affectedRequestDivisor writes is affected while a request fault lasts.
const affectedRequestDivisor = 4

// newRequestFault makes writes arrive late, beside their own repeats. With a short maxDelay both are concurrent,
// and with one above the retention a request can outlast its retry record.
func newRequestFault(name string, maxDelay time.Duration) fault {
	return fault{name, func(c *cluster, ctx context.Context, e *event) bool {
		network, duration := c.probe.network, drawDuration(e.Rand, 2*time.Second, 5*time.Second)
		c.recorder.logf(e.name, "by up to %s for %s", maxDelay, duration)
		countBefore := network.affectedCount.Load()
		network.maxDelay.Store(int64(maxDelay))
		defer network.maxDelay.Store(0)
		sleep(ctx, duration)
		return network.affectedCount.Load() > countBefore
	}}
}

// unreliableCaller acts like a proxy that closes a connection, and forwards its write later. The router then repeats that write.
type unreliableCaller struct {
	router.Caller
	// maxDelay is a time.Duration, or 0 while every request passes.
	maxDelay, affectedCount atomic.Int64
	// delayed has the requests that are not answered yet.
	delayed sync.WaitGroup
}

var errDelayed = errors.New("chaos has closed the connection, and delivers the request later")

// drawDelay decides the fate of one request. The callers' order is not reproducible, so it uses no seed.
func (u *unreliableCaller) drawDelay() (delay time.Duration, isAffected bool) {
	maxDelay := time.Duration(u.maxDelay.Load())
	if maxDelay == 0 || rand.IntN(affectedRequestDivisor) != 0 {
		return 0, false
	}
	u.affectedCount.Add(1)
	return rand.N(maxDelay), true
}

// runAfter calls send in the background, with a context that outlasts ctx.
func (u *unreliableCaller) runAfter(ctx context.Context, delay time.Duration, send func(context.Context)) {
	u.delayed.Go(func() {
		time.Sleep(delay)
		send(context.WithoutCancel(ctx))
	})
}

// Call implements router.Caller.
func (u *unreliableCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation.GetProperties().Effect != wire.EffectWrite {
		return u.Caller.Call(ctx, address, request)
	}
	delay, isAffected := u.drawDelay()
	if !isAffected {
		return u.Caller.Call(ctx, address, request)
	}
	copied := request.CloneVT()
	u.runAfter(ctx, delay, func(ctx context.Context) {
		_, _ = u.Caller.Call(ctx, address, copied) // The history shows its effect.
	})
	return nil, errDelayed
}
