package chaos

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/transactions"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	probeTenantCount, probeKeyCount = 4, 16
	probeConcurrency                = 16
	probeInterval                   = 50 * time.Millisecond
	// maxReadAhead is how far ahead of real time a probe reads. It is within the skew bound of a clock at real time.
	maxReadAhead = 700 * time.Millisecond
	// tenantRetention is that of the first tenant.
	tenantRetention = 5 * retention
)

// probe is a second, small workload whose calls carry no session timestamp.
//
// The parcel workload is one session, so each of its writes names a timestamp above all that it has
// seen. That would hide a leader which starts too low. Here only the shard keeps writes in order, and
// reads ahead of the clock leave promises that appear in no log.
type probe struct {
	operator *localcluster.Operator
	// router sends the writes. It has seen no read, so its first_attempt cannot lift a write above one.
	router *router.Router
	// network is the router's Caller.
	network *unreliableCaller
	api     *apiClient
	// db sends the transactions through router.
	db *kvclient.DB
	// client sends the multi-gets.
	client  *client.Client
	writer  *history.Writer
	origin  time.Time
	tenants []client.TenantInfo
	quotas  quotaTenants
	// recentTimestamp is that of the last successful put.
	recentTimestamp atomic.Uint64
	// watchedCount counts the events that the watches have recorded.
	watchedCount atomic.Int64
	// committedCount counts the transactions that have succeeded.
	committedCount atomic.Int64
	counters       transactions.Counters
	// deletionErr is set by the end of run if a range deletion has left a key.
	deletionErr error
}

func formatProbeTenant(index int) string { return fmt.Sprint("probe-", index) }

func formatProbeKey(index int) []byte { return fmt.Appendf(nil, "key-%02d", index) }

// openProbe creates the tenants and the history file at path. The caller closes p.writer and p.api.
func openProbe(ctx context.Context, c *cluster, path string) (p *probe, err error) {
	p = &probe{operator: c.operator, client: c.client, origin: time.Now(), network: &unreliableCaller{Caller: c.operator.Pool}}
	p.router = router.New(router.Config{Caller: p.network, Runtime: task.System{}, Seeds: c.Endpoints()})
	p.db = kvclient.New(p.router, task.System{})
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := range probeTenantCount {
		tenant, err := c.client.CreateTenant(ctx, formatProbeTenant(index))
		if err != nil {
			return nil, fmt.Errorf("create a probe tenant: %w", err)
		}
		p.tenants = append(p.tenants, tenant.Info())
	}
	if p.api, err = openAPIClient(ctx, c); err != nil {
		return nil, err
	}
	p.recentTimestamp.Store(uint64(p.api.tenant.CreatedAt))
	if err := p.splitTenants(ctx); err != nil {
		return nil, err
	}
	change := &history.Record{Kind: history.KindSetRetention, Tenant: p.tenants[0].ID, Detail: &history.Detail{TTL: tenantRetention}}
	if err := c.client.SetTenantRetention(ctx, change.Tenant, client.RetentionChange{Retention: change.TTL}); err != nil {
		return nil, fmt.Errorf("set a probe tenant's retention: %w", err)
	}
	c.retainedSpan = keyspace.TenantSpan(change.Tenant)
	host, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("read the host name: %w", err)
	}
	p.writer, err = history.Create(path, history.Header{
		RunID: "probe", ProcessCount: 1, Host: host, Workload: "probe", Seed: c.config.Seed,
		Retention: retention, ClockOffset: maxHealthyOffset, Origin: p.readTime(),
	})
	if err != nil {
		return nil, err
	}
	change.Invoked, change.Returned = p.readTime(), p.readTime()
	p.writer.Finish(0, change)
	return p, p.createQuotaTenants(ctx)
}

// getRecentTimestamp returns a timestamp that the cluster has issued, for a first attempt.
func (p *probe) getRecentTimestamp() hlc.Timestamp { return hlc.Timestamp(p.recentTimestamp.Load()) }

// checkActivity requires that watches and transactions have succeeded so far.
func (p *probe) checkActivity(r *recorder) error {
	watchedCount, committedCount := p.watchedCount.Load(), p.committedCount.Load()
	r.logf("probe", "%d events watched, and %d transactions committed", watchedCount, committedCount)
	if watchedCount == 0 || committedCount == 0 {
		return fmt.Errorf("during the faults, watches delivered %d events and %d transactions committed, expected some of both", watchedCount, committedCount)
	}
	return nil
}

func (p *probe) readTime() history.Time {
	return history.Time(p.origin.UnixNano()).Add(time.Since(p.origin))
}

// run returns after ctx is done, and the delayed requests have been answered.
func (p *probe) run(ctx context.Context, seed uint64) {
	var workers sync.WaitGroup
	for index := range uint64(probeConcurrency) {
		random := rand.New(rand.NewPCG(seed, index))
		workers.Go(func() {
			for sleep(ctx, drawDuration(random, 0, 2*probeInterval)) {
				p.execute(ctx, random)
			}
		})
	}
	for _, tenant := range p.tenants {
		workers.Go(func() { p.followCursor(ctx, tenant) })
	}
	workers.Go(func() { p.deletionErr = p.deleteRanges(ctx, rand.New(rand.NewPCG(seed, probeConcurrency))) })
	for index := range uint64(len(p.tenants)) {
		workers.Go(func() { p.expireKeys(ctx, rand.New(rand.NewPCG(seed, probeConcurrency+1+index)), p.tenants[index]) })
	}
	for index := range uint64(transactionConcurrency) {
		workers.Go(func() { p.runTransactions(ctx, rand.New(rand.NewPCG(seed, 2*probeConcurrency+index))) })
	}
	for index := range uint64(additionConcurrency) {
		workers.Go(func() { p.runAdditions(ctx, rand.New(rand.NewPCG(seed, 3*probeConcurrency+index))) })
	}
	workers.Go(func() { p.exceedQuotas(ctx, rand.New(rand.NewPCG(seed, 4*probeConcurrency))) })
	p.startWatches(ctx, seed, workers.Go)
	workers.Wait()
	p.network.delayed.Wait()
}

// followCursor scans the changes of tenant until ctx is done. No fault of a run changes the history, so it records each refusal that says so.
func (p *probe) followCursor(ctx context.Context, tenant client.TenantInfo) {
	for query := (client.ScanQuery{WithCursor: true, Limit: probeKeyCount / 4}); sleep(ctx, 2*probeInterval); {
		r := &history.Record{Kind: history.KindScan, Tenant: tenant.ID, Invoked: p.readTime(), Detail: &history.Detail{}}
		pageCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		page, err := p.client.OpenTenant(tenant).ScanPage(pageCtx, query)
		cancel()
		switch r.Code, r.Returned = wire.CodeOf(err), p.readTime(); r.Code {
		case wire.Code_CODE_OK:
			query.Cursor, query.PageToken = cmp.Or(page.Cursor, query.Cursor), page.NextPageToken
		case wire.Code_CODE_HISTORY_CHANGED:
			p.writer.Finish(0, r)
			return
		case wire.Code_CODE_BELOW_WATERMARK:
			query.Cursor, query.PageToken = "", ""
		default:
		}
	}
}

func (p *probe) execute(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	tenant := p.tenants[random.IntN(len(p.tenants))]
	key := keyspace.MakeKey(tenant.ID, formatProbeKey(random.IntN(probeKeyCount)))
	switch draw := random.IntN(11); {
	case draw == 10:
		p.contendForKeys(ctx, random, tenant)
	case draw < 4:
		p.put(ctx, key, binary.BigEndian.AppendUint64(nil, random.Uint64()))
	case draw < 7:
		_ = p.get(ctx, key, &history.Record{}, 0) // The history has the error.
	case draw < 8:
		at := hlc.FromTime(time.Now().Add(drawDuration(random, 0, maxReadAhead)))
		_ = p.get(ctx, key, &history.Record{At: at}, 0)
	default:
		maxAge := 2 * retention
		if tenant.ID == p.tenants[0].ID {
			maxAge = tenantRetention + 2*retention
		}
		at := max(hlc.FromTime(time.Now().Add(-drawDuration(random, 0, maxAge))), tenant.CreatedAt)
		_ = p.get(ctx, key, &history.Record{At: at}, p.drawReplica(random, key))
	}
}

// contendForKeys reads all keys of tenant together, while it writes two of them one after the other.
func (p *probe) contendForKeys(ctx context.Context, random *rand.Rand, tenant client.TenantInfo) {
	keys := make([][]byte, probeKeyCount)
	for index := range keys {
		keys[index] = formatProbeKey(index)
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		r := &history.Record{Kind: history.KindMultiGet, Tenant: tenant.ID, Invoked: p.readTime(), Detail: &history.Detail{}}
		results, err := p.client.OpenTenant(tenant).MultiGet(ctx, keys)
		r.Code, r.Returned = wire.CodeOf(err), p.readTime()
		for index, result := range results {
			r.Timestamp, r.Items = result.Timestamp, append(r.Items, history.Item{Key: string(keys[index]), Timestamp: result.Version, Digest: history.ComputeDigest(result.Value)})
		}
		p.writer.Finish(0, r)
	})
	for range 2 {
		p.put(ctx, keyspace.MakeKey(tenant.ID, keys[random.IntN(len(keys))]), binary.BigEndian.AppendUint64(nil, random.Uint64()))
	}
	reader.Wait()
}

// drawReplica returns a node with a replica of key's shard, or 0 if no route is cached.
func (p *probe) drawReplica(random *rand.Rand, key keyspace.Key) keyspace.NodeID {
	if shard := p.findShard(key); shard != nil {
		return shard.Replicas[random.IntN(len(shard.Replicas))].Node()
	}
	return 0
}

func (p *probe) findShard(key keyspace.Key) *wire.Descriptor {
	for _, route := range p.operator.Directory().Routes {
		if route.Shard.Span().Contains(key.Tenant(), key.UserKey()) {
			return route.Shard
		}
	}
	return nil
}

func (p *probe) put(ctx context.Context, key keyspace.Key, value []byte) {
	p.putWithExpiry(ctx, key, value, nil)
}

func (p *probe) putWithExpiry(ctx context.Context, key keyspace.Key, value []byte, expiry *wire.Expiry) *wire.Response {
	request := localcluster.MakeRequest(wire.Operation_OPERATION_PUT, key)
	request.Value, request.Expiry = value, expiry
	r := &history.Record{
		Kind:       history.KindPut,
		Digest:     history.ComputeDigest(value),
		ValueBytes: int32(len(value)),
		TimeToLive: expiry.GetTTL(),
		ExpiresAt:  hlc.Timestamp(expiry.GetTimestamp()),
	}
	return p.write(ctx, request, r)
}

// write sends request, and completes and records r.
func (p *probe) write(ctx context.Context, request *wire.Request, r *history.Record) *wire.Response {
	r.Tenant, r.Key, r.Invoked = keyspace.TenantID(request.TenantId), string(request.Key), p.readTime()
	id, receipt := p.writer.Begin(r), &router.Receipt{}
	response := p.router.Do(router.WithReceipt(ctx, receipt), request)
	r.Code, r.Shard, r.Returned = response.Code, receipt.Shard(), p.readTime()
	if r.IsServed() {
		r.Timestamp = hlc.Timestamp(response.Timestamp)
		p.recentTimestamp.Store(response.Timestamp)
	}
	p.writer.Finish(id, r)
	return response
}

// get completes and records r, which may have At and IsFinal. It reads from the leader if replica is 0.
func (p *probe) get(ctx context.Context, key keyspace.Key, r *history.Record, replica keyspace.NodeID) error {
	request := localcluster.MakeRequest(wire.Operation_OPERATION_GET, key)
	request.At = uint64(r.At)
	r.Kind, r.Tenant, r.Key, r.Invoked = history.KindGet, key.Tenant(), string(request.Key), p.readTime()
	var response *wire.Response
	if replica == 0 {
		response = p.operator.Do(ctx, request)
	} else {
		request.ShardId, request.AllowFollower = p.findShard(key).GetShardId(), true
		response = p.operator.DoOnNode(ctx, replica, request)
	}
	r.Code, r.Returned = response.Code, p.readTime()
	if r.IsServed() {
		r.Timestamp = hlc.Timestamp(response.Timestamp)
	}
	if r.Code == wire.Code_CODE_OK {
		r.Version, r.Digest = hlc.Timestamp(response.VersionTimestamp), history.ComputeDigest(response.Value)
	}
	p.writer.Finish(0, r)
	if r.IsServed() {
		return nil
	}
	return response.Err()
}

// readBack reads every key for the durability check.
func (p *probe) readBack(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, tenant := range p.tenants {
		for index := 0; index < probeKeyCount && err == nil; index++ {
			err = p.get(ctx, keyspace.MakeKey(tenant.ID, formatProbeKey(index)), &history.Record{IsFinal: true}, 0)
		}
	}
	return cmp.Or(p.deletionErr, err, p.awaitExpiries(ctx), p.scanTenants(ctx))
}
