package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	backupFlushInterval, backupKeep = 500 * time.Millisecond, 10 * time.Minute
	// backupMaxLag is below the retention, so the backup delays no cleanup, and a longer outage leaves a gap.
	backupMaxLag = retention - time.Second
	// A restore selects a timestamp from the last maxRestoreAge of the window.
	restoreInterval, maxRestoreAge = time.Second, 10 * time.Second
	// restoreTimeout covers the faults that overlap one restore and one rollback.
	restoreTimeout = 5 * time.Minute
)

// writeObjectStoreFile returns the nodes' flags, which permit a backup below directory.
func writeObjectStoreFile(directory string) ([]string, error) {
	path := filepath.Join(directory, "object-store.json")
	return []string{"--object-store-file", path}, os.WriteFile(path, fmt.Appendf(nil, `{"directory": %q}`, directory), 0o600)
}

// restorer restores the probe's tenants from a continuous backup of the whole run. The history gets each copy's content.
type restorer struct {
	*probe
	url    string
	random *rand.Rand
	// copyCount names the copies. The other two count the successes.
	copyCount, restoreCount, rollbackCount int
}

func startBackup(ctx context.Context, c *cluster, p *probe) (*restorer, error) {
	r := &restorer{probe: p, url: "file://" + filepath.Join(c.directory, "backup"), random: rand.New(rand.NewPCG(c.config.Seed, 1<<32))}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if _, err := p.client.StartBackup(ctx, client.BackupConfig{URL: r.url, FlushInterval: backupFlushInterval, Keep: backupKeep, MaxLag: backupMaxLag}); err != nil {
		return nil, fmt.Errorf("start the backup: %w", err)
	}
	return r, nil
}

// run starts restores until scheduled is done. A fault may prevent one, but must not make it wrong or stuck.
func (r *restorer) run(ctx, scheduled context.Context) error {
	for sleep(scheduled, drawDuration(r.random, 0, 2*restoreInterval)) {
		if err := r.restoreAndRollBack(ctx); err != nil && !errors.Is(err, errPrevented) {
			return err
		}
	}
	return nil
}

var errPrevented = errors.New("a request of the restore's check has failed")

// markPrevented wraps the errors that a fault may cause.
func markPrevented(err error) error {
	if wire.IsTransient(err) || errors.Is(err, client.ErrBelowWatermark) {
		return fmt.Errorf("%w: %w", errPrevented, err)
	}
	return err
}

// restoreAndRollBack restores a tenant as a copy, changes that, and rolls it back.
func (r *restorer) restoreAndRollBack(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	source := r.tenants[r.random.IntN(len(r.tenants))]
	window, err := r.waitForWindow(ctx, source.CreatedAt)
	if err != nil {
		return err
	}
	at := max(window.RestorableUntil.Add(-drawDuration(r.random, 0, maxRestoreAge)), window.RestorableFrom, source.CreatedAt)
	r.copyCount++
	name, invoked := fmt.Sprint("restored-", r.copyCount), r.readTime()
	restored, err := r.runRestore(ctx, client.RestoreOptions{URL: r.url, At: at, Tenant: source.Name, NewName: name, ClearsExpiry: true})
	if err != nil {
		return err
	}
	copied := r.client.OpenTenant(client.TenantInfo{ID: restored.TenantID, Name: name})
	items, err := listContent(ctx, copied)
	if err != nil {
		return err
	}
	r.writer.Finish(0, &history.Record{
		Kind: history.KindRestore, Tenant: source.ID, At: at, Timestamp: at, Invoked: invoked, Returned: r.readTime(), Detail: &history.Detail{Items: items},
	})
	r.restoreCount++
	if err := r.checkRollback(ctx, copied, items); err != nil {
		return err
	}
	_, err = r.client.DeleteTenant(ctx, name, restored.TenantID)
	return markPrevented(err)
}

func (r *restorer) checkRollback(ctx context.Context, tenant *client.Tenant, expected []history.Item) error {
	changedAt, err := tenant.Put(ctx, []byte("added"), nil)
	for index := 0; index < min(len(expected), 4) && err == nil; index++ {
		if key := []byte(expected[index].Key); index%2 == 0 {
			_, err = tenant.Delete(ctx, key)
		} else {
			_, err = tenant.Put(ctx, key, []byte("changed"))
		}
	}
	if err != nil {
		return markPrevented(err)
	}
	window, err := r.waitForWindow(ctx, changedAt)
	if err != nil || window.RestorableFrom >= changedAt {
		return err
	}
	if _, err := r.runRestore(ctx, client.RestoreOptions{URL: r.url, At: changedAt - 1, Tenant: tenant.Info().Name, IsInPlace: true}); err != nil {
		return err
	}
	actual, err := listContent(ctx, tenant)
	if err != nil {
		return err
	}
	if !slices.Equal(expected, actual) {
		return fmt.Errorf("tenant %s has %v after its rollback to timestamp %d, expected %v", tenant.Info().Name, actual, changedAt-1, expected)
	}
	r.rollbackCount++
	return nil
}

func (r *restorer) waitForWindow(ctx context.Context, timestamp hlc.Timestamp) (client.BackupStatus, error) {
	for {
		status, err := r.client.GetBackupStatus(ctx)
		if err == nil && status.RestorableUntil >= timestamp {
			return status, nil
		}
		if !sleep(ctx, 2*probeInterval) {
			return status, errors.Join(fmt.Errorf("the backup has not reached timestamp %d: %+v", timestamp, status), err)
		}
	}
}

func (r *restorer) runRestore(ctx context.Context, options client.RestoreOptions) (client.Restore, error) {
	restore, err := r.client.StartRestore(ctx, options)
	if err == nil {
		restore, err = r.client.WaitForRestore(ctx, restore.ID, nil)
	}
	// Only the first read of the backup is not retried, and a node can lack file descriptors.
	if restore.Err != nil && restore.Phase == "planning" && !errors.Is(err, client.ErrInvalidArgument) {
		return restore, markPrevented(err)
	}
	if err != nil {
		return restore, fmt.Errorf("restore %+v: %w", options, err)
	}
	return restore, nil
}

func listContent(ctx context.Context, tenant *client.Tenant) (items []history.Item, err error) {
	for item, err := range tenant.Scan(ctx, client.ScanQuery{}) {
		if err != nil {
			return nil, markPrevented(err)
		}
		items = append(items, history.Item{Key: string(item.Key), Digest: history.ComputeDigest(item.Value)})
	}
	return items, nil
}
