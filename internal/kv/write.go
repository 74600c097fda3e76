package kv

import (
	"context"
	"crypto/sha256"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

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
}

func (w *Write) validate() error {
	switch {
	case w.IfMatch.IsSet && w.IfAbsent:
		return wire.InvalidArgumentf("a write cannot require both a matching version and an absent key")
	case w.IsDelete && len(w.Value) > 0:
		return wire.InvalidArgumentf("a delete has a value of %d bytes, expected none", len(w.Value))
	}
	return wire.ValidateKeyValue(w.Key, w.Value)
}

func (w *Write) newRequest(tenant TenantInfo, after hlc.Timestamp) *wire.Request {
	request := requestPool.Get().(*wire.Request)
	request.Operation, request.TenantId = wire.Operation_OPERATION_PUT, uint64(tenant.ID)
	request.Key, request.Value, request.After = w.Key, w.Value, uint64(max(after, tenant.CreatedAt))
	if w.IsDelete {
		request.Operation = wire.Operation_OPERATION_DELETE
	}
	if w.IfAbsent {
		request.Condition = wire.Condition_CONDITION_ABSENT
	} else if w.IfMatch.IsSet {
		request.Condition, request.ExpectedTimestamp = wire.Condition_CONDITION_MATCH, uint64(w.IfMatch.Encode())
	}
	if w.IdempotencyKey != "" {
		digest := sha256.Sum256([]byte(w.IdempotencyKey))
		request.RequestId = digest[:len(keyspace.RequestID{})]
	}
	return request
}

// Write applies write and returns its timestamp. With CODE_CONDITION_FAILED it returns the timestamp
// at which the condition was evaluated. Every error but CODE_OUTCOME_UNKNOWN means "not applied".
func (t *Tenant) Write(ctx context.Context, write Write) (hlc.Timestamp, error) {
	if err := write.validate(); err != nil {
		return 0, err
	}
	db, after := t.session.db, t.session.Timestamp()
	info := t.awaitKnown(ctx)
	if info.ID != 0 {
		// An earlier call's result in a fenced tenant says nothing about the tenant that has the name now.
		request, checksFenceFirst := write.newRequest(info, after), t.pinnedID == 0 && write.IdempotencyKey != ""
		request.ChecksFenceFirst = checksFenceFirst
		response := db.sendRequest(ctx, request)
		if !isFenced(response) || t.pinnedID != 0 {
			t.revalidateName(response)
			return t.finishWrite(write.IfMatch.correctMessage(response))
		}
		if checksFenceFirst {
			info = TenantInfo{} // If the tenant still has the name, it may hold that result.
		}
	}
	ctx, cancel := db.router.WithDefaultTimeout(ctx)
	defer cancel()
	// info is zero or fenced. No attempt was applied to a fenced tenant, so the write may go to its successor.
	for {
		current, _, err := t.resolveName(ctx, 0, after)
		if err != nil {
			return 0, err
		}
		if current.ID == info.ID {
			return 0, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q with ID %d is being deleted", t.name, info.ID)
		}
		info = current
		if response := db.sendRequest(ctx, write.newRequest(info, after)); !isFenced(response) || t.pinnedID != 0 {
			return t.finishWrite(write.IfMatch.correctMessage(response))
		}
	}
}

func (t *Tenant) finishWrite(response *wire.Response) (hlc.Timestamp, error) {
	if response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_CONDITION_FAILED {
		return 0, response.Err()
	}
	timestamp := hlc.Timestamp(response.Timestamp)
	t.session.Observe(timestamp)
	return timestamp, response.Err()
}
