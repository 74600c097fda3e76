package main

import (
	"cmp"
	"context"
	"sync"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// clientAPI calls the Go client. It reaches only the tenants that it has created.
type clientAPI struct {
	connection *client.Client
	tenants    sync.Map
}

func (a *clientAPI) getTenant(name string) *client.Tenant {
	tenant, _ := a.tenants.Load(name)
	return tenant.(*client.Tenant)
}

func (a *clientAPI) createTenant(ctx context.Context, name string) (client.TenantID, error) {
	tenant, err := a.connection.CreateTenant(ctx, name)
	if err != nil {
		return 0, err
	}
	a.tenants.Store(name, tenant)
	return tenant.Info().ID, nil
}

func (a *clientAPI) deleteTenant(ctx context.Context, name string, id client.TenantID) error {
	_, err := a.connection.DeleteTenant(ctx, name, id)
	return err
}

func (a *clientAPI) countTenants(ctx context.Context) (int, error) {
	tenants, err := a.connection.ListTenants(ctx)
	return len(tenants), err
}

func (a *clientAPI) put(ctx context.Context, tenant, key string, value []byte, ifMatch client.Timestamp) (client.Timestamp, error) {
	var condition client.WriteOption
	if ifMatch != 0 {
		condition = client.IfMatch(ifMatch)
	}
	return a.getTenant(tenant).Put(ctx, []byte(key), value, condition)
}

func (a *clientAPI) delete(ctx context.Context, tenant, key string) (client.Timestamp, error) {
	return a.getTenant(tenant).Delete(ctx, []byte(key))
}

func (a *clientAPI) get(ctx context.Context, tenant, key string, at client.Timestamp) ([]byte, error) {
	var option client.ReadOption
	if at != 0 {
		option = client.At(at)
	}
	result, err := a.getTenant(tenant).Get(ctx, []byte(key), option)
	return result.Value, err
}

func (a *clientAPI) writeBatch(ctx context.Context, tenant string, items []apijson.Item) ([]apijson.Item, error) {
	results, err := a.getTenant(tenant).WriteBatch(ctx, convertAll(items, func(item apijson.Item) client.Write { return client.Write{Key: item.Key, Value: item.Value} }))
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return convertAll(results, func(result client.WriteResult) apijson.Item { return apijson.Item{Timestamp: result.Timestamp} }), err
}

func (a *clientAPI) multiGet(ctx context.Context, tenant string, keys [][]byte) ([]apijson.Item, error) {
	results, err := a.getTenant(tenant).MultiGet(ctx, keys)
	return convertAll(results, func(result client.Result) apijson.Item {
		return apijson.Item{Value: result.Value, Timestamp: result.Version}
	}), err
}

func convertPage(page client.Page, err error) ([]apijson.Item, error) {
	return convertAll(page.Items, func(item client.Item) apijson.Item { return apijson.Item(item) }), err
}

func (a *clientAPI) scan(ctx context.Context, tenant, start string, limit int) ([]apijson.Item, error) {
	return convertPage(a.getTenant(tenant).ScanPage(ctx, client.ScanQuery{Start: []byte(start), Limit: limit}))
}

func (a *clientAPI) readHistory(ctx context.Context, tenant, key string) ([]apijson.Item, error) {
	return convertPage(a.getTenant(tenant).History(ctx, client.HistoryQuery{Key: []byte(key), Limit: 1}))
}

func (a *clientAPI) createSnapshot(ctx context.Context, tenant string) (apijson.Snapshot, error) {
	snapshot, err := a.getTenant(tenant).CreateSnapshot(ctx, snapshotTTL)
	return apijson.Snapshot{ID: snapshot.ID, Timestamp: snapshot.Timestamp}, err
}

func (a *clientAPI) deleteSnapshot(ctx context.Context, tenant string, id uint64) error {
	return a.getTenant(tenant).DeleteSnapshot(ctx, id)
}

func (a *clientAPI) getWatermark(ctx context.Context, tenant string) (apijson.Watermark, error) {
	watermark, err := a.getTenant(tenant).Watermark(ctx)
	return apijson.Watermark(watermark), err
}

func (a *clientAPI) listReplicas(ctx context.Context, tenant, key string) ([]string, error) {
	location, err := a.getTenant(tenant).Locate(ctx, []byte(key))
	return location.Replicas, err
}

func (a *clientAPI) countNodes(ctx context.Context) (int, error) {
	status, err := a.connection.Status(ctx)
	return len(status.Nodes), err
}
