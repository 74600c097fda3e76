package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/client"
)

const (
	// versionedKeyCount keys lie around the one that has many versions.
	versionedKeyCount = 100
	// holdDelay is how long after the retention period every node has certainly received a snapshot as a hold.
	holdDelay            = 10 * time.Second
	clusterSnapshotCount = 20
)

// measureSnapshot reads around a key whose versions a snapshot retains, and again after their cleanup.
func (b *patternsBenchmark) measureSnapshot(ctx context.Context, data *dataset) error {
	const versionedIndex = versionedKeyCount / 2
	tenant, key := data.tenants[0], formatDatasetKey(versionedIndex)
	if err := callWithRetries(ctx, versionedKeyCount, data.put); err != nil {
		return err
	}
	first, err := tenant.Get(ctx, key)
	if err != nil {
		return err
	}
	snapshot, err := tenant.CreateSnapshot(ctx, snapshotTTL)
	if err != nil {
		return err
	}
	overwrite := step{"put", func(ctx context.Context, _ int) error { return data.put(ctx, versionedIndex) }}
	if err := b.target.printSteps(ctx, "snapshot_held", b.versionCount, writerCount, overwrite); err != nil {
		return err
	}
	// newHistoryStep expects versionCount versions, in descending order.
	newHistoryStep := func(versionCount int) step {
		return step{"history", func(ctx context.Context, _ int) error {
			itemCount, previous := 0, ^client.Timestamp(0)
			for query := (client.HistoryQuery{Key: key}); itemCount == 0 || query.PageToken != ""; {
				page, err := tenant.History(ctx, query)
				if err := checkAnswer(err, "the emptiness of a history page", len(page.Items) == 0, false); err != nil {
					return err
				}
				for _, item := range page.Items {
					if err := checkAnswer(checkDatasetItem(versionedIndex, patternValueBytes, item.Key, item.Value), "the descending order", item.Timestamp < previous, true); err != nil {
						return err
					}
					previous = item.Timestamp
				}
				itemCount, query.PageToken = itemCount+len(page.Items), page.NextPageToken
			}
			return checkAnswer(nil, "the version count", itemCount, versionCount)
		}}
	}
	if err := b.target.printSteps(ctx, "snapshot_held", 1, 1, newHistoryStep(b.versionCount+1)); err != nil {
		return err
	}
	getAt := step{"get_at", func(ctx context.Context, _ int) error {
		result, err := tenant.Get(ctx, key, client.At(snapshot.Timestamp))
		return checkAnswer(err, "the version at the snapshot", result.Version, first.Version)
	}}
	currentSteps := []step{
		{"get", func(ctx context.Context, _ int) error { return data.verify(ctx, versionedIndex) }}, newScanStep("scan", tenant, versionedKeyCount, client.ReadOption{}), overwrite,
		{"idempotent_put", func(ctx context.Context, _ int) error {
			_, err := tenant.Put(ctx, key, first.Value, client.IdempotencyKey(b.connection.SessionTimestamp().String()))
			return err
		}},
	}
	if err := b.target.printSteps(ctx, "snapshot_held", serialCallCount, 1, append(currentSteps, getAt, newScanStep("scan_at", tenant, versionedKeyCount, client.At(snapshot.Timestamp)))...); err != nil {
		return err
	}
	if err := tenant.DeleteSnapshot(ctx, snapshot.ID); err != nil {
		return err
	}
	sweepTime, err := b.waitForSweep(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("snapshot_garbage_gone_seconds=%.1f\n", sweepTime.Seconds())
	return b.target.printSteps(ctx, "snapshot_released", serialCallCount, 1, append([]step{newHistoryStep(1)}, currentSteps...)...)
}

// measureHolds gives many tenants a snapshot each, and times calls once all of them hold back cleanup.
func (b *patternsBenchmark) measureHolds(ctx context.Context, _ *dataset) error {
	data, err := createDataset(ctx, b.connection, "held", b.holdCount, patternValueBytes)
	if err != nil {
		return err
	}
	snapshots := make([]client.Snapshot, b.holdCount)
	err = b.target.printSteps(ctx, "holds", b.holdCount, readerCount, step{"put", data.put}, step{"create", func(ctx context.Context, index int) (err error) {
		snapshots[index], err = data.tenants[index].CreateSnapshot(ctx, snapshotTTL)
		return err
	}})
	if err := errors.Join(err, sleep(ctx, b.retention+holdDelay)); err != nil {
		return err
	}
	err = b.target.printSteps(ctx, "holds", b.holdCount, readerCount, step{"follower_get_at", func(ctx context.Context, index int) error {
		key := formatDatasetKey(index)
		result, err := data.tenants[index].Get(ctx, key, client.At(snapshots[index].Timestamp), client.AllowFollower())
		return errors.Join(err, checkDatasetItem(index, patternValueBytes, key, result.Value))
	}}, step{"overwrite", data.put})
	if err != nil {
		return err
	}
	err = b.target.printSteps(ctx, "holds", clusterSnapshotCount, 1, step{"cluster_snapshot", func(ctx context.Context, _ int) error {
		snapshot, err := b.connection.CreateSnapshot(ctx, snapshotTTL)
		if err != nil {
			return err
		}
		return b.connection.DeleteSnapshot(ctx, snapshot.ID)
	}})
	if err != nil {
		return err
	}
	return b.target.printSteps(ctx, "holds", b.holdCount, readerCount,
		step{"release", func(ctx context.Context, index int) error {
			return data.tenants[index].DeleteSnapshot(ctx, snapshots[index].ID)
		}})
}
