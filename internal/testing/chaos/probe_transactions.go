package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/transactions"
	"github.com/driftproof/driftproof/internal/wire"
)

const transactionConcurrency = 8

// probeReader implements transactions.Reader.
type probeReader struct {
	*probe
	ctx    context.Context
	tenant client.TenantInfo
}

func (r probeReader) Get(key string, at hlc.Timestamp) *history.Record {
	record := &history.Record{At: at}
	_ = r.get(r.ctx, keyspace.MakeKey(r.tenant.ID, []byte(key)), record, 0) // The record has the error.
	return record
}

func (r probeReader) Scan(keys history.Range, at hlc.Timestamp) *history.Record {
	return r.scanKeys(r.ctx, r.client.OpenTenant(r.tenant), []byte(keys.Start), []byte(keys.End), &history.Record{At: at})
}

// splitTenants puts each tenant in two shards, so that transactions span shards without the split fault.
func (p *probe) splitTenants(ctx context.Context) error {
	for _, tenant := range append(slices.Clone(p.tenants), p.api.tenant) {
		if err := p.operator.Split(ctx, keyspace.MakeKey(tenant.ID, formatProbeKey(probeKeyCount/2))); err != nil {
			return fmt.Errorf("split a probe tenant: %w", err)
		}
	}
	return nil
}

// runTransactions sends transactions over the keys of the puts, watches and range deletions until ctx is done.
func (p *probe) runTransactions(ctx context.Context, random *rand.Rand) {
	generator := transactions.Generator{Random: random, Counters: &p.counters, DrawKey: func() string { return string(formatProbeKey(random.IntN(probeKeyCount))) }}
	for sleep(ctx, drawDuration(random, 0, probeInterval)) {
		reading, cancel := context.WithTimeout(ctx, operationTimeout)
		tenant := p.tenants[random.IntN(len(p.tenants))]
		generator.Reader = probeReader{p, reading, tenant}
		transaction, release := generator.DrawTransaction(0)
		if cancel(); transaction == nil {
			continue
		}
		id, calling, isRepeated := random.Uint64()|1, ctx, random.IntN(4) == 0
		if isRepeated {
			// A delayed request can arrive after the retention, which only its first attempt reveals.
			transaction.IdempotencyKey, calling = strconv.FormatUint(id, 10), router.WithCallerFirstAttempt(ctx, p.getRecentTimestamp())
		}
		outcome := wire.CodeOf(p.transact(calling, operationTimeout, tenant, transaction, id))
		if isRepeated && wire.CodeOf(p.transact(calling, operationTimeout, tenant, transaction, id)) == wire.Code_CODE_OUTCOME_UNKNOWN {
			outcome = wire.Code_CODE_OUTCOME_UNKNOWN
		}
		release(outcome)
	}
}

func (p *probe) transact(ctx context.Context, timeout time.Duration, tenant client.TenantInfo, transaction *kvclient.Transaction, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := p.recordTransaction(tenant, transaction, id, func() (kvclient.TransactionResult, error) {
		return p.db.NewSession(0).PinTenant(kvclient.TenantInfo(tenant)).Transact(ctx, transaction)
	})
	if err == nil {
		p.committedCount.Add(1)
	}
	return err
}

// recordTransaction records one call of send.
func (p *probe) recordTransaction(tenant client.TenantInfo, transaction *kvclient.Transaction, id uint64,
	send func() (kvclient.TransactionResult, error),
) error {
	recording := transactions.NewRecording(transaction, id)
	recording.Call.Tenant, recording.Call.Invoked = tenant.ID, p.readTime()
	callIDs := make([]history.CallID, 1+len(transaction.Items)) // Those of the checks stay 0.
	for index, r := range recording.ListPending() {
		callIDs[index] = p.writer.Begin(r)
	}
	result, err := send()
	recording.Call.Returned = p.readTime()
	for index, r := range recording.Finish(result, err) {
		p.writer.Finish(callIDs[index], r)
	}
	return err
}

// scanTenants reads the counters and the other keys that readBack does not name. It would wait for any write lock that remains.
func (p *probe) scanTenants(ctx context.Context) error {
	for _, tenant := range slices.Concat(p.tenants, []client.TenantInfo{p.api.tenant, p.quotas.busy, p.quotas.filled, p.quotas.throttled}) {
		scan := p.scanKeys(ctx, p.client.OpenTenant(tenant), nil, nil, &history.Record{IsFinal: true})
		if !scan.IsServed() {
			return fmt.Errorf("the final scan has failed: %s", scan)
		}
	}
	return nil
}
