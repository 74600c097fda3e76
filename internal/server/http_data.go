package server

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// bindTenant returns an operation on the tenant that the path and the tenant_id parameter address.
func (in *input) bindTenant(run func(context.Context, *kvclient.Tenant) (response, error)) operation {
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		return run(ctx, session.Tenant(in.variables.tenant, id))
	}
}

func (in *input) getKey() []byte { return []byte(in.variables.key) }

func decodePut(in *input) operation {
	return decodeWrite(in, kvclient.Write{Value: in.body, Expiry: in.getExpiry()})
}

func decodeDelete(in *input) operation { return decodeWrite(in, kvclient.Write{IsDelete: true}) }

func decodeWrite(in *input, write kvclient.Write) operation {
	write.Key, write.IdempotencyKey = in.getKey(), in.getIdempotencyKey()
	write.IfMatch, write.IfAbsent = in.getIfMatch(), in.getIfAbsent()
	if write.IfMatch.IsSet && write.IfAbsent {
		in.failf("headers %s and %s contradict each other", ifMatchHeader, ifNoneMatchHeader)
	}
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		timestamp, err := writeKey(ctx, tenant, write)
		return response{timestamp: timestamp, document: apijson.Write{Timestamp: timestamp}}, err
	})
}

func decodeWriteBatch(in *input) operation {
	if _, present := in.getHeader(idempotencyHeader); present {
		in.failf("header %s does not apply to a batch; set idempotency_key in each write", idempotencyHeader)
	}
	type element struct {
		Key            []byte                       `json:"key"`
		Value          []byte                       `json:"value"`
		IsDelete       bool                         `json:"delete"`
		IfMatch        optionalField[hlc.Timestamp] `json:"if_match"`
		IfAbsent       optionalField[bool]          `json:"if_absent"`
		IdempotencyKey optionalField[string]        `json:"idempotency_key"`
		TTL            optionalField[string]        `json:"ttl"`
		ExpiresAt      optionalField[hlc.Timestamp] `json:"expires_at"`
	}
	var body struct {
		Writes batchArray[element] `json:"writes"`
	}
	in.decodeBody(&body)
	in.requireBatch("writes", len(body.Writes))
	var writes []kvclient.Write
	for index, decoded := range body.Writes {
		// A write without a key gets an error as its own result.
		if decoded.Value == nil && !decoded.IsDelete && len(decoded.Key) > 0 {
			in.failf(`request body: writes[%d] has no value; give "value", which may be "", or "delete": true`, index)
		}
		if decoded.Value != nil && len(decoded.Value) == 0 && decoded.IsDelete { // A longer value is that write's own error.
			in.failf(`request body: writes[%d] has both "value" and "delete": true`, index)
		}
		if decoded.IdempotencyKey.IsSet && decoded.IdempotencyKey.Value == "" {
			in.failf("request body: field writes[%d].idempotency_key is empty; give it a value or omit it", index)
		}
		writes = append(writes, kvclient.Write{
			Key: decoded.Key, Value: decoded.Value, IsDelete: decoded.IsDelete,
			IfMatch: kvclient.OptionalTimestamp(decoded.IfMatch), IfAbsent: decoded.IfAbsent.Value, IdempotencyKey: decoded.IdempotencyKey.Value,
			Expiry: in.decodeExpiry("writes", index, decoded.TTL, decoded.ExpiresAt),
		})
	}
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		batch, err := writeBatch(ctx, tenant, writes)
		return response{timestamp: batch.Timestamp, document: batch}, err
	})
}

func decodeGet(in *input) operation {
	options := in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		result, err := getValue(ctx, tenant, in.getKey(), options)
		return response{timestamp: result.Timestamp, version: result.Version, expiresAt: result.ExpiresAt, value: result.Value}, err
	})
}

func decodeMultiGet(in *input) operation {
	var body struct {
		Keys batchArray[[]byte] `json:"keys"`
	}
	in.decodeBody(&body)
	in.requireBatch("keys", len(body.Keys))
	keys, options := body.Keys, in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		results, err := tenant.MultiGet(ctx, keys, options)
		if err != nil {
			return response{}, err
		}
		document := apijson.NewMultiGet(keys, results)
		return response{timestamp: document.Timestamp, document: document}, nil
	})
}

var errBareSince = wire.InvalidArgumentf("since is no longer accepted, because it omits the changes that a rollback has made; " +
	"pass the cursor of a scan with with_cursor, or unchecked_since if the changes continue no earlier scan")

func decodeScan(in *input) operation {
	since := in.parseTimestamp("unchecked_since", in.query.Get("unchecked_since"))
	if in.query.Has("since") {
		in.fail(errBareSince)
	}
	query := kvclient.ScanQuery{
		Prefix: []byte(in.query.Get("prefix")), Start: []byte(in.query.Get("start")), End: []byte(in.query.Get("end")),
		Limit: in.getLimit(), PageToken: in.query.Get("page_token"),
		WithCursor: in.getBool("with_cursor"), Cursor: in.query.Get("cursor"), UncheckedSince: since.Encode(),
		IsReverse: in.getBool("reverse"), IsKeysOnly: in.getBool("keys_only"),
	}
	options := in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		page, err := tenant.ScanPage(ctx, query, options)
		return response{
			timestamp: page.Timestamp, document: apijson.NewPage(page, apijson.SelectScanFormat(query.IsKeysOnly)),
		}, since.CorrectError(err)
	})
}

func decodeHistory(in *input) operation {
	query := kvclient.HistoryQuery{Key: in.getKey(), Limit: in.getLimit(), PageToken: in.query.Get("page_token")}
	options := in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		page, err := tenant.History(ctx, query, options)
		return response{timestamp: page.Timestamp, document: apijson.NewHistoryPage(page)}, err
	})
}
