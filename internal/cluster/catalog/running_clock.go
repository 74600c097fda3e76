package catalog

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// maxRunningStep is the most running time between two answers of the catalog's shard. The controller
// sends a request at least once a second, so a longer interval was a pause or an outage.
const maxRunningStep = 2 * time.Second

// runningClock measures the time during which the catalog's shard answers one controller, however slow a whole transaction is.
type runningClock struct {
	mutex sync.Mutex
	// elapsed never rises by more than monotonic does.
	monotonic, elapsed time.Duration
}

// advance records an answer that arrived before now, and returns the running time since an arbitrary origin.
func (r *runningClock) advance(now hlc.Reading) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if step := now.Monotonic - r.monotonic; step > 0 {
		r.monotonic, r.elapsed = now.Monotonic, r.elapsed+min(step, maxRunningStep)
	}
	return r.elapsed
}
