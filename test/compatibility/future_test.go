package compatibility

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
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
