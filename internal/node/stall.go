package node

import (
	"context"
	"time"
)

const stallCheckInterval = time.Second

// waitForNewStall reports whether a worker has stalled since the call and before the end of ctx.
// Such a worker holds the requests that it had accepted. One that was stalled already accepts none.
func waitForNewStall(ctx context.Context, getLatestStall func() time.Duration) bool {
	for initial, ticks := getLatestStall(), time.Tick(stallCheckInterval); getLatestStall() <= initial; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
