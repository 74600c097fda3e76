package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/client"
)

// Export writes tenant to output as JSON Lines in key order, or only its net changes if interval has a Since.
func (j Job) Export(ctx context.Context, tenant *client.Tenant, interval Interval, output io.Writer) (ScanSummary, error) {
	since, at := interval.Since, interval.At
	// Only held timestamps are read from followers, so that the result does not depend on which replica lags.
	var replicas client.ReadOption
	var hold *Hold
	var err error
	if since != 0 && since >= tenant.Info().CreatedAt && since <= cmp.Or(at, since) {
		if hold, err = j.StartHold(ctx, tenant, since, HoldTTL); err == nil {
			defer hold.Release()
		}
	}
	if err == nil {
		hold, err = j.StartHold(ctx, tenant, at, HoldTTL)
	}
	switch {
	case err == nil:
		defer hold.Release()
		replicas, interval.At = client.AllowFollower(), hold.Timestamp
	case errors.Is(err, client.ErrPermissionDenied), errors.Is(err, client.ErrTenantNotFound):
		j.Progress.Printf("warning: exporting without a snapshot, so garbage collection may end the export with below_watermark: %v", err)
	default:
		return ScanSummary{}, err
	}
	scanned, err := j.writeRecords(ctx, tenant, interval, output, replicas)
	if err != nil {
		return ScanSummary{}, fmt.Errorf("%w\nThe export is incomplete after %s", err, j.Progress.GetTotals())
	}
	return scanned, nil
}

// writeRecords writes one export. It has no end marker after a failure.
func (j Job) writeRecords(ctx context.Context, tenant *client.Tenant, interval Interval, output io.Writer, replicas client.ReadOption) (ScanSummary, error) {
	options := []client.ReadOption{selectTimestamp(interval.At), replicas, client.WithChecksums()}
	var encoder exportEncoder
	scanned, err := j.ReadPages(ctx, tenant, client.ScanQuery{UncheckedSince: interval.Since}, options, func(items []client.Item) error {
		return writeUntilDone(ctx, output, encoder.encodePage(items))
	})
	// After the end of ctx, an abandoned write may still use the encoder's buffer.
	if ctx.Err() != nil {
		return ScanSummary{}, cmp.Or(err, context.Cause(ctx))
	}
	err = cmp.Or(err, interval.checkSinceChecksum(Checksum(scanned.SinceChecksum)))
	return scanned, cmp.Or(err, writeUntilDone(ctx, output, encoder.encodeLast(err == nil)))
}

// writeUntilDone abandons a write to a blocked pipe when ctx ends.
func writeUntilDone(ctx context.Context, output io.Writer, data []byte) error {
	finished := make(chan error, 1)
	go func() {
		_, err := output.Write(data)
		finished <- err
	}()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
