package blackbox

import (
	"context"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"

	api "github.com/driftproof/driftproof/api/driftproof/v1"
)

var consistencyByName = map[string]api.Consistency{"lease": api.Consistency_CONSISTENCY_LEASE, "quorum": api.Consistency_CONSISTENCY_QUORUM}

func makeOptional(number uint64) *uint64 {
	if number == 0 {
		return nil
	}
	return &number
}

// callGRPC makes one read or write and stores the result in o.
func callGRPC(stub api.DriftproofClient, o *operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	o.Code = codeOK
	err := invokeMethod(ctx, stub, o)
	if err == nil {
		return
	}
	o.Code, o.Message = codeNoResponse, err.Error()
	for _, detail := range status.Convert(err).Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			o.Code = info.Reason
			if o.isAnswered() {
				o.Message, o.Timestamp = "", parseDecimal(info.Metadata["timestamp"])
			} else if o.Kind == kindAtomic {
				o.Timestamp, o.FailedVersion = parseDecimal(info.Metadata["timestamp"]), parseDecimal(info.Metadata["current_version"])
				o.FailedIndex = int(parseDecimal(info.Metadata["failed_index"]))
			}
		}
	}
}

func invokeMethod(ctx context.Context, stub api.DriftproofClient, o *operation) error {
	key, at, consistency := []byte(o.Key), makeOptional(o.At), consistencyByName[o.Consistency]
	switch o.Kind {
	case kindPut:
		response, err := stub.Put(ctx, &api.PutRequest{
			Tenant: o.Tenant, TenantId: o.TenantID, After: o.After, Key: key, Value: encodeValue(o.Value),
			IdempotencyKey: o.IdempotencyKey, IfMatch: makeOptional(o.IfMatch), IfAbsent: o.IfAbsent,
		})
		o.Timestamp = response.GetTimestamp()
		return err
	case kindDelete:
		response, err := stub.Delete(ctx, &api.DeleteRequest{
			Tenant: o.Tenant, TenantId: o.TenantID, After: o.After, Key: key,
			IdempotencyKey: o.IdempotencyKey, IfMatch: makeOptional(o.IfMatch), IfAbsent: o.IfAbsent,
		})
		o.Timestamp = response.GetTimestamp()
		return err
	case kindAtomic:
		response, err := stub.WriteAtomic(ctx, buildAtomicRequest(o))
		o.Timestamp = response.GetTimestamp()
		return err
	case kindGet:
		response, err := stub.Get(ctx, &api.GetRequest{
			Tenant: o.Tenant, TenantId: o.TenantID, After: o.After, Key: key, At: at, Consistency: consistency, AllowFollower: o.AllowFollower,
		})
		if err == nil {
			o.Timestamp, o.Items = response.Timestamp, []item{{Key: o.Key, Value: decodeValue(response.Value), Timestamp: response.VersionTimestamp}}
		}
		return err
	case kindScan:
		response, err := stub.Scan(ctx, &api.ScanRequest{
			Tenant: o.Tenant, TenantId: o.TenantID, After: o.After, Start: key, End: []byte(o.EndKey), At: at, Reverse: o.IsReverse, KeysOnly: o.IsKeysOnly,
			Limit: uint32(o.Limit), PageToken: o.PageToken, Consistency: consistency, AllowFollower: o.AllowFollower,
		})
		o.Timestamp, o.NextPageToken = response.GetTimestamp(), response.GetNextPageToken()
		for _, entry := range response.GetItems() {
			o.Items = append(o.Items, item{string(entry.Key), decodeValue(entry.Value), entry.Timestamp, entry.Deleted})
		}
		return err
	default:
		response, err := stub.History(ctx, &api.HistoryRequest{
			Tenant: o.Tenant, TenantId: o.TenantID, After: o.After, Key: key, At: at,
			Limit: uint32(o.Limit), PageToken: o.PageToken, Consistency: consistency, AllowFollower: o.AllowFollower,
		})
		o.Timestamp, o.NextPageToken = response.GetTimestamp(), response.GetNextPageToken()
		for _, entry := range response.GetItems() {
			o.Items = append(o.Items, item{"", decodeValue(entry.Value), entry.Timestamp, entry.Deleted})
		}
		return err
	}
}
