package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/knownissue"
)

func TestExportPinsOnlyTheValueFilesOfItsShard(t *testing.T) {
	const emptyShard = testShard + 1
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	f.write(func(batch *Batch) {
		batch.PutState(makeState(testShard, keyspace.TenantSpan(testTenant), 2))
		batch.PutState(makeState(emptyShard, keyspace.TenantSpan(testTenant+1), 1))
	})
	f.markIdle()
	maxCleanedBytes := f.valueFiles.Size() * 6 / 10
	export, err := f.NewExport(emptyShard)
	require.NoError(t, err)
	require.Positive(t, f.cleanValues())
	f.cleanValues()
	require.Less(knownissue.ExpectFailure(t), f.valueFiles.Size(), maxCleanedBytes, "bytes of value files during the export")
	require.NoError(t, export.Close())
	f.cleanValues()
	require.Less(t, f.valueFiles.Size(), maxCleanedBytes, "bytes of value files after the export")
}
