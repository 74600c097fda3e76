package kvclient

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// ReadOptions selects the timestamp of a read. The zero value is a current read.
type ReadOptions struct {
	At OptionalTimestamp
	// AllowLease lets a current read rely on the leader's lease instead of a round trip (T8).
	AllowLease bool
	// AllowFollower lets any replica answer a read at a given timestamp (T10), even one below the leader's watermark.
	AllowFollower bool
	// WithChecksums makes a scan set Page.Checksum and Page.SinceChecksum.
	WithChecksums bool
}

// Result is one key as a read saw it.
type Result struct {
	// Value is nil and Version is 0 unless Found is set.
	Value []byte
	Found bool
	// Version is the timestamp of the write that stored Value.
	Version hlc.Timestamp
	// Timestamp is the timestamp that the key was read at.
	Timestamp hlc.Timestamp
	// ExpiresAt is the expiry of Value, or 0 for none.
	ExpiresAt hlc.Timestamp
}

// readView is the tenant and the timestamp that name resolution has chosen for a read.
type readView struct {
	tenant    keyspace.TenantID
	createdAt hlc.Timestamp
	// since is 0 unless the read is a scan of changes.
	since hlc.Timestamp
	// at is 0 for a current read, which is above after.
	at, after     hlc.Timestamp
	isResolved    bool
	allowLease    bool
	allowFollower bool
	withChecksums bool
	// requiresVersionAt is that of wire.Request.
	requiresVersionAt bool
	// cursors is nil unless the read is a scan that takes or returns a cursor.
	cursors *cursorScan
}

func (v readView) newRequest(operation wire.Operation, key []byte) *wire.Request {
	request := requestPool.Get().(*wire.Request)
	request.Operation, request.TenantId, request.Key = operation, uint64(v.tenant), key
	request.At, request.Since, request.Resolved, request.AllowFollower = uint64(v.at), uint64(v.since), v.isResolved, v.allowFollower
	if request.RequiresVersionAt = v.requiresVersionAt; v.at == 0 {
		request.After, request.AllowLease, request.RequireQuorum = uint64(v.after), v.allowLease, !v.allowLease
	}
	return request
}

// readFunction executes a read in a view. If it meets a fence, it returns CODE_TENANT_NOT_FOUND
// with a timestamp at or above both the fence's and any that it has chosen for a current read.
type readFunction func(ctx context.Context, view readView) *wire.Response

// read resolves the tenant by rule N3 and calls execute, again if the first choice was stale.
// It returns the last response and the tenant that it is about. key is any key of the read.
func (t *Tenant) read(ctx context.Context, key []byte, options ReadOptions, execute readFunction) (response *wire.Response, tenant keyspace.TenantID) {
	if options.At.IsSet {
		response, tenant = t.readAt(ctx, key, options, execute)
	} else {
		response, tenant = t.readCurrent(ctx, options.AllowLease, execute)
	}
	if isReadComplete(response) {
		t.session.Observe(hlc.Timestamp(response.Timestamp))
	}
	return options.At.correctMessage(response), tenant
}

func isReadComplete(response *wire.Response) bool {
	return response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_KEY_NOT_FOUND
}

func isFenced(response *wire.Response) bool { return response.Code == wire.Code_CODE_TENANT_NOT_FOUND }

func (t *Tenant) readAt(ctx context.Context, key []byte, options ReadOptions, execute readFunction) (*wire.Response, keyspace.TenantID) {
	at := options.At.Encode()
	known, response := t.sendToKnown(ctx, func(ctx context.Context, known TenantInfo) *wire.Response {
		if at < known.CreatedAt {
			return nil
		}
		return execute(ctx, readView{tenant: known.ID, createdAt: known.CreatedAt, at: at, allowFollower: options.AllowFollower})
	})
	switch {
	case response == nil:
	case !isFenced(response):
		return response, known.ID
	case t.pinnedID == 0:
		known = TenantInfo{} // A deleted tenant's watermark does not apply to its name.
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	info, _, err := t.resolveName(ctx, at, 0)
	if err == nil {
		view := readView{tenant: info.ID, createdAt: info.CreatedAt, at: at, isResolved: true, allowFollower: options.AllowFollower}
		return execute(ctx, view), info.ID
	}
	// The catalog's watermark can trail the shard's, and below the shard's every read is below_watermark.
	if known.ID != 0 && wire.CodeOf(err) == wire.Code_CODE_TENANT_NOT_FOUND {
		view := readView{tenant: known.ID, at: at, isResolved: true}
		if response := t.probeKey(ctx, view, key); response.Code == wire.Code_CODE_BELOW_WATERMARK {
			return response, 0
		}
	}
	return wire.ErrorResponse(err), 0
}

func (t *Tenant) readCurrent(ctx context.Context, allowLease bool, execute readFunction) (*wire.Response, keyspace.TenantID) {
	after := t.session.Timestamp()
	var fencedID keyspace.TenantID
	// executeCurrent records a fence, whose timestamp the next catalog read must exceed.
	executeCurrent := func(ctx context.Context, info TenantInfo) *wire.Response {
		response := execute(ctx, readView{
			tenant: info.ID, createdAt: info.CreatedAt, after: max(after, info.CreatedAt), allowLease: allowLease,
		})
		if isFenced(response) {
			fencedID, after = info.ID, max(after, hlc.Timestamp(response.Timestamp))
		}
		return response
	}
	if known, response := t.sendToKnown(ctx, executeCurrent); response != nil && !isFenced(response) {
		return response, known.ID
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	for {
		info, timestamp, err := t.resolveName(ctx, 0, after)
		if err != nil {
			return wire.ErrorResponse(err), 0
		}
		if info.ID != fencedID {
			if response := executeCurrent(ctx, info); !isFenced(response) {
				return response, info.ID
			}
			continue
		}
		// The deletion has not committed at timestamp, which is above the fence and so above every write of its shard.
		response := execute(ctx, readView{tenant: info.ID, createdAt: info.CreatedAt, at: timestamp, isResolved: true})
		// Only a repeated multi-get meets a fence above timestamp.
		if !isFenced(response) || hlc.Timestamp(response.Timestamp) <= timestamp {
			return response, info.ID
		}
		after = hlc.Timestamp(response.Timestamp)
	}
}

// probeKey reads at position key only for the checks of a read: fence, watermark and timestamp.
// key may be any scan bound. The response has no data.
func (t *Tenant) probeKey(ctx context.Context, view readView, key []byte) *wire.Response {
	if len(key) == 0 {
		key = []byte{0}
	}
	response := t.session.db.sendRequest(ctx, view.newRequest(wire.Operation_OPERATION_GET, key[:min(len(key), keyspace.MaxKeyBytes)]))
	if isReadComplete(response) {
		return &wire.Response{Timestamp: response.Timestamp}
	}
	return response
}

// Get reads key. For an absent key the error is CODE_KEY_NOT_FOUND, and the result still has its Timestamp.
func (t *Tenant) Get(ctx context.Context, key []byte, options ReadOptions) (Result, error) {
	if err := wire.ValidateKeyValue(key, nil); err != nil {
		return Result{}, err
	}
	response, _ := t.read(ctx, key, options, func(ctx context.Context, view readView) *wire.Response {
		return t.session.db.sendRequest(ctx, view.newRequest(wire.Operation_OPERATION_GET, key))
	})
	if !isReadComplete(response) {
		return Result{}, response.Err()
	}
	result := decodeResult(response)
	if !result.Found && response.Message == "" {
		return result, errKeyNotFound
	}
	return result, response.Err()
}

var errKeyNotFound = wire.Errorf(wire.Code_CODE_KEY_NOT_FOUND, "the key has no value at the read timestamp")

func decodeResult(response *wire.Response) Result {
	return Result{
		Value:     slices.Clip(response.Value),
		Found:     response.Code == wire.Code_CODE_OK,
		Version:   hlc.Timestamp(response.VersionTimestamp),
		Timestamp: hlc.Timestamp(response.Timestamp),
		ExpiresAt: hlc.Timestamp(response.ExpiresAt),
	}
}

// readAtFreshTimestamp calls execute at view's timestamp. For a current view it first
// takes a fresh one (T9) over span, so execute may read from several shards.
func (t *Tenant) readAtFreshTimestamp(ctx context.Context, view readView, span keyspace.Span, execute readFunction) *wire.Response {
	if view.at == 0 {
		var err error
		if view.at, err = t.session.db.router.ReadTimestamp(ctx, span, view.after, view.allowLease); err != nil {
			return wire.ErrorResponse(err)
		}
	}
	response := execute(ctx, view)
	if isFenced(response) {
		response.Timestamp = max(response.Timestamp, uint64(view.at))
	}
	return response
}
