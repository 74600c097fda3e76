package node

import (
	"context"
	"time"
)

const stallCheckInterval = 500 * time.Millisecond

// waitForNewStall reports whether a worker or a read has stalled since the call and before the end of ctx. That holds the requests that it had accepted.
// After an earlier stall, the worker accepts none, and the leaderships have left the disk.
// Two successive checks must agree, because a cycle that a pause of the process has interrupted looks stalled until it resumes.
func waitForNewStall(ctx context.Context, getLatestStall func() time.Duration) bool {
	for initial, wasStalled := getLatestStall(), false; ; {
		select {
		case <-time.After(stallCheckInterval): // After a pause, two ticks of a ticker can be adjacent.
		case <-ctx.Done():
			return false
		}
		isStalled := getLatestStall() > initial
		if isStalled && wasStalled {
			return true
		}
		wasStalled = isStalled
	}
}
