package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSafePointArrivesAlthoughEveryAnswerTakesOverTenSeconds(t *testing.T) {
	const delay = 11 * time.Second
	runWithCluster(t, func(c *testCluster) {
		time.Sleep(2 * time.Second)
		c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			ctx, cancel := context.WithTimeout(ctx, request.GetTimeout())
			defer cancel()
			if err := (task.System{}).Sleep(ctx, delay); err != nil {
				return nil, err
			}
			return c.deliverCall(ctx, address, request, execute)
		})
		time.Sleep(10 * time.Minute)
		lag := c.clock.Read().Timestamp().Sub(hlc.Timestamp(c.getNode(1).safePoint.Load()))
		require.GreaterOrEqual(c, lag, testRetention)
		require.Less(c, lag, 8*time.Minute, "lag of the safe point")
	})
}
