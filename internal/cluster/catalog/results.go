package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A repeat of a request gets the first result for the retention plus resultMargin, which is far longer than a client retries.
const (
	resultMargin = 10 * time.Minute
	// maxResultRetention limits the retention that counts to the longest timeout of the APIs.
	maxResultRetention = time.Hour
)

// Origin describes the client request behind a change or a read.
type Origin struct {
	// Request is the same in every attempt.
	Request keyspace.RequestID
	// After is the session timestamp. The change commits above it.
	After hlc.Timestamp
	// FirstAttempt, unless it is 0, precedes every attempt of the request (N5). It is at most After.
	FirstAttempt hlc.Timestamp
	// IsTenantToken limits the request to the tenant ID that it names.
	IsTenantToken bool
	// IsReadAllToken limits the snapshots that the request may release.
	IsReadAllToken bool
}

func (t *transaction) putResult(key string, result *wire.ResultRecord) {
	result.RunningNs = t.root.RunningNs
	t.put(key, result)
}

// ExpireResults deletes the results whose lifetime has passed both by the clock and by the running time.
// It ignores the safe point, which a snapshot can stop for years.
func (c *Catalog) ExpireResults(ctx context.Context) error {
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return err
	}
	lifetime := min(time.Duration(t.getSettings().RetentionNs), maxResultRetention) + resultMargin
	if t.err != nil {
		return t.err
	}
	oldestTimestamp, oldestRunningNs := t.getSlowestClock().Add(-lifetime), t.root.RunningNs-int64(lifetime)
	for start := resultPrefix; start != ""; {
		page, err := c.scanPage(ctx, resultPrefix, start, 0, 0)
		if err != nil {
			return err
		}
		results, err := decodeItems[wire.ResultRecord](page.Items)
		if err != nil {
			return err
		}
		var expired []*wire.Item
		for index, item := range page.Items {
			if hlc.Timestamp(item.Timestamp) < oldestTimestamp && results[index].RunningNs < oldestRunningNs {
				expired = append(expired, item)
			}
		}
		if err := c.deleteResults(ctx, expired); err != nil {
			return err
		}
		start = string(page.ResumeKey)
	}
	return nil
}

// deleteResults spares the record of a last change that was written again after the scan. No other result is ever replaced.
func (c *Catalog) deleteResults(ctx context.Context, expired []*wire.Item) error {
	for chunk := range slices.Chunk(expired, maxBatchUpdates) {
		var changeKeys []string
		for _, item := range chunk {
			if key := string(item.Key); strings.HasPrefix(key, lastChangePrefix) {
				changeKeys = append(changeKeys, key)
			}
		}
		_, err := c.submit(ctx, 0, func(t *transaction) error {
			for _, item := range chunk {
				if key := string(item.Key); !strings.HasPrefix(key, lastChangePrefix) || t.getItem(key).GetTimestamp() == item.Timestamp {
					t.delete(key)
				}
			}
			return nil
		}, changeKeys...)
		if err != nil {
			return err
		}
	}
	return nil
}
