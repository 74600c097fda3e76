package server

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

// leaderlessCaller finds no leader for the key "stuck".
type leaderlessCaller struct{}

func (leaderlessCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if string(request.Key) == "stuck" {
		return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}, nil
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func TestPutsToAnUnavailableShardLeaveMemoryToOtherPutsOfTheirTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newCallerConfig(leaderlessCaller{})
		config.Account = admission.NewAccount(64 << 20)
		handler, value := NewHTTPHandler(config), strings.Repeat("v", 256<<10)
		startedAt := time.Now()
		requireError(t, serveRequest(handler, "PUT", "/v1/tenants/t/keys/stuck", value), 503, "unavailable")
		require.Greater(t, time.Since(startedAt), 4*time.Second, "without a shortage, a put waits for a leader")
		var puts sync.WaitGroup
		defer time.Sleep(time.Minute)
		defer puts.Wait()
		for index := range 200 {
			puts.Go(func() { serveRequest(handler, "PUT", "/v1/tenants/t/keys/stuck", value) })
			if time.Sleep(50 * time.Millisecond); index%20 == 19 {
				startedAt := time.Now()
				require.Equal(t, http.StatusOK, serveRequest(handler, "PUT", "/v1/tenants/t/keys/healthy", value).Code)
				require.Less(t, time.Since(startedAt), time.Second)
			}
		}
	})
}
