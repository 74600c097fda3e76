package catalog

import "github.com/driftproof/driftproof/internal/wire"

// Each creation and deletion of a snapshot stores a result for up to 70 minutes, in a shard that cannot split.
// These bound the results of one tenant's tokens. The burst covers a renewal of all of their snapshots, several times.
const (
	tokenSnapshotRate  = 10
	tokenSnapshotBurst = 4 * maxTenantSnapshotCount
)

// admitCreation counts one snapshot that the tokens of tenant create through this controller, or returns CODE_OVERLOADED.
func (c *Catalog) admitCreation(tenant uint64) error {
	if c.snapshotRates.TakeToken(tenant, tokenSnapshotRate, tokenSnapshotBurst, c.config.Runtime.Now(), 0) > 0 {
		return wire.Errorf(wire.Code_CODE_OVERLOADED,
			"the tokens of tenant %d may create %d snapshots a second, after a burst of %d", tenant, tokenSnapshotRate, tokenSnapshotBurst)
	}
	return nil
}
