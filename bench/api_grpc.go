package main

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// grpcAPI makes unary calls on one connection.
type grpcAPI struct{ service pb.DriftproofClient }

func encodeOptionalTimestamp(timestamp client.Timestamp) *uint64 {
	if timestamp == 0 {
		return nil
	}
	return new(uint64(timestamp))
}

func (a grpcAPI) createTenant(ctx context.Context, name string) (client.TenantID, error) {
	response, err := a.service.CreateTenant(ctx, &pb.CreateTenantRequest{Name: name})
	return client.TenantID(response.GetId()), err
}

func (a grpcAPI) deleteTenant(ctx context.Context, name string, id client.TenantID) error {
	_, err := a.service.DeleteTenant(ctx, &pb.DeleteTenantRequest{Name: name, Id: uint64(id)})
	return err
}

func (a grpcAPI) countTenants(ctx context.Context) (int, error) {
	response, err := a.service.ListTenants(ctx, &pb.ListTenantsRequest{})
	return len(response.GetTenants()), err
}

func (a grpcAPI) put(ctx context.Context, tenant, key string, value []byte, ifMatch client.Timestamp) (client.Timestamp, error) {
	response, err := a.service.Put(ctx, &pb.PutRequest{Tenant: tenant, Key: []byte(key), Value: value, IfMatch: encodeOptionalTimestamp(ifMatch)})
	return client.Timestamp(response.GetTimestamp()), err
}

func (a grpcAPI) delete(ctx context.Context, tenant, key string) (client.Timestamp, error) {
	response, err := a.service.Delete(ctx, &pb.DeleteRequest{Tenant: tenant, Key: []byte(key)})
	return client.Timestamp(response.GetTimestamp()), err
}

func (a grpcAPI) get(ctx context.Context, tenant, key string, at client.Timestamp) ([]byte, error) {
	response, err := a.service.Get(ctx, &pb.GetRequest{Tenant: tenant, Key: []byte(key), At: encodeOptionalTimestamp(at)})
	return response.GetValue(), err
}

func convertItem[T interface {
	GetValue() []byte
	GetTimestamp() uint64
}](item T) apijson.Item {
	return apijson.Item{Value: item.GetValue(), Timestamp: client.Timestamp(item.GetTimestamp())}
}

func (a grpcAPI) writeBatch(ctx context.Context, tenant string, items []apijson.Item) ([]apijson.Item, error) {
	writes := convertAll(items, func(item apijson.Item) *pb.Write { return &pb.Write{Key: item.Key, Value: item.Value} })
	response, err := a.service.WriteBatch(ctx, &pb.WriteBatchRequest{Tenant: tenant, Writes: writes})
	return convertAll(response.GetResults(), func(result *pb.WriteResult) apijson.Item {
		return apijson.Item{Timestamp: client.Timestamp(result.Timestamp)}
	}), err
}

func (a grpcAPI) multiGet(ctx context.Context, tenant string, keys [][]byte) ([]apijson.Item, error) {
	response, err := a.service.MultiGet(ctx, &pb.MultiGetRequest{Tenant: tenant, Keys: keys})
	return convertAll(response.GetResults(), convertItem), err
}

func (a grpcAPI) scan(ctx context.Context, tenant, start string, limit int) ([]apijson.Item, error) {
	response, err := a.service.Scan(ctx, &pb.ScanRequest{Tenant: tenant, Start: []byte(start), Limit: uint32(limit)})
	return convertAll(response.GetItems(), convertItem), err
}

func (a grpcAPI) readHistory(ctx context.Context, tenant, key string) ([]apijson.Item, error) {
	response, err := a.service.History(ctx, &pb.HistoryRequest{Tenant: tenant, Key: []byte(key), Limit: 1})
	return convertAll(response.GetItems(), convertItem), err
}

func (a grpcAPI) createSnapshot(ctx context.Context, tenant string) (apijson.Snapshot, error) {
	response, err := a.service.CreateSnapshot(ctx, &pb.CreateSnapshotRequest{Tenant: tenant, Ttl: snapshotTTL.String()})
	return apijson.Snapshot{ID: response.GetId(), Timestamp: client.Timestamp(response.GetTimestamp())}, err
}

func (a grpcAPI) deleteSnapshot(ctx context.Context, tenant string, id uint64) error {
	_, err := a.service.DeleteSnapshot(ctx, &pb.DeleteSnapshotRequest{Tenant: tenant, Id: id})
	return err
}

func (a grpcAPI) getWatermark(ctx context.Context, tenant string) (apijson.Watermark, error) {
	response, err := a.service.GetWatermark(ctx, &pb.GetWatermarkRequest{Tenant: tenant})
	return apijson.Watermark{Watermark: client.Timestamp(response.GetWatermark()), SafePoint: client.Timestamp(response.GetSafePoint())}, err
}

func (a grpcAPI) listReplicas(ctx context.Context, tenant, key string) ([]string, error) {
	response, err := a.service.Locate(ctx, &pb.LocateRequest{Tenant: tenant, Key: []byte(key)})
	return response.GetReplicas(), err
}

func (a grpcAPI) countNodes(ctx context.Context) (int, error) {
	response, err := a.service.GetStatus(ctx, &pb.GetStatusRequest{})
	return len(response.GetNodes()), err
}
