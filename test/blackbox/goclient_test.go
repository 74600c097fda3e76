package blackbox

import (
	"context"
	"time"

	goclient "github.com/driftproof/driftproof/client"
)

func storeError(o *operation, err error) {
	if o.Code = goclient.ErrorCode(err); !o.isAnswered() {
		o.Message, o.Timestamp = err.Error(), 0
	}
}

func convertItems(page goclient.Page) (items []item) {
	for _, entry := range page.Items {
		items = append(items, item{string(entry.Key), decodeValue(entry.Value), uint64(entry.Timestamp), entry.IsDeleted})
	}
	return items
}

// openTenant returns a handle on the tenant that an HTTP request with o's parameters would reach.
func (c *client) openTenant(ctx context.Context, o *operation) (*goclient.Tenant, error) {
	if o.TenantID != 0 {
		createdAt := goclient.Timestamp(c.creationTimestamps[o.TenantID])
		return c.goClient.OpenTenant(goclient.TenantInfo{ID: goclient.TenantID(o.TenantID), Name: o.Tenant, CreatedAt: createdAt}), nil
	}
	if at := o.getRequestedTimestamp(); at != 0 {
		return c.goClient.TenantAt(ctx, o.Tenant, goclient.Timestamp(at))
	}
	return c.goClient.Tenant(ctx, o.Tenant)
}

func listWriteOptions(o *operation) []goclient.WriteOption {
	return append(listConditions(o), goclient.IdempotencyKey(o.IdempotencyKey))
}

func listConditions(o *operation) (options []goclient.WriteOption) {
	if o.IfMatch != 0 {
		options = append(options, goclient.IfMatch(goclient.Timestamp(o.IfMatch)))
	}
	if o.IfAbsent {
		options = append(options, goclient.IfAbsent())
	}
	return options
}

func listReadOptions(o *operation) (options []goclient.ReadOption) {
	if o.At != 0 {
		options = append(options, goclient.At(goclient.Timestamp(o.At)))
	}
	switch o.Consistency {
	case "quorum":
		options = append(options, goclient.Quorum())
	case "lease":
		options = append(options, goclient.Lease())
	}
	if o.AllowFollower {
		options = append(options, goclient.AllowFollower())
	}
	return options
}

func storeGetResult(o *operation, result goclient.Result) {
	if o.Code, o.Timestamp = "key_not_found", uint64(result.Timestamp); result.Found {
		o.Code, o.Items = codeOK, []item{{Key: o.Key, Value: decodeValue(result.Value), Timestamp: uint64(result.Version)}}
	}
}

// callGoClient makes one read or write and stores the result in o. It does not pass o.After: the Go client has seen
// that timestamp, and must send it by itself.
func (c *client) callGoClient(o *operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	tenant, err := c.openTenant(ctx, o)
	if err != nil {
		storeError(o, err)
		return
	}
	var page goclient.Page
	switch key := []byte(o.Key); o.Kind {
	case kindPut:
		page.Timestamp, err = tenant.Put(ctx, key, encodeValue(o.Value), listWriteOptions(o)...)
	case kindDelete:
		page.Timestamp, err = tenant.Delete(ctx, key, listWriteOptions(o)...)
	case kindAtomic:
		callWriteAtomic(ctx, tenant, o)
		return
	case kindGet:
		result, err := tenant.Get(ctx, key, listReadOptions(o)...)
		storeGetResult(o, result)
		storeError(o, err)
		return
	case kindScan:
		query := goclient.ScanQuery{Start: key, End: []byte(o.EndKey), Limit: o.Limit, PageToken: o.PageToken, IsReverse: o.IsReverse, IsKeysOnly: o.IsKeysOnly}
		page, err = tenant.ScanPage(ctx, query, listReadOptions(o)...)
	case kindHistory:
		page, err = tenant.History(ctx, goclient.HistoryQuery{Key: key, Limit: o.Limit, PageToken: o.PageToken}, listReadOptions(o)...)
	}
	o.Timestamp, o.Items, o.NextPageToken = uint64(page.Timestamp), convertItems(page), page.NextPageToken
	storeError(o, err)
}

// sendBatch sends gets as one multi-get, or writes as one batch, and records each as an operation. The tenant and the
// read options are those of the first.
func (c *client) sendBatch(batch []*operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	start := c.recorder.readClock()
	tenant, err := c.openTenant(ctx, batch[0])
	switch {
	case err != nil:
	case batch[0].isWrite():
		err = callWriteBatch(ctx, tenant, batch)
	default:
		err = callMultiGet(ctx, tenant, batch)
	}
	end := c.recorder.readClock()
	for _, o := range batch {
		if err != nil {
			storeError(o, err)
		}
		o.Protocol, o.Start, o.End = protocolGo, start, end
		c.recordResult(o)
	}
}

func callWriteBatch(ctx context.Context, tenant *goclient.Tenant, batch []*operation) error {
	var writes []goclient.Write
	for _, o := range batch {
		writes = append(writes, goclient.Write{Key: []byte(o.Key), Value: encodeValue(o.Value), IsDelete: o.Kind == kindDelete, Options: listWriteOptions(o)})
	}
	results, err := tenant.WriteBatch(ctx, writes)
	lastTimestamps := map[string]uint64{}
	for index, result := range results {
		o := batch[index]
		o.Timestamp, o.PrecededAt = uint64(result.Timestamp), lastTimestamps[o.Key]
		storeError(o, result.Err)
		lastTimestamps[o.Key] = max(o.PrecededAt, o.Timestamp)
	}
	return err
}

func callMultiGet(ctx context.Context, tenant *goclient.Tenant, batch []*operation) error {
	var keys [][]byte
	for _, o := range batch {
		keys = append(keys, []byte(o.Key))
	}
	results, err := tenant.MultiGet(ctx, keys, listReadOptions(batch[0])...)
	for index, result := range results {
		storeGetResult(batch[index], result)
		batch[index].FirstKeyAt = uint64(results[0].Timestamp)
	}
	return err
}
