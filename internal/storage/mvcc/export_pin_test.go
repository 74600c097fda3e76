package mvcc

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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
	require.Less(t, f.valueFiles.Size(), maxCleanedBytes, "bytes of value files during the export")
	require.NoError(t, export.Close())
	f.cleanValues()
	require.Less(t, f.valueFiles.Size(), maxCleanedBytes, "bytes of value files after the export")
}

func TestExportKeepsTheValueFilesOfItsView(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	span := keyspace.TenantSpan(testTenant)
	span.End = keyspace.MakeKey(testTenant, []byte(formatTestKey(sparseKeyCount/3)))
	f.write(func(batch *Batch) { batch.PutState(makeState(testShard, span, 2)) })
	_, expected := f.exportShard(testShard)
	var exports [2]*Export
	for index := range exports {
		var err error
		exports[index], err = f.NewExport(testShard)
		require.NoError(t, err)
		t.Cleanup(func() { _ = exports[index].Close() }) // It is open only after a failure.
	}
	initialBytes := f.valueFiles.Size()
	f.write(func(batch *Batch) { batch.PurgeSpan(keyspace.FullSpan()) })
	f.markIdle()
	for _, export := range exports {
		f.cleanValues()
		require.Less(t, f.valueFiles.Size(), initialBytes*6/10)
		require.Equal(t, expected, readChunks(t, export))
	}
	f.cleanValues()
	require.Zero(t, f.valueFiles.Size())
}

func TestExportMayEndWhileTheCleanerScansItsView(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	export, err := f.NewExport(testShard)
	require.NoError(t, err)
	require.True(t, f.exports.takeView(export.view))
	require.NoError(t, export.Close())
	require.NoError(t, f.newCleaning().narrowPin(export.view))
	require.NoError(t, export.view.iterator.Close())
	f.write(func(batch *Batch) { batch.PurgeSpan(keyspace.FullSpan()) })
	f.markIdle()
	f.cleanValues()
	require.Zero(t, f.valueFiles.Size())
}

func TestExportsRunConcurrentlyWithTheCleaner(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	var group sync.WaitGroup
	for range 8 {
		export, err := f.NewExport(testShard)
		require.NoError(t, err)
		group.Go(func() {
			_, err := export.Next()
			assert.NoError(t, errors.Join(err, export.Close()))
		})
		require.NoError(t, f.newCleaning().narrowExportPins())
	}
	require.Positive(t, f.cleanValues())
	group.Wait()
}
