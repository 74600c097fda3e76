package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestScanOfEmptyShardsAdvancesUnderARateLimit(t *testing.T) {
	synctest.Test(t, testScanUnderARateLimit)
}

func testScanUnderARateLimit(t *testing.T) {
	cluster := newFakeCluster()
	admin := cluster.newSession()
	info := createTenant(t, admin, "acme")
	for _, key := range []string{"b", "c", "d"} {
		cluster.splitShard(info.ID, key)
	}
	tenant := cluster.newSession().PinTenant(info)
	written := putValue(t, tenant, "e", "value")
	tokenCount := 0
	cluster.intercept = func(request *wire.Request) *wire.Response {
		if request.Operation != wire.Operation_OPERATION_SCAN {
			return nil
		}
		if tokenCount--; tokenCount < 0 {
			return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the tenant is over its rate limit", IsOverLimit: true}
		}
		return nil
	}
	var page Page
	for range 4 {
		var err error
		time.Sleep(time.Second)
		tokenCount = 1
		page, err = tenant.ScanPage(t.Context(), ScanQuery{PageToken: page.NextPageToken}, readAt(written))
		require.NoError(t, err)
	}
	require.Len(t, page.Items, 1)
	require.Empty(t, page.NextPageToken)
}
