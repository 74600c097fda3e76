package auth

// A shard can hold a write for its timestamp or for a lock, and checks no token. A node therefore confirms a revocation
// only once the writes that it has passed on for that token can no longer be stamped.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

const pendingWritesPollInterval = 10 * time.Millisecond

// mayChangeState reports whether request counts as a write, as the deletion of a tenant or of a snapshot does.
func mayChangeState(request *wire.Request) bool { return !router.IsReadOnly(request) }

// pendingWrites tracks the attempts of one token's writes. It is safe for concurrent use.
type pendingWrites struct {
	count atomic.Int64
	mutex sync.Mutex
	// unresolvedUntil is the latest deadline of an attempt that has ended without an outcome.
	unresolvedUntil time.Time
}

// finish ends an attempt that its shard holds for at most timeout. response may be nil.
func (w *pendingWrites) finish(response *wire.Response, startedAt time.Time, timeout time.Duration) {
	if response == nil || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN {
		w.mutex.Lock()
		if deadline := startedAt.Add(timeout); deadline.After(w.unresolvedUntil) {
			w.unresolvedUntil = deadline
		}
		w.mutex.Unlock()
	}
	w.count.Add(-1)
}

func (w *pendingWrites) isEmpty() bool {
	if w.count.Load() > 0 {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !time.Now().Before(w.unresolvedUntil)
}

// beginWrites counts the attempts before it checks the token, so a concurrent revocation either refuses them or sees them.
func (p *Principal) beginWrites(count int) error {
	p.writes.count.Add(int64(count))
	err := p.CheckValidity()
	if err != nil {
		p.writes.count.Add(-int64(count))
	}
	return err
}

func getAttemptTimeout(request *wire.Request) time.Duration {
	return cmp.Or(request.GetTimeout(), wire.DefaultTimeout)
}

// trackWrites returns submit, which counts each request of a batch that has a write.
func (p *Principal) trackWrites(submit batchwire.SubmitFunction) batchwire.SubmitFunction {
	return func(requests []*wire.Request, respond func(*wire.Response)) {
		if !slices.ContainsFunc(requests, mayChangeState) {
			submit(requests, respond)
			return
		}
		if err := p.beginWrites(len(requests)); err != nil {
			for _, request := range requests {
				respond(wire.ErrorResponse(err).WithID(request.Id))
			}
			return
		}
		startedAt, timeout := time.Now(), time.Duration(0)
		for _, request := range requests {
			timeout = max(timeout, getAttemptTimeout(request))
		}
		submit(requests, func(response *wire.Response) {
			p.writes.finish(response, startedAt, timeout)
			respond(response)
		})
	}
}

// hasRevokedWrites reports whether a token that was revoked up to the entry with sequence still has a write in progress.
func (t *table) hasRevokedWrites(sequence uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.ContainsFunc(t.revokedWriters, func(p *Principal) bool { return p.revocationSequence.Load() <= sequence && !p.writes.isEmpty() })
}

// awaitRevokedWrites reports whether hasRevokedWrites has become false before ctx is done.
func (t *table) awaitRevokedWrites(ctx context.Context, sequence uint64) bool {
	for t.hasRevokedWrites(sequence) {
		if !sleep(ctx, pendingWritesPollInterval, nil) {
			return false
		}
	}
	return true
}
