package sim

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// Client is one session with a router of its own, for one task at a time. It adds each operation to the
// history, and returns that record. A kvclient.TenantInfo with only a Name addresses whichever tenant has the name.
type Client struct {
	// Timeout bounds each operation.
	Timeout time.Duration
	// InterceptResponse, if not nil, sees each response, and loses it by returning false. It may block.
	InterceptResponse func(*wire.Request, *wire.Response) bool

	cluster *Cluster
	router  *router.Router
	db      *kvclient.DB
	session *kvclient.Session
	// lastTenant and lastShard are from the newest request for a key. lastShard is 0 unless that was a first attempt.
	lastTenant keyspace.TenantID
	lastShard  keyspace.ShardID
}

// NewClient returns a client with empty caches.
func (c *Cluster) NewClient() *Client {
	client := &Client{Timeout: wire.DefaultTimeout, cluster: c}
	client.router = router.New(router.Config{Caller: clientCaller{client}, Runtime: &c.driver, Seeds: c.addresses})
	client.db = kvclient.New(client.router, &c.driver)
	client.ResetSession(0)
	return client
}

// clone returns a client with a new session that starts from this one's routes and timeout.
func (c *Client) clone() *Client {
	cloned := c.cluster.NewClient()
	cloned.Timeout = c.Timeout
	cloned.router.Learn(c.router.Directory())
	return cloned
}

// ResetSession starts a session that has seen only after.
func (c *Client) ResetSession(after hlc.Timestamp) { c.session = c.db.NewSession(after) }

type clientCaller struct{ client *Client }

func (c clientCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	client := c.client
	if request.Operation <= wire.Operation_OPERATION_HISTORY || request.IsWrite() {
		client.lastTenant, client.lastShard = keyspace.TenantID(request.TenantId), 0
		// After a split or merge, a retry may be answered by another shard than the one that applied it.
		if request.IsFirstAttempt {
			client.lastShard = keyspace.ShardID(request.ShardId)
		}
	}
	response, err := endpoint{cluster: client.cluster, process: &client.cluster.driver}.Call(ctx, address, request)
	if err == nil && client.InterceptResponse != nil && !client.InterceptResponse(request, response) {
		return nil, errNoResponse
	}
	return response, err
}

// Do routes a raw request, and does not record it.
func (c *Client) Do(request *wire.Request) *wire.Response {
	ctx, cancel := c.cluster.driver.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	return c.router.Do(ctx, request)
}

// Now returns true time.
func (c *Cluster) Now() history.Time { return history.Time(startTime + c.now) }

// execute runs call and completes r. It does not add r to the history.
func (c *Client) execute(r *history.Record, call func(context.Context) error) {
	cluster := c.cluster
	ctx, cancel := cluster.driver.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	r.After, r.Invoked, c.lastTenant = c.session.Timestamp(), cluster.Now(), 0
	err := call(ctx)
	r.Code, r.Returned = wire.CodeOf(err), cluster.Now()
	if r.Kind.IsWrite() || r.Kind.IsRead() {
		r.Tenant = cmp.Or(r.Tenant, c.lastTenant)
	}
	cluster.counts["outcome "+r.Code.Name()]++
	if cluster.trace.output != nil {
		cluster.Logf("client %s; error: %v", r, err)
	}
}

func (c *Client) addRecord(r *history.Record) *history.Record {
	c.cluster.records = append(c.cluster.records, r)
	return r
}

func (c *Client) openTenant(tenant kvclient.TenantInfo) *kvclient.Tenant {
	if tenant.ID == 0 {
		return c.session.Tenant(tenant.Name, 0)
	}
	return c.session.PinTenant(tenant)
}

// Write describes a put of a value that no other put uses, or a delete.
type Write struct {
	IsDelete  bool
	Condition wire.Condition
	Expected  hlc.Timestamp
	// PaddingBytes lengthens the value.
	PaddingBytes int
	// IdempotencyID, if not 0, is from NewIdempotencyID. Writes that share it have one idempotency key, and one value for each PaddingBytes.
	IdempotencyID uint64
	// TTL and ExpiresAt are the expiry of a put. At most one is not 0.
	TTL       time.Duration
	ExpiresAt hlc.Timestamp
}

// NewIdempotencyID returns an unused Write.IdempotencyID.
func (c *Cluster) NewIdempotencyID() uint64 {
	c.valueCount++
	return c.valueCount
}

func (c *Client) prepareWrite(tenant kvclient.TenantInfo, key string, write Write) (*history.Record, kvclient.Write) {
	r := &history.Record{
		Kind: history.KindDelete, Tenant: tenant.ID, IsByName: tenant.ID == 0, Key: key,
		Condition: write.Condition, Expected: write.Expected, IdempotencyID: write.IdempotencyID,
	}
	request := kvclient.Write{
		Key: []byte(key), IsDelete: write.IsDelete, IfAbsent: write.Condition == wire.Condition_CONDITION_ABSENT,
		IfMatch: kvclient.OptionalTimestamp{Value: write.Expected, IsSet: write.Condition == wire.Condition_CONDITION_MATCH},
	}
	if write.IdempotencyID != 0 {
		request.IdempotencyKey = strconv.FormatUint(write.IdempotencyID, 10)
	}
	if !write.IsDelete {
		request.Value = makeValue(cmp.Or(write.IdempotencyID, c.cluster.NewIdempotencyID()), write.PaddingBytes)
		r.Kind, r.Digest, r.ValueBytes = history.KindPut, history.ComputeDigest(request.Value), int32(len(request.Value))
		r.TimeToLive, r.ExpiresAt = write.TTL, write.ExpiresAt
		request.Expiry = kvclient.Expiry{TTL: write.TTL, HasTTL: write.TTL != 0, At: kvclient.OptionalTimestamp{Value: write.ExpiresAt, IsSet: write.ExpiresAt != 0}}
	}
	return r, request
}

// Write puts or deletes key.
func (c *Client) Write(tenant kvclient.TenantInfo, key string, write Write) *history.Record {
	r, request := c.prepareWrite(tenant, key, write)
	c.execute(r, func(ctx context.Context) (err error) {
		r.Timestamp, err = c.openTenant(tenant).Write(c.cluster.nameFirstAttempt(ctx, write.IdempotencyID), request)
		return err
	})
	r.Shard = c.lastShard
	if r.Tenant == 0 { // The name did not resolve, so nothing was sent.
		return r
	}
	return c.addRecord(r)
}

// MustPut puts key, and fails the run unless that succeeds.
func (c *Client) MustPut(tenant kvclient.TenantInfo, key string) *history.Record {
	r := c.Write(tenant, key, Write{})
	if !r.IsServed() {
		c.cluster.Errorf("expected success: %s\n%s", r, c.cluster.describeReplicas())
		c.cluster.FailNow()
	}
	return r
}
