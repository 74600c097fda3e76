package backup

import (
	"context"
	"path"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/wire"
)

// storedTenant is one page of a tenants file.
type storedTenant struct {
	name     string
	checksum uint64
}

func writeTenants(output *destination, tenants []*tenantCopy) (fileEntry, error) {
	return writeFile(output.path, path.Join(output.subdirectory, "tenants"), func(file *fileWriter) error {
		for _, tenant := range tenants {
			info := tenant.Info()
			page := &wire.BackupPage{TenantId: uint64(info.ID), Items: []*wire.Item{{Key: []byte(info.Name)}}, Checksum: tenant.checksum.Load()}
			if err := file.writePage(page); err != nil {
				return err
			}
		}
		return nil
	})
}

func readTenants(ctx context.Context, directory string, backup entry) (map[client.TenantID]storedTenant, error) {
	tenants := map[client.TenantID]storedTenant{}
	return tenants, readFile(ctx, directory, backup.TenantsFile, func(page *wire.BackupPage) error {
		for _, item := range page.Items {
			tenants[client.TenantID(page.TenantId)] = storedTenant{name: string(item.Key), checksum: page.Checksum}
		}
		return nil
	})
}
