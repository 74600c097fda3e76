package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// dataSteps are the data operations of one API on one tenant. Each key has versions 0 and 1.
type dataSteps struct {
	api                              api
	tenant                           string
	randomBytes                      []byte
	keyBytes, valueBytes, pageLength int
	// timestamps holds those of each key's versions.
	timestamps [][2]client.Timestamp
}

// measureData takes one key for each call through all data operations, in a new tenant.
func (b *interfacesBenchmark) measureData(ctx context.Context, tenant string, a api, callCount, callerCount, valueBytes int) error {
	id, err := a.createTenant(ctx, tenant)
	if err != nil {
		return err
	}
	snapshot, err := a.createSnapshot(ctx, tenant) // It keeps the first versions readable.
	if err != nil {
		return err
	}
	d := &dataSteps{
		api: a, tenant: tenant, randomBytes: b.randomBytes, keyBytes: b.keyBytes, valueBytes: valueBytes,
		pageLength: min(maxPageItems, max(maxPageBytes/(valueBytes+b.keyBytes), 1), callCount),
		timestamps: make([][2]client.Timestamp, callCount),
	}
	if err := b.target.printSteps(ctx, tenant, callCount, callerCount, d.listPutSteps()...); err != nil {
		return err
	}
	pageCount := callCount / d.pageLength
	if err := b.target.printSteps(ctx, tenant, pageCount, min(callerCount, pageCount, maxBatchCallers), d.listBatchSteps()...); err != nil {
		return err
	}
	if err := b.target.printSteps(ctx, tenant, callCount, callerCount, d.listReadAndDeleteSteps()...); err != nil {
		return err
	}
	remaining, err := a.scan(ctx, tenant, d.formatKey(0), 1)
	return errors.Join(checkAnswer(err, "the item count after the deletes", len(remaining), 0),
		a.deleteSnapshot(ctx, tenant, snapshot.ID), a.deleteTenant(ctx, tenant, id))
}

func (d *dataSteps) formatKey(index int) string { return fmt.Sprintf("%0*d", d.keyBytes, index) }

func (d *dataSteps) getValue(index, version int) []byte {
	return d.randomBytes[index*d.valueBytes+version:][:d.valueBytes]
}

func (d *dataSteps) listPage(page int) (items []apijson.Item) {
	for index := page * d.pageLength; len(items) < d.pageLength; index++ {
		items = append(items, apijson.Item{Key: []byte(d.formatKey(index)), Value: d.getValue(index, 1)})
	}
	return items
}

func (d *dataSteps) checkValue(err error, value []byte, index, version int) error {
	return checkAnswer(err, "the equality of the value read and the value written", bytes.Equal(value, d.getValue(index, version)), true)
}

func (d *dataSteps) checkPage(items []apijson.Item, err error, index, itemCount int) error {
	err = checkAnswer(err, "the item count", len(items), itemCount)
	for offset := 0; err == nil && offset < itemCount; offset++ {
		err = checkAnswer(nil, "the item's timestamp", items[offset].Timestamp, d.timestamps[index+offset][1])
		err = d.checkValue(err, items[offset].Value, index+offset, 1)
	}
	return err
}

func (d *dataSteps) listPutSteps() []step {
	return []step{
		{"put", func(ctx context.Context, index int) (err error) {
			d.timestamps[index][0], err = d.api.put(ctx, d.tenant, d.formatKey(index), d.getValue(index, 0), 0)
			return err
		}},
		{"conditional_put", func(ctx context.Context, index int) (err error) {
			d.timestamps[index][1], err = d.api.put(ctx, d.tenant, d.formatKey(index), d.getValue(index, 1), d.timestamps[index][0])
			return err
		}},
	}
}

func (d *dataSteps) listBatchSteps() []step {
	return []step{
		{"write_batch", func(ctx context.Context, page int) error {
			results, err := d.api.writeBatch(ctx, d.tenant, d.listPage(page))
			for offset, result := range results {
				latest := &d.timestamps[page*d.pageLength+offset][1]
				err, *latest = checkAnswer(err, "the order of the batch after the put", result.Timestamp > *latest, true), result.Timestamp
			}
			return checkAnswer(err, "the result count", len(results), d.pageLength)
		}},
		{"multi_get", func(ctx context.Context, page int) error {
			items, err := d.api.multiGet(ctx, d.tenant, convertAll(d.listPage(page), func(item apijson.Item) []byte { return item.Key }))
			return d.checkPage(items, err, page*d.pageLength, d.pageLength)
		}},
	}
}

func (d *dataSteps) listReadAndDeleteSteps() []step {
	return []step{
		{"get", func(ctx context.Context, index int) error {
			value, err := d.api.get(ctx, d.tenant, d.formatKey(index), 0)
			return d.checkValue(err, value, index, 1)
		}},
		{"get_at", func(ctx context.Context, index int) error {
			value, err := d.api.get(ctx, d.tenant, d.formatKey(index), d.timestamps[index][0])
			return d.checkValue(err, value, index, 0)
		}},
		{"scan", func(ctx context.Context, index int) error {
			items, err := d.api.scan(ctx, d.tenant, d.formatKey(index), d.pageLength)
			// A page may end early at the end of a shard.
			return d.checkPage(items, err, index, max(min(len(items), d.pageLength, len(d.timestamps)-index), 1))
		}},
		{"history", func(ctx context.Context, index int) error {
			items, err := d.api.readHistory(ctx, d.tenant, d.formatKey(index))
			return d.checkPage(items, err, index, 1)
		}},
		{"delete", func(ctx context.Context, index int) error {
			timestamp, err := d.api.delete(ctx, d.tenant, d.formatKey(index))
			return checkAnswer(err, "the order of the delete after the put", timestamp > d.timestamps[index][1], true)
		}},
	}
}
