package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// groupedNameSuffix ends the name of each tenant whose key groups end at the first slash.
	groupedNameSuffix = "-grouped"
	groupCount        = 16
	// eventsPerGroup is the number of event keys beside each group's record.
	eventsPerGroup = 3
	// competingBatchCount batches of each round require the same version of one record.
	competingBatchCount = 2
)

func (p *parcelWorkload) createGroupedTenant(ctx context.Context) (err error) {
	if p.config.AtomicInterval != 0 {
		p.grouped, err = p.createTenant(ctx, strconv.Itoa(p.ProcessIndex)+groupedNameSuffix)
	}
	return err
}

// runAtomicBatches updates one group each interval until running ends, and scans it meanwhile.
func (p *parcelWorkload) runAtomicBatches(ctx, running context.Context) {
	random := p.newRandom()
	for p.grouped != nil && sleep(running, p.config.AtomicInterval) {
		group := string(formatKey("GF", random.Uint64N(groupCount)))
		p.callInBackground(ctx, func(ctx context.Context) error {
			record, err := p.session.get(ctx, p.grouped, []byte(group+"/record"), 0)
			if err != nil {
				return err
			}
			var calls sync.WaitGroup
			for range competingBatchCount {
				batch := p.drawBatch(random, group, record.Version)
				calls.Go(func() {
					p.callInBackground(ctx, func(ctx context.Context) error { return p.session.writeAtomic(ctx, p.grouped, batch) })
				})
			}
			p.scanOnePage(ctx, &cursor{tenant: p.grouped, start: []byte(group + "/"), end: []byte(group + "0")})
			calls.Wait()
			return nil
		})
	}
}

// atomicBatch has one record for each item.
type atomicBatch struct {
	items   []client.AtomicItem
	records []history.Record
}

// drawBatch deletes one event, puts another, and replaces version of the record.
func (p *parcelWorkload) drawBatch(random *rand.Rand, group string, version client.Timestamp) atomicBatch {
	event, id := random.IntN(eventsPerGroup), random.Uint64()|1
	deletedKey, eventKey := fmt.Appendf(nil, "%s/event-%d", group, (event+1)%eventsPerGroup), fmt.Appendf(nil, "%s/event-%d", group, event)
	recordKey := []byte(group + "/record")
	eventValue, recordValue := newValue(random, minValueBytes, p.grouped.scope, eventKey), newValue(random, minValueBytes, p.grouped.scope, recordKey)
	option, condition := client.IfMatch(version), wire.Condition_CONDITION_MATCH
	if version == 0 {
		option, condition = client.IfAbsent(), wire.Condition_CONDITION_ABSENT
	}
	return atomicBatch{
		items: []client.AtomicItem{client.DeleteItem(deletedKey), client.PutItem(eventKey, eventValue), client.PutItem(recordKey, recordValue, option)},
		records: []history.Record{
			{BatchID: id, Kind: history.KindDelete, Key: string(deletedKey)},
			{BatchID: id, Kind: history.KindPut, Key: string(eventKey), Digest: p.session.computeDigest(eventValue), ValueBytes: minValueBytes},
			{BatchID: id, Kind: history.KindPut, Key: string(recordKey), Digest: p.session.computeDigest(recordValue), ValueBytes: minValueBytes,
				Condition: condition, Expected: version},
		},
	}
}

// writeAtomic returns no error for a failed condition. Only the checker can tell whether a concurrent batch won.
func (s *session) writeAtomic(ctx context.Context, t *tenant, batch atomicBatch) error {
	callIDs := make([]history.CallID, len(batch.records))
	for index := range batch.records {
		r := &batch.records[index]
		r.Tenant = t.id
		callIDs[index] = s.begin(r, []byte(r.Key))
	}
	receipt := &router.Receipt{}
	timestamp, callError := t.handle.WriteAtomic(router.WithReceipt(ctx, receipt), batch.items)
	call := history.Record{Code: wire.CodeOf(callError), Timestamp: timestamp, Shard: receipt.Shard()}
	failure, hasFailed := errors.AsType[*client.ConditionError](callError)
	var err error
	for index := range batch.records {
		r := &batch.records[index]
		r.CopyBatchResult(&call, hasFailed && failure.Index == index)
		err = s.finish(callIDs[index], r, []byte(r.Key), callError)
	}
	if hasFailed {
		return nil
	}
	return err
}
