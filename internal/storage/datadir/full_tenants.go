package datadir

import "github.com/driftproof/driftproof/internal/wire"

const fullTenantsName = "full-tenants"

// LoadFullTenants returns empty lists if none have been saved.
func (d *Directory) LoadFullTenants() (*wire.FullTenants, error) {
	full := &wire.FullTenants{}
	_, err := d.readMessage(fullTenantsName, full)
	return full, err
}

// SaveFullTenants durably replaces the lists. One task at a time may call it.
func (d *Directory) SaveFullTenants(full *wire.FullTenants) error {
	return writeRecord(d.fileSystem, d.getPath(fullTenantsName), wire.Marshal(full))
}
