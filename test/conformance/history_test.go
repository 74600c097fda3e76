package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestHistoryStatesFromWhichTimestampItIsComplete(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, GCInterval: 100 * time.Millisecond})
	f := atomicFixture{commandLine: newCommandLine(t, cluster), grpc: pb.NewDriftproofClient(dialGRPC(t, cluster.Endpoints()[0]))}
	path, _ := f.http.createTenant(t, "audited")
	first := f.http.send(t, "PUT", path+"/keys/k", "first").requireWrite(t)
	second := f.http.send(t, "PUT", path+"/keys/k", "second").requireWrite(t)
	readHistory := func() (itemCount int, completeSince uint64) {
		page := f.http.send(t, "GET", path+"/history/k", "").requireJSON(t, 200)
		return len(page.getList(t, "items")), parseDecimal(t, page["complete_since"])
	}
	itemCount, completeSince := readHistory()
	require.Equal(t, 2, itemCount)
	require.Less(t, completeSince, first)

	f.readText(t, "cluster set-retention 1s --delete-old-versions")
	for deadline := time.Now().Add(time.Minute); itemCount == 2; time.Sleep(50 * time.Millisecond) {
		require.Less(t, completeSince, second, "the first version is listed")
		require.True(t, time.Now().Before(deadline), "cleanup removes the first version")
		itemCount, completeSince = readHistory()
	}
	require.GreaterOrEqual(t, completeSince, second)
	response := invoke(t, f.grpc.History, &pb.HistoryRequest{Tenant: "audited", Key: []byte("k")})
	require.GreaterOrEqual(t, response.CompleteSince, second)
	require.Less(t, response.CompleteSince, response.Timestamp)
	require.GreaterOrEqual(t, parseDecimal(t, f.readJSON(t, "history k -t audited")["complete_since"]), second)
	require.Regexp(t, `second\nComplete since \d+ \(.*\)\. Older versions may be missing\.\n$`, f.readText(t, "history k -t audited"))
}
