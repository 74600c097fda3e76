package catalog

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/wire"
)

// Each creation and deletion of a snapshot stores a result for up to 70 minutes, in a shard that cannot split.
// These bound the results of one tenant's tokens. The burst covers a renewal of all of their snapshots, several times.
const (
	tokenSnapshotRate  = 10
	tokenSnapshotBurst = 4 * maxTenantSnapshotCount
)

// snapshotRates limits the snapshots that each tenant's tokens create through one controller. It is safe for concurrent use.
type snapshotRates struct {
	mutex    sync.Mutex
	limiters map[uint64]*rate.Limiter
}

// admitCreation counts one request of tenant, or returns CODE_OVERLOADED.
func (r *snapshotRates) admitCreation(tenant uint64, now time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.limiters == nil {
		r.limiters = map[uint64]*rate.Limiter{}
	}
	if r.limiters[tenant] == nil {
		r.limiters[tenant] = rate.NewLimiter(tokenSnapshotRate, tokenSnapshotBurst)
	}
	if !r.limiters[tenant].AllowN(now, 1) {
		return wire.Errorf(wire.Code_CODE_OVERLOADED,
			"the tokens of tenant %d may create %d snapshots a second, after a burst of %d", tenant, tokenSnapshotRate, tokenSnapshotBurst)
	}
	return nil
}

// removeIdle drops the limiters that equal a new one.
func (r *snapshotRates) removeIdle(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.limiters, func(_ uint64, limiter *rate.Limiter) bool { return limiter.TokensAt(now) >= tokenSnapshotBurst })
}
