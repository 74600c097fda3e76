package server

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
)

// callOverheadBytes is the fixed cost of one call: a goroutine's stack and the decoded request.
const callOverheadBytes = 8 << 10

// reservation is one call's part of a budget. It implements kvclient.Reservation.
type reservation struct {
	budget *membudget.Budget
	// connection is closed if a transfer stalls. It may be nil.
	connection *connlimit.Connection
	// tenant is the name that a large request counts toward.
	tenant string
	// isTenantFixed is set if the caller's token has chosen tenant, so that its request does not.
	isTenantFixed bool

	mutex      sync.Mutex
	smallBytes int64
	// largeBytes is what the call holds, and usedBytes what it needs. usedBytes <= largeBytes, unless the call holds the
	// whole capacity: the largest valid calls then still succeed on a small node, one at a time.
	largeBytes, usedBytes int64
	// refusedBytes is the sum of the large amounts that Reserve has refused.
	refusedBytes int64
	// hasLargeRequest is set if largeBytes covers the request, so that the call cannot release them to wait.
	hasLargeRequest bool
	// requestGrant is that request's part of largeBytes.
	requestGrant membudget.Grant
}

// Reserve never waits, because calls that each hold a part of their results would deadlock.
func (r *reservation) Reserve(byteCount int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.smallBytes+byteCount <= callOverheadBytes+membudget.SmallBytes {
		if !r.budget.TryAcquireSmall(byteCount) {
			return r.budget.DescribeShortage(byteCount)
		}
		r.smallBytes += byteCount
		return nil
	}
	if missing := min(r.usedBytes+byteCount, r.budget.GetCapacity()) - r.largeBytes; missing > 0 {
		if !r.budget.TryAcquire(missing) {
			r.refusedBytes += byteCount
			return r.budget.DescribeShortage(byteCount)
		}
		r.largeBytes += missing
	}
	r.usedBytes += byteCount
	return nil
}

func (r *reservation) AcquireWorkers(maxCount int) (grantedCount int, release func()) {
	return r.budget.AcquireWorkers(maxCount)
}

// receiveLargeRequest waits up to timeout for the memory of a request of byteCount bytes, and then calls read. abort must make read return.
func (r *reservation) receiveLargeRequest(ctx context.Context, byteCount int64, timeout time.Duration,
	abort func(), read func() ([]byte, error),
) ([]byte, error) {
	grant, err := r.budget.AdmitRequest(ctx, r.tenant, byteCount, timeout)
	if err != nil {
		return nil, err
	}
	r.requestGrant, r.largeBytes, r.usedBytes, r.hasLargeRequest = grant, grant.ByteCount, byteCount, true
	defer r.budget.WatchRequest(grant, byteCount, r.connection, abort)()
	return read()
}

// awaitRefusedBytes reports whether a read that has failed for lack of memory can be repeated, with that memory reserved.
// The size of a result is unknown before the read, and the largest one for each read would allow only a few at once.
func (r *reservation) awaitRefusedBytes(ctx context.Context) bool {
	if r.refusedBytes == 0 || r.hasLargeRequest {
		return false
	}
	byteCount := min(r.smallBytes+r.usedBytes+r.refusedBytes, r.budget.GetCapacity())
	r.budget.Release(r.largeBytes)
	r.largeBytes, r.usedBytes, r.refusedBytes = 0, 0, 0
	deadline, _ := ctx.Deadline()
	if r.budget.Acquire(ctx, byteCount, membudget.LimitWait(time.Until(deadline))) != nil {
		return false
	}
	r.largeBytes = byteCount
	return true
}

// releaseExcess reduces a read's large bytes to encodedBytes, once only its encoded response remains.
func (r *reservation) releaseExcess(encodedBytes int64) {
	if !r.hasLargeRequest && encodedBytes < r.largeBytes {
		r.budget.Release(r.largeBytes - encodedBytes)
		r.largeBytes, r.usedBytes = encodedBytes, encodedBytes
	}
}

func (r *reservation) watchDownload(byteCount int64, abort func()) (stop func()) {
	heldBytes := max(r.largeBytes, r.usedBytes)
	return r.budget.WatchDownload(membudget.Download{
		ByteCount: byteCount, GetHeldBytes: func() int64 { return heldBytes }, Connection: r.connection, Abort: abort,
	})
}

// release may be called again.
func (r *reservation) release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.budget.ReleaseSmall(r.smallBytes)
	r.budget.Release(r.largeBytes - r.requestGrant.ByteCount)
	r.requestGrant.Release()
	r.smallBytes, r.largeBytes, r.requestGrant = 0, 0, membudget.Grant{}
}
