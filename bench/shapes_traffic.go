package main

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/driftproof/driftproof/client"
)

const (
	shapeKeyCount, hotKeyCount = 200_000, 20_000
	// One call in scanPeriod is a scan of shortScanItems keys.
	scanPeriod, shortScanItems = 101, 50
	burstPeriodSeconds         = 5
	// One call in insertPeriod of the shape drifting adds a key, as in parcel.
	insertPeriod = 56
)

// shape is one kind of traffic.
type shape struct {
	name                     string
	tenantCount, loadedCount int
	// selectKey returns the dataset index for the call with callIndex.
	selectKey func(t *traffic, callIndex int) int
	// One call in writePeriod is a put.
	writePeriod int
	// A queue deletes in each call that is not a put, and scans from its head. A bursty shape is idle in most seconds.
	isQueue, isBursty bool
	// readsFollowers lets any replica answer the gets, at a timestamp that is 100 to 200 ms old.
	readsFollowers bool
}

var shapes = []shape{
	{name: "increasing", tenantCount: 1, loadedCount: 1, writePeriod: 2, selectKey: func(_ *traffic, callIndex int) int { return callIndex }},
	{name: "queue", tenantCount: 1, writePeriod: 2, isQueue: true, selectKey: func(_ *traffic, callIndex int) int { return callIndex / 2 }},
	{name: "hot_range", tenantCount: 1, loadedCount: shapeKeyCount, writePeriod: 4, selectKey: func(t *traffic, callIndex int) int {
		return t.drawInteger(callIndex, hotKeyCount)
	}},
	{name: "moving", tenantCount: 1, loadedCount: shapeKeyCount, writePeriod: 4, selectKey: func(t *traffic, callIndex int) int {
		return t.drawInteger(-1-callIndex/t.rate/t.jumpSeconds, shapeKeyCount-hotKeyCount) + t.drawInteger(callIndex, hotKeyCount)
	}},
	{name: "drifting", tenantCount: 1, loadedCount: hotKeyCount, writePeriod: 4, selectKey: (*traffic).selectRecentKey},
	{name: "hot_key", tenantCount: 1, loadedCount: shortScanItems, writePeriod: 10, selectKey: func(*traffic, int) int { return 0 }},
	{name: "hot_key_followers", tenantCount: 1, loadedCount: shortScanItems, writePeriod: 10, readsFollowers: true, selectKey: func(*traffic, int) int { return 0 }},
	{name: "bulk_load", tenantCount: 1, writePeriod: 1, selectKey: func(t *traffic, callIndex int) int { return t.drawInteger(callIndex, keyStride) }},
	{name: "bursts", tenantCount: 16, loadedCount: shapeKeyCount, writePeriod: 4, isBursty: true, selectKey: func(t *traffic, callIndex int) int {
		tenantCount := len(t.data.tenants)
		return t.drawInteger(callIndex, shapeKeyCount/tenantCount)*tenantCount + t.drawInteger(-1-callIndex/t.rate, tenantCount)
	}},
	{name: "uniform", tenantCount: 64, loadedCount: shapeKeyCount, writePeriod: 4, selectKey: func(t *traffic, callIndex int) int {
		return t.drawInteger(callIndex, shapeKeyCount)
	}},
}

// traffic generates a shape at rate calls a second.
type traffic struct {
	shape
	data              *dataset
	seed              uint64
	rate, jumpSeconds int
	// writtenIndex is that of the last acknowledged put.
	writtenIndex atomic.Int64
	// timestamps holds the last put's timestamp in each of the latest tenths of a second.
	timestamps [3]atomic.Uint64
}

// getTimestamp returns the element of timestamps that is tenthCount before the call's own.
func (t *traffic) getTimestamp(callIndex, tenthCount int) *atomic.Uint64 {
	return &t.timestamps[(10*callIndex/t.rate+len(t.timestamps)-tenthCount)%len(t.timestamps)]
}

// drawInteger returns the same value below limit for the same seed and stream.
func (t *traffic) drawInteger(stream, limit int) int {
	return rand.New(rand.NewPCG(t.seed, uint64(stream))).IntN(limit)
}

// selectRecentKey appends a key, or draws one of the hotKeyCount newest, with a probability that falls with its age.
func (t *traffic) selectRecentKey(callIndex int) int {
	newestIndex := hotKeyCount + callIndex/insertPeriod
	if callIndex%insertPeriod == 0 {
		return newestIndex
	}
	age := t.drawInteger(callIndex, hotKeyCount)
	return newestIndex - age*age/hotKeyCount
}

func (t *traffic) isIdle(callIndex int) bool {
	return t.isBursty && callIndex/t.rate%burstPeriodSeconds != 0
}

func isScanCall(callIndex int) bool { return callIndex%scanPeriod == 0 }

// excludeScans numbers the other calls without gaps, so a queue deletes every item that it has put.
func excludeScans(callIndex int) int { return callIndex - callIndex/scanPeriod }

func (t *traffic) isPutCall(callIndex int) bool {
	return !t.isIdle(callIndex) && !isScanCall(callIndex) && excludeScans(callIndex)%t.writePeriod == 0
}

func (t *traffic) sendCall(ctx context.Context, callIndex int) (isWrite bool, err error) {
	if t.isIdle(callIndex) {
		return false, nil
	}
	switch keyIndex := t.selectKey(t, excludeScans(callIndex)); {
	case isScanCall(callIndex) && t.isQueue:
		return false, t.scanBefore(ctx, 0)
	case isScanCall(callIndex):
		return false, t.scanBefore(ctx, t.findStoredKey(keyIndex))
	case t.isPutCall(callIndex):
		timestamp, err := t.data.getTenant(keyIndex).Put(ctx, formatDatasetKey(keyIndex), makeDatasetValue(keyIndex, t.data.valueBytes))
		if err == nil {
			t.getTimestamp(callIndex, 0).Store(uint64(timestamp))
			t.writtenIndex.Store(int64(keyIndex))
		}
		return true, err
	case t.isQueue:
		return true, t.data.delete(ctx, max(keyIndex-t.rate, 0))
	case t.readsFollowers && t.getTimestamp(callIndex, 2).Load() != 0:
		return false, t.data.verifyWith(ctx, keyIndex, client.At(client.Timestamp(t.getTimestamp(callIndex, 2).Load())), client.AllowFollower())
	default:
		return false, t.data.verify(ctx, t.findStoredKey(keyIndex))
	}
}

func (t *traffic) findStoredKey(keyIndex int) int {
	if keyIndex < t.loadedCount {
		return keyIndex
	}
	return int(t.writtenIndex.Load())
}

// scanBefore reads one page that starts shortly before keyIndex.
func (t *traffic) scanBefore(ctx context.Context, keyIndex int) error {
	start := formatDatasetKey(max(keyIndex-2*shortScanItems, 0))
	page, err := t.data.getTenant(keyIndex).ScanPage(ctx, client.ScanQuery{Start: start, Limit: shortScanItems})
	for err == nil && len(page.Items) == 0 && page.NextPageToken != "" {
		page, err = t.data.getTenant(keyIndex).ScanPage(ctx, client.ScanQuery{Start: start, Limit: shortScanItems, PageToken: page.NextPageToken})
	}
	for _, item := range page.Items {
		err = errors.Join(err, t.checkItem(item))
	}
	return err
}

func (t *traffic) checkItem(item client.Item) error {
	index, err := strconv.Atoi(string(bytes.TrimPrefix(item.Key, []byte("item-"))))
	return errors.Join(err, checkDatasetItem(index, t.data.valueBytes, item.Key, item.Value))
}

// repeatExports scans whole tenants until ctx is done, and returns only a wrong answer.
func (t *traffic) repeatExports(ctx context.Context) error {
	for index := 0; sleep(ctx, retryInterval) == nil; index++ {
		for item, err := range t.data.getTenant(index).Scan(ctx, client.ScanQuery{}) {
			if err != nil {
				break
			}
			if err := t.checkItem(item); err != nil {
				return err
			}
		}
	}
	return nil
}
