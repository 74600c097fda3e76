package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// futureTime is the time of all clocks from the first put of an archive in testdata/future.
var futureTime = time.Date(2070, time.January, 1, 0, 0, 0, 0, time.UTC)

// startFutureFixture starts three nodes whose writes, snapshots, watermarks and ceilings commit 11d02b0 stamped after futureTime.
// With a clockOffset of 0 it is a cluster whose clocks have been corrected.
func startFutureFixture(t *testing.T, clockOffset time.Duration) (*localcluster.Cluster, *client.Client, *expectation) {
	directory, expected := extractFixture(t, filepath.Join("testdata", "future", "11d02b0.zip"))
	require.Greater(t, expected.CollectedAt, hlc.FromTime(futureTime))
	cluster, store := startFixture(t, directory, clockOffset)
	return cluster, store, expected
}

func TestFutureDataStaysReadableWhileClocksAreAhead(t *testing.T) {
	t.Parallel()
	cluster, store, expected := startFutureFixture(t, time.Until(futureTime)+time.Hour)
	checkStoredData(t, cluster, store, expected)
}

func TestFutureDataStaysUsableAfterClocksAreCorrected(t *testing.T) {
	t.Parallel()
	cluster, store, expected := startFutureFixture(t, 0)
	checkFixture(t, cluster, store, expected)
}

func TestCommandsWorkOnFutureDataAfterClocksAreCorrected(t *testing.T) {
	t.Parallel()
	cluster, store, expected := startFutureFixture(t, 0)
	binary, record := clustertest.BuildBinary(t), expected.Tenants[0]
	requireOutput := func(cluster *localcluster.Cluster, arguments ...string) string {
		t.Helper()
		output, err := runCommand(t, binary, addConnectionFlags(cluster, arguments...)...)
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	putValue := func(cluster *localcluster.Cluster, value string, flags ...string) hlc.Timestamp {
		t.Helper()
		timestamp, err := hlc.Parse(requireOutput(cluster, append(flags, "put", "--tenant", record.Name, "corrected", value)...))
		require.NoError(t, err)
		return timestamp
	}

	first := putValue(cluster, "first")
	require.Greater(t, first, record.Writes[len(record.Writes)-1].Timestamp)
	second := putValue(cluster, "second", "--after="+first.String())
	require.Greater(t, second, first)
	record.Writes = append(record.Writes, writeRecord{Key: []byte("corrected"), Value: []byte("second"), Timestamp: second})
	_, err := runCommand(t, binary,
		addConnectionFlags(cluster, "put", "--tenant", record.Name, "forged", "value", "--after", second.Add(time.Hour).String())...)
	require.ErrorContains(t, err, "ahead of the clock")
	require.Contains(t, requireOutput(cluster, "scan", "--tenant", record.Name, "--prefix", "corrected"), "second")
	require.Contains(t, requireOutput(cluster, "export", "--tenant", record.Name), second.String())
	harness.WaitUntil(t, "the status names the lead", func() bool {
		return regexp.MustCompile(`timestamps are \d+h\S* ahead of the clocks`).MatchString(requireOutput(cluster, "cluster", "status"))
	})

	// By this machine's clock, every relative time would be decades below the watermark.
	harness.WaitUntil(t, "a relative time passes the put", func() bool {
		return strings.Contains(requireOutput(cluster, "scan", "--tenant", record.Name, "--prefix", "corrected", "--at=-1ms"), "second")
	})
	require.Equal(t, "second", requireOutput(cluster, "get", "--tenant", record.Name, "corrected", "--at=-1ms"))
	require.NotContains(t, requireOutput(cluster, "export", "--tenant", record.Name, "--since=-1ms", "--since-checksum=unchecked"), second.String())
	require.Contains(t, requireOutput(cluster, "tenant", "list", "--at=-1ms"), record.Name)
	requireOutput(cluster, "snapshot", "create", "--at=-1ms")
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(record.Token), 0o600))
	_, err = runCommand(t, binary, "get", "--tenant", record.Name, "corrected", "--at=-1ms",
		"--endpoints", cluster.Nodes[0].Address, "--ca-file", cluster.Security.CAFile, "--token-file", tokenPath)
	require.NoError(t, err)

	backupDirectory := filepath.Join(t.TempDir(), backupName)
	backupTimestamp := runOnBackup(t, binary, cluster, "backup", backupDirectory)
	restored, restoredStore := startCluster(t, localcluster.Config{})
	require.Equal(t, backupTimestamp, runOnBackup(t, binary, restored, "restore", backupDirectory))
	checkRestoredTenants(t, restoredStore, listTenantsAt(expected, backupTimestamp), backupTimestamp)
	require.Greater(t, putValue(restored, "third"), backupTimestamp)

	requireOutput(cluster, "tenant", "delete", record.Name, "--id", fmt.Sprint(record.ID))
	_, err = store.Tenant(t.Context(), record.Name)
	require.ErrorIs(t, err, client.ErrTenantNotFound)
}
