package workload_test

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/workload"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// The tenant has two segments of many pages. Process 1 scans the second one, and loses no key of its own.
func TestStandaloneHistoryShowsALossThatAnotherProcessScanned(t *testing.T) {
	const lostKey, changedKey = "VF000000018000", "VF000000018002" // The numbers modulo 3 are the writers.
	target := workload.DefaultTarget()
	target.RunID, target.IsHistoryStandalone, target.Endpoints = "run", true, clustertest.Start(t, localcluster.Config{}).Endpoints()
	intruder, err := client.Connect(t.Context(), target.Endpoints)
	require.NoError(t, err)
	defer intruder.Close()
	damageKeys := func() {
		tenant, err := intruder.Tenant(t.Context(), "parcel-run-0")
		if assert.NoError(t, err) {
			_, err = tenant.Delete(t.Context(), []byte(lostKey))
			assert.NoError(t, err)
			result, err := tenant.Get(t.Context(), []byte(changedKey))
			assert.NoError(t, err)
			_, err = tenant.Put(t.Context(), []byte(changedKey), result.Value)
			assert.NoError(t, err)
		}
	}

	var group errgroup.Group
	paths, directory := make([]string, 3), t.TempDir()
	for index := range paths {
		config, target := workload.DefaultParcelConfig(), target
		config.ProcessIndex, config.ProcessCount, config.TenantCount, config.KeyCount, config.MeanValueBytes = index, len(paths), 1, 20_000, 16
		config.Duration, config.Warmup, config.Rate, config.LoadConcurrency = 200*time.Millisecond, 0, 500, 8
		// Only the oldest parcels are deleted, and only hot keys are overwritten.
		config.WriteFraction, config.DeleteFraction, config.HotAccessFraction, config.ChurnInterval, config.BillingBytes, config.AuditInterval = 1, 0.5, 1, 0, 0, 0
		if index == 0 {
			config.OnStop = damageKeys
		}
		paths[index] = filepath.Join(directory, strconv.Itoa(index))
		target.HistoryPath = paths[index]
		group.Go(func() error {
			_, err := workload.RunParcel(t.Context(), target, config)
			return err
		})
	}
	require.NoError(t, group.Wait())

	options := checker.DefaultOptions()
	options.NotExercised = []checker.Promise{checker.Cleanup}
	for index, expectedKey := range []string{lostKey, "", changedKey} {
		report := checker.Check(history.Load(paths[index]), options)
		require.Equal(t, expectedKey == "", report.IsPassed, report.String())
		require.Contains(t, report.String(), expectedKey)
		require.NotContains(t, report.String(), "UNCHECKED")
	}
}
