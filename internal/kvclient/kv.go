// Package kvclient implements the public data model on top of the router: sessions,
// tenant names (N3), paged scans, batches and snapshots.
//
// The Go client keeps one Session and opens tenants pinned to their IDs. The
// HTTP and gRPC servers make a Session for each request and address tenants by
// name. Every error is a *wire.Error. The package obeys the determinism rules of package task.
package kvclient

import (
	"context"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// DB is the state that all sessions of one process share. It is safe for concurrent use.
type DB struct {
	router      *router.Router
	runtime     task.Runtime
	names       nameCache
	resolutions resolutionTable
	// listPastTenants is nil without a fallback for name resolution.
	listPastTenants PastTenantsFunction
	// isRevalidating is set while a task of startRevalidation runs.
	isRevalidating atomic.Bool
	// estimatedTenantCount is the length of the last list of tenants, or twice what a refused one had read.
	estimatedTenantCount atomic.Int64
	// acceptsBulkWrites is set once a leader has said so.
	acceptsBulkWrites atomic.Bool
	leaderReads       leaderReads
}

// New returns a DB that sends its requests through router.
func New(router *router.Router, runtime task.Runtime) *DB {
	return &DB{router: router, runtime: runtime}
}

// PastTenantsFunction returns tenants that have or had name, without a majority of the catalog.
type PastTenantsFunction func(ctx context.Context, name string) []*wire.Tenant

// NewWithFallback is New for a DB that fills its name cache from listPastTenants while the catalog does not answer.
func NewWithFallback(router *router.Router, runtime task.Runtime, listPastTenants PastTenantsFunction) *DB {
	return &DB{router: router, runtime: runtime, listPastTenants: listPastTenants}
}

// requestPool recycles requests, which are otherwise half of the bytes that a put allocates.
var requestPool = sync.Pool{New: func() any { return &wire.Request{} }}

// sendRequest is routeRequest with memory reserved for the result of a read. Only the router decides
// the outcome of a write (T11), whose response is no larger than the request and the digits of its sums.
func (db *DB) sendRequest(ctx context.Context, request *wire.Request) *wire.Response {
	if request.IsWrite() {
		return db.routeRequest(ctx, request)
	}
	if reservation := GetReservation(ctx); reservation != nil && request.Operation == wire.Operation_OPERATION_GET && reservation.IsQueueing() {
		request.MaxValueBytes = router.LargeValueBytes // A large value would only be discarded.
	}
	return reserveResult(ctx, db.routeRequest(ctx, request))
}

// routeRequest routes a request from requestPool, and returns it to the pool.
func (db *DB) routeRequest(ctx context.Context, request *wire.Request) *wire.Response {
	response := db.router.Do(ctx, request)
	recycleRequest(request)
	return response
}

func recycleRequest(request *wire.Request) {
	*request = wire.Request{}
	requestPool.Put(request)
}

// Session orders operations: each write and current read gets a timestamp above
// every timestamp that the session has seen. It is safe for concurrent use.
type Session struct {
	db        *DB
	timestamp atomic.Uint64
	// scope, unless it is zero, is the only tenant that a handle from Tenant can reach.
	scope          TenantInfo
	isReadAllToken bool
	hasSentWrite   atomic.Bool
}

// NewSession returns a session that has seen after, which may be 0.
func (db *DB) NewSession(after hlc.Timestamp) *Session {
	session := &Session{db: db}
	session.timestamp.Store(uint64(after))
	return session
}

// NewScopedSession is NewSession for a caller that is limited to one tenant, unless scope is zero.
// Its handles never reach another tenant of that name, and need no name resolution.
func (db *DB) NewScopedSession(after hlc.Timestamp, scope TenantInfo, isReadAllToken bool) *Session {
	session := db.NewSession(after)
	session.scope, session.isReadAllToken = scope, isReadAllToken
	return session
}

// Timestamp returns the highest timestamp that the session has seen.
func (s *Session) Timestamp() hlc.Timestamp { return hlc.Timestamp(s.timestamp.Load()) }

// HasSentWrite reports whether a write of the session has ended, with any outcome. Its calls must then not be repeated under new request IDs.
func (s *Session) HasSentWrite() bool { return s.hasSentWrite.Load() }

// Observe raises the session's timestamp to at least timestamp.
func (s *Session) Observe(timestamp hlc.Timestamp) {
	for {
		seen := s.timestamp.Load()
		if seen >= uint64(timestamp) || s.timestamp.CompareAndSwap(seen, uint64(timestamp)) {
			return
		}
	}
}

// callController sends request above the session's timestamp, and observes the response's.
func (s *Session) callController(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	request.After, request.IsTenantToken, request.IsReadAllToken = uint64(s.Timestamp()), s.scope.ID != 0, s.isReadAllToken
	response, err := s.db.router.Control(ctx, request)
	s.Observe(hlc.Timestamp(response.GetTimestamp()))
	return response, err
}

// OptionalTimestamp distinguishes an explicit timestamp, even 0, from none. The zero value is none.
type OptionalTimestamp struct {
	Value hlc.Timestamp
	IsSet bool
}

// Explicit returns timestamp as an OptionalTimestamp that is set.
func Explicit(timestamp hlc.Timestamp) OptionalTimestamp {
	return OptionalTimestamp{Value: timestamp, IsSet: true}
}

// Encode returns the wire form, in which 0 means none. An explicit 0 becomes 1: both precede every write and tenant.
func (o OptionalTimestamp) Encode() hlc.Timestamp {
	if !o.IsSet {
		return 0
	}
	return max(o.Value, 1)
}

// encodedZeroPattern matches the encoding of an explicit 0 in a message. No real timestamp or version is 1.
var encodedZeroPattern = regexp.MustCompile(`\b(timestamp|version) 1\b`)

// CorrectText makes the error text of a request that carried o name an explicit 0 as the caller gave it.
func (o OptionalTimestamp) CorrectText(text string) string {
	if o.IsSet && o.Value == 0 {
		return encodedZeroPattern.ReplaceAllString(text, "$1 0")
	}
	return text
}

func (o OptionalTimestamp) correctMessage(response *wire.Response) *wire.Response {
	if o.IsSet && response.Message != "" {
		response.Message = o.CorrectText(response.Message)
	}
	return response
}

// CorrectError is CorrectText for an error of this package, or nil.
func (o OptionalTimestamp) CorrectError(err error) error {
	if err == nil {
		return nil
	}
	return o.correctMessage(wire.ErrorResponse(err)).Err()
}

// WithTimeoutName is router.WithTimeoutName.
func WithTimeoutName(ctx context.Context, timeout time.Duration) context.Context {
	return router.WithTimeoutName(ctx, timeout)
}
