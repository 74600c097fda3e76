package kvclient

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// tenantIDParameter is the name of the tenant ID in HTTP and gRPC.
const tenantIDParameter = "tenant_id"

// Write is a put, or a delete if IsDelete is set.
type Write struct {
	Key, Value []byte
	IsDelete   bool
	// IfMatch requires that the key has a value with this version.
	IfMatch OptionalTimestamp
	// IfAbsent requires that the key has no value.
	IfAbsent bool
	// IdempotencyKey, if not empty, makes a repeat for the same tenant ID and key return the first result.
	IdempotencyKey string
	// IgnoresGroupLimit exempts a put from keyspace.MaxGroupBytes.
	IgnoresGroupLimit bool
	// SkipsChangedKey is wire.Request.SkipsChangedKeys. Only WriteBulk takes it.
	SkipsChangedKey bool
	// KeepsLaterWrite is wire.Request.KeepsLaterWrites. Only WriteBulk takes it.
	KeepsLaterWrite bool
	// IsImported is KeepsLaterWrite for a write that must replace every acknowledged one. A put whose expiry is due becomes a delete.
	IsImported bool
	// ImportID is wire.Request.ImportId. Only WriteBulk takes it.
	ImportID uint64
	Expiry   Expiry
}

func (w *Write) validate() error {
	switch {
	case w.IfMatch.IsSet && w.IfAbsent:
		return wire.InvalidArgumentf("a write cannot require both a matching version and an absent key")
	case w.IsDelete && len(w.Value) > 0:
		return wire.InvalidArgumentf("a delete has a value of %d bytes, expected none", len(w.Value))
	case w.IsDelete && w.Expiry.IsSet():
		return wire.InvalidArgumentf("a delete takes neither ttl nor expires_at")
	}
	return cmp.Or(w.Expiry.Validate(), wire.ValidateKeyValue(w.Key, w.Value))
}

func (w *Write) encodeOperation() wire.Operation {
	if w.IsDelete {
		return wire.Operation_OPERATION_DELETE
	}
	return wire.Operation_OPERATION_PUT
}

func (w *Write) encodeCondition() (condition wire.Condition, expectedTimestamp uint64) {
	switch {
	case w.IfAbsent:
		return wire.Condition_CONDITION_ABSENT, 0
	case w.IfMatch.IsSet:
		return wire.Condition_CONDITION_MATCH, uint64(w.IfMatch.Encode())
	}
	return wire.Condition_CONDITION_NONE, 0
}

func (w *Write) fillRequest(request *wire.Request) {
	request.Operation, request.Key, request.Value, request.IgnoresGroupLimit = w.encodeOperation(), w.Key, w.Value, w.IgnoresGroupLimit
	request.Condition, request.ExpectedTimestamp = w.encodeCondition()
	request.RequestId, request.Expiry = w.deriveRequestID(), w.Expiry.encode()
}

// deriveRequestID returns nil without an idempotency key.
func (w *Write) deriveRequestID() []byte {
	if w.IdempotencyKey == "" {
		return nil
	}
	digest := sha256.Sum256([]byte(w.IdempotencyKey))
	return digest[:len(keyspace.RequestID{})]
}

// Write applies write and returns its timestamp. With CODE_CONDITION_FAILED it returns the timestamp
// at which the condition was evaluated. Every error but CODE_OUTCOME_UNKNOWN means "not applied".
func (t *Tenant) Write(ctx context.Context, write Write) (hlc.Timestamp, error) {
	if err := write.validate(); err != nil {
		return 0, err
	}
	return t.finishWrite(t.sendValidWrite(ctx, &write))
}

func (t *Tenant) sendValidWrite(ctx context.Context, write *Write) *wire.Response {
	return write.IfMatch.correctMessage(t.sendWrite(ctx, write.fillRequest))
}

// sendWrite sends the write that fillRequest describes to the pinned tenant, or to the one that has the name (N3).
func (t *Tenant) sendWrite(ctx context.Context, fillRequest func(*wire.Request)) *wire.Response {
	db, after := t.session.db, t.session.Timestamp()
	newRequest := func(tenant TenantInfo) *wire.Request {
		request := requestPool.Get().(*wire.Request)
		request.TenantId, request.After = uint64(tenant.ID), uint64(max(after, tenant.CreatedAt))
		fillRequest(request)
		if request.ReadTimestamp != 0 {
			// safeguard: X2-recreated-tenant
			request.TenantCreatedAt = uint64(tenant.CreatedAt)
		}
		return request
	}
	if t.absence != nil {
		return t.findEarlierResult(ctx, newRequest(TenantInfo{ID: t.pinnedID}), t.absence)
	}
	var checksFenceFirst bool
	info, response := t.sendToKnown(ctx, func(ctx context.Context, known TenantInfo) *wire.Response {
		request := newRequest(known)
		// An earlier call's result in a fenced tenant says nothing about the tenant that has the name now.
		checksFenceFirst = t.pinnedID == 0 && request.RequestId != nil
		if checksFenceFirst && known.HasRecentPredecessor {
			return nil // The catalog decides, because the safe point may have passed the predecessor's deletion.
		}
		request.ChecksFenceFirst = checksFenceFirst
		return db.sendWriteRequest(ctx, request)
	})
	if response != nil && (!isFenced(response) || t.pinnedID != 0) {
		return response
	}
	if checksFenceFirst {
		info = TenantInfo{} // If the tenant still has the name, it may hold that result.
	}
	ctx, cancel := db.router.WithDefaultTimeout(ctx)
	defer cancel()
	// info is zero or fenced. No attempt was applied to a fenced tenant, so the write may go to its successor.
	for {
		current, _, err := t.resolveName(ctx, 0, after)
		if t.isPinAbsent(err) {
			return t.findEarlierResult(ctx, newRequest(TenantInfo{ID: t.pinnedID}), err)
		}
		if err != nil {
			return wire.ErrorResponse(err)
		}
		if current.ID == info.ID {
			return wire.Refusef(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q with ID %d is being deleted", t.name, info.ID)
		}
		info = current
		request := newRequest(info)
		if err := info.CheckIdempotencyKeyByName(tenantIDParameter); err != nil && t.pinnedID == 0 && request.RequestId != nil {
			return wire.ErrorResponse(err)
		}
		if response := db.sendWriteRequest(ctx, request); !isFenced(response) || t.pinnedID != 0 {
			return response
		}
	}
}

// isPinAbsent reports whether err, from a current resolution of the name, says that the pinned tenant does not have it.
func (t *Tenant) isPinAbsent(err error) bool {
	return t.pinnedID != 0 && wire.CodeOf(err) == wire.Code_CODE_TENANT_NOT_FOUND
}

// findEarlierResult answers a write to a pinned tenant that does not have the name, as absence says. A deleted
// tenant's shard may hold the result of the idempotency key. The ID may as well be unused, or another name's,
// so the write is sent only to a key that shows a fence, where it can never be applied (N2).
func (t *Tenant) findEarlierResult(ctx context.Context, request *wire.Request, absence error) *wire.Response {
	if request.RequestId == nil {
		return wire.ErrorResponse(absence)
	}
	// The session has seen the catalog read, which is above the fences of every committed deletion.
	switch probe := t.probeKey(ctx, readView{tenant: t.pinnedID, after: t.session.Timestamp()}, request.Key); probe.Code {
	case wire.Code_CODE_TENANT_NOT_FOUND:
		return t.session.db.sendRequest(ctx, request)
	case wire.Code_CODE_OK, wire.Code_CODE_PERMISSION_DENIED, wire.Code_CODE_INVALID_ARGUMENT:
		return wire.ErrorResponse(absence)
	default:
		return probe
	}
}

func (t *Tenant) finishWrite(response *wire.Response) (hlc.Timestamp, error) {
	timestamp := getRevealedTimestamp(response)
	t.session.Observe(timestamp)
	if !t.session.HasSentWrite() { // A store for each write would make the cores of a shared session contend.
		t.session.hasSentWrite.Store(true)
	}
	if response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_CONDITION_FAILED {
		return 0, response.Err()
	}
	return timestamp, response.Err()
}

// getRevealedTimestamp returns the timestamp of the write, its failed condition, a fence, an earlier use of its idempotency key, or a stale attempt.
func getRevealedTimestamp(response *wire.Response) hlc.Timestamp {
	switch response.Code {
	case wire.Code_CODE_OK, wire.Code_CODE_CONDITION_FAILED, wire.Code_CODE_TENANT_NOT_FOUND, wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_STALE_ATTEMPT:
		return hlc.Timestamp(response.Timestamp)
	}
	return 0
}
