package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/client"
)

// Export writes tenant to output as JSON Lines in key order, and returns the timestamp read at: at, or
// a fresh one if that is 0. If since is not 0 it writes only the net changes above since.
func (j Job) Export(ctx context.Context, tenant *client.Tenant, since, at client.Timestamp, output io.Writer) (client.Timestamp, error) {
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
		replicas, at = client.AllowFollower(), hold.Timestamp
	case errors.Is(err, client.ErrPermissionDenied), errors.Is(err, client.ErrTenantNotFound):
		j.Progress.Printf("warning: exporting without a snapshot, so garbage collection may end the export with below_watermark: %v", err)
	default:
		return 0, err
	}
	timestamp, err := j.writeRecords(ctx, tenant, since, output, selectTimestamp(at), replicas)
	if err != nil {
		return 0, fmt.Errorf("%w\nThe export is incomplete after %s", err, j.Progress.GetTotals())
	}
	return timestamp, nil
}

// writeRecords writes one export, and returns the timestamp read at.
func (j Job) writeRecords(ctx context.Context, tenant *client.Tenant, since client.Timestamp, output io.Writer, options ...client.ReadOption) (client.Timestamp, error) {
	var encoder exportEncoder
	scanned, err := j.ReadPages(ctx, tenant, client.ScanQuery{Since: since}, options, func(items []client.Item) error {
		return writeUntilDone(ctx, output, encoder.encodePage(items))
	})
	// After the end of ctx, an abandoned write may still use the encoder's buffer.
	if ctx.Err() != nil {
		return 0, cmp.Or(err, context.Cause(ctx))
	}
	return scanned.Timestamp, cmp.Or(err, writeUntilDone(ctx, output, encoder.encodeLast(err == nil)))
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
