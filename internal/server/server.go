// Package server implements the public gRPC and HTTP APIs.
//
// Both decode a request, call package kv in a session that starts at the
// client's timestamp, and encode the result. No state outlives a request, so any
// node answers any request. docs/api.md is the reference.
package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxTimeout = time.Hour

// Config connects the APIs to a node. Its functions are called concurrently.
type Config struct {
	// GetDB is called for each request. Its error, such as "the node is not initialized", becomes unavailable.
	GetDB func() (*kvclient.DB, error)
	// CheckReady returns why the node should get no traffic, or nil. It answers /readyz and the gRPC health service.
	CheckReady func() error
	// CheckUsable, unless it is nil, fails while the node is cut off from the cluster. A failed poll then ends its watch, which another node can serve.
	CheckUsable func() error
	// Closing is closed shortly before the servers stop. HTTP responses then close their connections, and streams end. It may be nil.
	Closing <-chan struct{}
	// Pauses may be nil.
	Pauses *PauseMonitor
	// GetNodeID selects the node of a profile that names none.
	GetNodeID func() uint64
	// Account is required. A node has one.
	Account *admission.Account
	// Metrics is served at /metrics.
	Metrics prometheus.Gatherer
	// These may be nil, but a watch requires Watches.
	SlowLog   *diagnosis.SlowLog
	AdminLog  *diagnosis.AdminLog
	Responses *diagnosis.ResponseCounters
	Watches   *diagnosis.WatchMetrics
	// SetFaults is nil without fault injection. /debug/faults and /debug/pprof then do not exist.
	SetFaults func(faults.Settings) error
	// InjectFaults, unless it is nil, applies the network faults to unary gRPC calls.
	InjectFaults grpc.UnaryServerInterceptor
	// Authenticator is nil on an unsecured node.
	Authenticator *auth.Authenticator
	// LoopbackHost, unless it is empty, is the only DNS name beside localhost that a Host header may have.
	LoopbackHost string
	// Logger receives the HTTP server's connection errors.
	Logger *slog.Logger
}

// runSession calls operation with a deadline, in a new session that has seen after. It repeats a read whose result found no memory.
func runSession[T any](ctx context.Context, config *Config, timeout time.Duration, after hlc.Timestamp,
	operation func(context.Context, *kvclient.Session) (T, error),
) (result T, err error) {
	db, err := config.GetDB()
	if err != nil {
		return result, err
	}
	memory, hasMemory := kvclient.GetReservation(ctx).(*callMemory)
	if hasMemory {
		memory.trace.receivedAt = time.Now()
	}
	config.Pauses.delayRequest(ctx)
	if hasMemory && memory.hasLargeRequest && ctx.Err() == nil {
		// An immediate cancellation would release the memory while copies of the request are still queued for other nodes.
		delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(wire.DefaultTimeout, cancel) })()
		ctx = router.WithShortageCheck(delayed, memory.hasWaitingOwner)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx = kvclient.WithTimeoutName(ctx, timeout)
	for {
		session := auth.GetPrincipal(ctx).NewSession(db, after)
		result, err = operation(ctx, session)
		if wire.CodeOf(err) != wire.Code_CODE_OVERLOADED || session.HasSentWrite() || !hasMemory || !memory.awaitRefusedBytes(ctx) {
			return result, attachTimestamp(err, getNewTimestamp(session.Timestamp(), after))
		}
	}
}

// getNewTimestamp returns a session's timestamp if it has risen above the one that the client sent, or else 0.
func getNewTimestamp(timestamp, after hlc.Timestamp) hlc.Timestamp {
	if timestamp > after {
		return timestamp
	}
	return 0
}

// getTenant returns the tenant that has name and, unless it is 0, id.
func getTenant(ctx context.Context, session *kvclient.Session, name string, id keyspace.TenantID) (kvclient.TenantInfo, error) {
	info, err := session.GetTenant(ctx, name)
	if err == nil && id != 0 && info.ID != id {
		return kvclient.TenantInfo{}, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q does not have ID %d", name, id)
	}
	return info, err
}

// getValue is Tenant.Get with the read timestamp attached to key_not_found.
func getValue(ctx context.Context, tenant *kvclient.Tenant, key []byte, options kvclient.ReadOptions) (kvclient.Result, error) {
	result, err := tenant.Get(ctx, key, options)
	return result, attachTimestamp(err, result.Timestamp)
}

// writeKey is Tenant.Write with the evaluation's timestamp attached to condition_failed.
func writeKey(ctx context.Context, tenant *kvclient.Tenant, write kvclient.Write) (hlc.Timestamp, error) {
	timestamp, err := tenant.Write(ctx, write)
	return timestamp, attachTimestamp(err, timestamp)
}

// writeBatch is Tenant.WriteBatch with each error in its documented form. The batch's timestamp covers what its errors reveal.
func writeBatch(ctx context.Context, tenant *kvclient.Tenant, writes []kvclient.Write) (apijson.WriteBatch, error) {
	after := tenant.GetSessionTimestamp()
	results, err := tenant.WriteBatch(ctx, writes)
	batch := apijson.WriteBatch{Results: make([]apijson.WriteResult, len(results))}
	for index, result := range results {
		batch.Timestamp = max(batch.Timestamp, result.RevealedTimestamp)
		if result.Err == nil {
			batch.Results[index].Timestamp = result.Timestamp
			continue
		}
		code, message := describeError(result.Err)
		batch.Results[index].Error = &apijson.Error{Code: code.Name(), Message: message}
		if code == wire.Code_CODE_TENANT_NOT_FOUND { // Only this result reveals a catalog read that the session has observed.
			batch.Timestamp = max(batch.Timestamp, getNewTimestamp(tenant.GetSessionTimestamp(), after))
		}
	}
	return batch, err
}

// snapshotScope is one tenant or the whole cluster.
type snapshotScope interface {
	CreateSnapshot(ctx context.Context, ttl time.Duration, at kvclient.OptionalTimestamp, isExact bool) (kvclient.Snapshot, error)
	DeleteSnapshot(ctx context.Context, id uint64) error
	ListSnapshots(ctx context.Context) ([]kvclient.Snapshot, error)
}

// selectSnapshotScope returns the whole cluster if neither name nor id is given.
func selectSnapshotScope(session *kvclient.Session, name string, id keyspace.TenantID) snapshotScope {
	if name == "" && id == 0 {
		return session
	}
	return session.Tenant(name, id)
}

func createSnapshot(ctx context.Context, scope snapshotScope, ttl string, at kvclient.OptionalTimestamp, isExact bool) (kvclient.Snapshot, error) {
	duration, err := time.ParseDuration(ttl)
	if err != nil {
		return kvclient.Snapshot{}, wire.InvalidArgumentf("ttl is %.64q, expected a positive duration such as 90s or 1h", ttl)
	}
	return scope.CreateSnapshot(ctx, duration, at, isExact)
}
