package sim

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// groupedNamePrefix starts the name of each tenant whose key groups end at the first slash.
const groupedNamePrefix = "grouped"

func (c *Client) createTenant(ctx context.Context, name string) (kvclient.TenantInfo, error) {
	if strings.HasPrefix(name, groupedNamePrefix) {
		return c.session.CreateGroupedTenant(ctx, name, "/", 1)
	}
	return c.session.CreateTenant(ctx, name)
}

// AtomicItem is a write to Key or, with IsCheck, only its condition.
type AtomicItem struct {
	Write
	Key     string
	IsCheck bool
}

// WriteAtomic adds each write of items to the history, and returns a record of the whole call. idempotencyID may be 0.
func (c *Client) WriteAtomic(tenant kvclient.TenantInfo, idempotencyID uint64, items ...AtomicItem) *history.Record {
	records, requests, idempotencyKey := make([]*history.Record, len(items)), make([]kvclient.AtomicItem, len(items)), ""
	for index, item := range items {
		request := &requests[index]
		item.IdempotencyID = idempotencyID
		records[index], request.Write = c.prepareWrite(tenant, item.Key, item.Write)
		idempotencyKey, request.IdempotencyKey = request.IdempotencyKey, ""
		if item.IsCheck {
			request.IsCheck, request.IsDelete, request.Value = true, false, nil
		}
	}
	call := &history.Record{Kind: history.KindPut, Tenant: tenant.ID, BatchID: cmp.Or(idempotencyID, c.cluster.NewIdempotencyID())}
	var failure *kvclient.ConditionError
	c.execute(call, func(ctx context.Context) (err error) {
		call.Timestamp, err = c.session.PinTenant(tenant).WriteAtomic(c.cluster.nameFirstAttempt(ctx, idempotencyID), requests, idempotencyKey)
		failure, _ = errors.AsType[*kvclient.ConditionError](err)
		return err
	})
	call.Shard = c.lastShard
	c.cluster.counts["atomic batch "+call.Code.Name()]++
	for index, r := range records {
		hasFailed := failure != nil && failure.Index == index
		if hasFailed {
			c.addRecord(history.MakeVersionRead(call, r.Key, failure.Version))
		} else if items[index].IsCheck && call.IsServed() {
			c.addRecord(history.MakeVersionRead(call, r.Key, r.Expected))
		}
		if !items[index].IsCheck {
			r.BatchID, r.After, r.Invoked, r.Returned = call.BatchID, call.After, call.Invoked, call.Returned
			c.addRecord(r).CopyBatchResult(call, hasFailed)
		}
	}
	return call
}

var groupSuffixes = []string{"", "a", "c", "d"}

func (s *swarm) drawGroup() string { return "group-" + strconv.Itoa(s.random.IntN(3)) + "/" }

// contendForGroup overlaps atomic batches with each other, with single writes and with every kind of read.
func (w *worker) contendForGroup() {
	if w.groupedTenant.ID == 0 {
		opened := w.client.OpenTenant(groupedNamePrefix)
		w.groupedTenant = cmp.Or(opened, w.groupedTenant)
		return
	}
	tenant, group := w.groupedTenant, w.drawGroup()
	task.RunParallel(&w.driver, 4, 4, func(int) {
		client := w.client.clone()
		for range 2 {
			switch key, read := group+drawElement(w.random, groupSuffixes...), w.drawPagedRead(); w.random.IntN(9) {
			case 0:
				client.Get(tenant, key, drawElement(w.random, w.drawCurrentRead(), w.drawPastRead()))
			case 1:
				client.ReadHistory(tenant, key, read)
			case 2, 3:
				read.Since = drawElement(w.random, 0, 0, min(w.drawTimestamp(), w.Now().Timestamp()))
				client.Scan(tenant, "", "", read)
			case 4:
				client.Write(tenant, key, w.drawWrite())
			default:
				w.writeAtomically(client, w.drawItems(client, group))
			}
		}
	})
}

func (w *worker) drawItems(client *Client, group string) (items []AtomicItem) {
	for _, index := range w.random.Perm(len(groupSuffixes))[w.random.IntN(len(groupSuffixes)-1):] {
		item := AtomicItem{Key: group + groupSuffixes[index], Write: w.drawWrite()}
		if w.drawBool(0.3) {
			item.Condition, item.IsCheck = wire.Condition_CONDITION_ABSENT, w.drawBool(0.3)
			if version := client.Get(w.groupedTenant, item.Key, Read{}).Version; version != 0 && w.drawBool(0.9) {
				item.Condition, item.Expected = wire.Condition_CONDITION_MATCH, version
			}
		}
		items = append(items, item)
	}
	return items
}

func (w *worker) writeAtomically(client *Client, items []AtomicItem) {
	id := drawElement(w.random, 0, 0, w.NewIdempotencyID())
	first := client.WriteAtomic(w.groupedTenant, id, items...)
	w.observe(first)
	if id != 0 && w.Now() < first.Invoked.Add(repeatWindow) {
		client.ResetSession(first.After)
		client.Timeout = w.drawDuration(time.Millisecond, repeatTimeout)
		client.WriteAtomic(w.groupedTenant, id, items...)
	}
}
