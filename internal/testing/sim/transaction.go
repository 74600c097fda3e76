package sim

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/transactions"
	"github.com/driftproof/driftproof/internal/wire"
)

// Transact adds transaction to the history, and returns the record of the whole call. idempotencyID may be 0.
func (c *Client) Transact(tenant kvclient.TenantInfo, transaction kvclient.Transaction, idempotencyID uint64) *history.Record {
	if idempotencyID != 0 {
		transaction.IdempotencyKey = strconv.FormatUint(idempotencyID, 10)
	}
	recording := transactions.NewRecording(&transaction, cmp.Or(idempotencyID, c.cluster.NewIdempotencyID()))
	call := recording.Call
	call.Tenant, call.IsByName = tenant.ID, tenant.ID == 0
	var result kvclient.TransactionResult
	var err error
	c.execute(call, func(ctx context.Context) error {
		result, err = c.openTenant(tenant).Transact(c.cluster.nameFirstAttempt(ctx, idempotencyID), &transaction)
		call.Timestamp = result.Timestamp
		return err
	})
	c.cluster.counts["transaction "+call.Code.Name()]++
	if call.Tenant = cmp.Or(call.Tenant, c.lastTenant); call.Tenant == 0 { // The name did not resolve, so nothing was sent.
		return call
	}
	for _, r := range recording.Finish(result, err) {
		c.addRecord(r)
	}
	return call
}

// tenantReader implements transactions.Reader.
type tenantReader struct {
	client *Client
	tenant kvclient.TenantInfo
}

func (r tenantReader) Get(key string, at hlc.Timestamp) *history.Record {
	return r.client.Get(r.tenant, key, Read{At: at})
}

func (r tenantReader) Scan(keys history.Range, at hlc.Timestamp) *history.Record {
	pages := r.client.Scan(r.tenant, keys.Start, keys.End, Read{At: at})
	return pages[len(pages)-1]
}

// runTransaction draws one transaction over the keys of drawKey, and sends it once or repeatedly.
func (w *worker) runTransaction(client *Client, tenant kvclient.TenantInfo, drawKey func() string) {
	generator := transactions.Generator{Random: w.random, Reader: tenantReader{client, tenant}, DrawKey: drawKey, Counters: &w.counters}
	var readAt hlc.Timestamp
	if w.drawBool(0.1) {
		readAt = w.drawTimestamp()
	}
	transaction, release := generator.DrawTransaction(readAt)
	if transaction == nil {
		return
	}
	if tenant.ID == 0 || w.drawBool(0.75) {
		call := client.Transact(tenant, *transaction, 0)
		w.observe(call)
		release(call.Code)
		return
	}
	id, deadline, maxDelay := w.NewIdempotencyID(), w.Now().Add(repeatWindow), drawElement(w.random, time.Millisecond, repeatWindow)
	outcome := wire.Code_CODE_OK
	task.RunParallel(&w.driver, 3, 3, func(index int) {
		repeater := client.clone()
		repeater.Timeout = w.drawDuration(time.Millisecond, repeatTimeout)
		if index > 0 {
			w.sleepUpTo(maxDelay)
		}
		if w.Now() < deadline && repeater.Transact(tenant, *transaction, id).Code == wire.Code_CODE_OUTCOME_UNKNOWN {
			outcome = wire.Code_CODE_OUTCOME_UNKNOWN
		}
	})
	release(outcome)
}

func (w *worker) transact() { w.runTransaction(w.client, w.drawHandle(), w.drawKey) }

// contendWithTransactions overlaps transactions with each other, with single writes and with reads. In the grouped tenant,
// the checker also knows which of their keys share a shard.
func (w *worker) contendWithTransactions() {
	tenant, drawKey := w.drawTenant(), w.drawKey
	if w.groupedTenant.ID != 0 && w.drawBool(0.4) {
		tenant, drawKey = w.groupedTenant, func() string { return w.drawGroup() + drawElement(w.random, groupSuffixes...) }
	}
	task.RunParallel(&w.driver, 4, 4, func(int) {
		client := w.client.clone()
		for range 3 {
			switch client.ResetSession(0); w.random.IntN(10) {
			case 0:
				client.Get(tenant, drawKey(), drawElement(w.random, w.drawCurrentRead(), w.drawPastRead()))
			case 1:
				client.MultiGet(tenant, w.drawCurrentRead(), drawKey(), drawKey())
			case 2:
				client.Scan(tenant, "", "", w.drawPagedRead())
			case 3, 4:
				client.Write(tenant, drawKey(), w.drawWrite())
			default:
				w.runTransaction(client, tenant, drawKey)
			}
			w.Sleep(time.Microsecond) // The checker orders no calls that touch in time.
		}
	})
}

// RunTransactionSeed is RunSeed with tenants that start in several shards, and with mostly transactions.
// Most seeds aim their faults at the phases of those. trace may be nil.
func RunTransactionSeed(seed uint64, trace io.Writer) Result {
	return runSwarm(drawConfig(rand.New(rand.NewPCG(seed, 7))), seed, trace, func(s *swarm) {
		client := s.NewClient()
		s.groupedTenant = client.MustCreateTenant(groupedNamePrefix)
		client.MustSplit(s.groupedTenant.ID, s.drawGroup())
		for _, tenant := range s.tenants {
			client.MustSplit(tenant.ID, "key-11")
			client.MustSplit(tenant.ID, s.drawKey())
		}
		s.requiredOperations = slices.Repeat([]action[*worker]{{run: (*worker).transact}, {run: (*worker).contendWithTransactions}}, 60)
		if s.drawBool(0.3) {
			s.runMixedFaults(shortRunDuration, allFaults)
			return
		}
		interruptions := task.NewGroup(&s.driver)
		defer interruptions.Wait()
		interruptions.Go(func() {
			repeatActions(s, s, []action[*swarm]{{run: (*swarm).interruptPhase}}, func() { s.Sleep(s.drawDuration(time.Millisecond, 300*time.Millisecond)) })
		})
		s.runMixedFaults(2*shortRunDuration, nil)
	})
}
