package backup

// The changes above a base's timestamp complete the base only if the cluster shows the base's content at that
// timestamp. After a rollback of the data directories it may not, although its ID is the same. So each backup stores a
// checksum of the catalog and of each tenant, and the next one has the cluster compute them again.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

// checksumVersion is separate from formatVersion, because a restore needs no checksum of the cluster's state.
const checksumVersion = 1

// incrementalBase is the backup that an incremental one follows.
type incrementalBase struct {
	entry
	tenants map[client.TenantID]storedTenant
	hold    *bulk.Hold
}

// openBase checks the files and the catalog checksum of the newest backup, and holds its timestamp.
func openBase(ctx context.Context, job bulk.Job, output *destination) (*incrementalBase, error) {
	chain, err := selectChain(output.entries, 0)
	if err != nil {
		return nil, err
	}
	base := &incrementalBase{entry: chain[len(chain)-1]}
	base.tenants, err = readTenants(ctx, output.path, base.entry)
	for files := listFiles(chain); err == nil && len(files) > 0; files = files[1:] {
		err = checkSize(output.path, files[0])
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nAn incremental backup onto it could not be restored; use --full", err)
	}
	base.hold, err = job.StartHold(ctx, job.Cluster, base.Timestamp, bulk.HoldTTL)
	if errors.Is(err, client.ErrBelowWatermark) {
		return nil, fmt.Errorf("%w\nGarbage collection has passed backup %d (%s), so the deletes since then are unknown. "+
			"Use --full, with --keep-base set above the time between backups", err, base.Number, base.Timestamp.Time().Format(time.RFC3339))
	}
	if err != nil {
		return nil, err
	}
	if err := base.checkCatalog(ctx, job); err != nil {
		base.hold.Release()
		return nil, err
	}
	return base, nil
}

// checkCatalog establishes that each tenant ID means the same tenant in the base and in the cluster.
func (b *incrementalBase) checkCatalog(ctx context.Context, job bulk.Job) error {
	info, err := job.GetCatalogInfo(ctx, b.Timestamp)
	// safeguard: S7-base-catalog
	if err == nil && info.Checksum != b.CatalogChecksum {
		return b.describeDivergence("the catalog")
	}
	return err
}

// checkTenants follows the scans. Both checksums are 0 for a tenant that is newer than the base.
func (b *incrementalBase) checkTenants(tenants []*tenantCopy) error {
	for _, tenant := range tenants {
		if tenant.sinceChecksum.Load() != b.tenants[tenant.Info().ID].checksum {
			return b.describeDivergence("tenant " + tenant.Info().Name)
		}
	}
	return nil
}

func (b *incrementalBase) describeDivergence(subject string) error {
	return fmt.Errorf("backup %d is not from this cluster's history: %s differs at its timestamp %d, as after a rollback of the data directories; "+
		"use --full or another directory", b.Number, subject, b.Timestamp)
}
