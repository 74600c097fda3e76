package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// The defaults of wire.BackupSettings.
const (
	DefaultFlushInterval = 10 * time.Second
	DefaultKeep          = 48 * time.Hour
	DefaultMaxLag        = time.Hour
)

const (
	minFlushInterval, maxFlushInterval = 100 * time.Millisecond, time.Hour
	minDuration, maxDuration           = time.Second, catalog.MaxRetention
	probeConcurrency                   = 64
	nodeProbeTimeout                   = 2 * time.Second
)

// Change starts the backup after it has checked the store and the nodes, or stops it.
func (c *Coordinator) Change(ctx context.Context, origin catalog.Origin, request *wire.ChangeBackupRequest) (*wire.BackupStatus, error) {
	var start catalog.BackupStart
	if request.GetSettings() != nil {
		start = c.prepareStart(ctx, request)
	}
	if err := c.Catalog.ChangeBackup(ctx, origin, start); err != nil {
		return nil, err
	}
	status := c.GetStatus()
	if settings := status.GetSettings(); start != nil {
		c.Logger.Info("the continuous backup was started", "url", settings.GetUrl(), "flush_interval", time.Duration(settings.GetFlushIntervalNs()).String(),
			"keep", time.Duration(settings.GetKeepNs()).String(), "max_lag", time.Duration(settings.GetMaxLagNs()).String())
	} else {
		c.Logger.Info("the continuous backup was stopped")
	}
	return status, nil
}

// prepareStart probes the store. Its result reports any failure, so that the repeat of a start that succeeded does not fail.
// The record may change during the probe, so only the result reads the settings that the request omits.
func (c *Coordinator) prepareStart(ctx context.Context, request *wire.ChangeBackupRequest) catalog.BackupStart {
	url, latest, err := c.probeStart(ctx, request)
	return func(record *wire.BackupRecord) (*wire.BackupSettings, uint64, error) {
		if err != nil {
			return nil, 0, err
		}
		settings, err := mergeSettings(request, url, record, latest.KeepNs)
		return settings, latest.GetRoundTimestamp(), err
	}
}

// probeStart returns the normalized URL, and the store's newest manifest. It does not touch the store for an invalid request.
func (c *Coordinator) probeStart(ctx context.Context, request *wire.ChangeBackupRequest) (url string, latest *archive.Manifest, _ error) {
	location, err := objectstore.ParseURL(request.Settings.Url)
	if err != nil {
		return "", nil, wire.InvalidArgumentf("%v", err)
	}
	url, record := location.String(), c.Catalog.GetBackup()
	_, err = mergeSettings(request, url, record, 0)
	if err := cmp.Or(err, catalog.CheckBackupStart(record, c.Catalog.GetClusterVersion().Active, url)); err != nil {
		return "", nil, err
	}
	if latest, err = c.probeStore(ctx, url); err != nil {
		return "", nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the backup to %s was not started: %v", url, err)
	}
	return url, latest, nil
}

// mergeSettings completes request from record or, if that is of another URL, from storedKeepNs, the keep of the store's newest manifest.
func mergeSettings(request *wire.ChangeBackupRequest, url string, record *wire.BackupRecord, storedKeepNs int64) (*wire.BackupSettings, error) {
	requested, previous := request.Settings, &wire.BackupSettings{KeepNs: storedKeepNs}
	if record.GetSettings().GetUrl() == url {
		previous = record.Settings
	}
	settings := &wire.BackupSettings{
		Url: url, FlushIntervalNs: cmp.Or(requested.FlushIntervalNs, previous.FlushIntervalNs, int64(DefaultFlushInterval)),
		KeepNs: cmp.Or(requested.KeepNs, previous.KeepNs, int64(DefaultKeep)), MaxLagNs: cmp.Or(requested.MaxLagNs, previous.MaxLagNs, int64(DefaultMaxLag)),
	}
	err := cmp.Or(checkDuration("flush_interval", settings.FlushIntervalNs, minFlushInterval, maxFlushInterval),
		checkDuration("keep", settings.KeepNs, minDuration, maxDuration),
		checkDuration("max_lag", settings.MaxLagNs, max(minDuration, 2*time.Duration(settings.FlushIntervalNs)), maxDuration))
	if err == nil && settings.KeepNs < previous.KeepNs && !request.DeleteOldVersions {
		err = wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "lowering keep from %v to %v permanently deletes the older part of the backup at %s; "+
			"nothing was changed; to confirm, pass delete_old_versions, or --delete-old-versions in the CLI", time.Duration(previous.KeepNs), time.Duration(settings.KeepNs), url)
	}
	return settings, err
}

func checkDuration(name string, nanoseconds int64, low, high time.Duration) error {
	if value := time.Duration(nanoseconds); value < low || value > high {
		return wire.InvalidArgumentf("%s is %v, expected %v to %v", name, value, low, high)
	}
	return nil
}

// probeStore checks that the store can take this cluster's backup, and that every live node reaches it with the same key.
func (c *Coordinator) probeStore(ctx context.Context, url string) (latest *archive.Manifest, err error) {
	// The rest of the time is for the commit, so that the caller learns the cause.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = c.Runtime.WithTimeout(ctx, deadline.Sub(c.Runtime.Now())*3/4)
		defer cancel()
	}
	target, err := c.OpenArchive(url)
	if err != nil {
		return nil, err
	}
	if latest, err = c.readLatest(ctx, target); err != nil {
		return nil, err
	}
	return latest, target.Probe(ctx, c.Runtime.Uint64(), func(name string) error {
		nodes := c.Cluster.ListLiveNodes()
		errs := make([]error, len(nodes))
		task.RunParallel(c.Runtime, len(nodes), probeConcurrency, func(index int) {
			// A node that does not answer may have just failed, which must not keep the others from a backup.
			calling, cancel := c.Runtime.WithTimeout(ctx, nodeProbeTimeout)
			defer cancel()
			if result, err := c.callNode(calling, nodes[index], &wire.UploadRequest{Url: url, KeyId: target.Key.GetID(), ProbeName: name}); result != nil {
				errs[index] = err
			}
		})
		return cmp.Or(errs...)
	})
}
